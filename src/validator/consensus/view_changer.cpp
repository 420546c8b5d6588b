#include "consensus/view_changer.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

// After a partition heals, every live peer has been redialled within this time and a few round trips.
constexpr Duration kRedialPeriod = 400ms;
// Timeouts that arrive this soon after their term ended were merely in flight, and their senders need no answer.
constexpr Duration kInFlightPeriod = 100ms;
// While all validators replay their logs, terms would otherwise change as fast as the network allows.
constexpr Duration kResignationDelay = 60ms;

}  // namespace

void ViewChanger::handle_timeout(PeerIndex signer, const Timeout& timeout, MonotonicTime now) {
  if (timeout.term < replica_.safety.get_current_term()) {
    if (replica_.links.is_up(signer) &&
        now > replica_.term_start_time + kInFlightPeriod + replica_.links.get_quorum_round_trip() &&
        stale_timeout_limiter_.admit_request(signer, now)) {
      replica_.context.outbox.send_to_peer(signer, replica_.safety.get_certificates());
    }
    return;
  }
  if (auto certificate = timeouts_.add_timeout(signer, timeout)) {
    replica_.adopt_certificates({replica_.safety.get_certificates().highest_qc, std::nullopt, std::move(certificate)},
                                now);
  }
}

void ViewChanger::handle_link_change(LinkChanged change, MonotonicTime now) {
  if (!replica_.links.has_quorum()) {
    quorum_links_start_time_.reset();
  } else if (!quorum_links_start_time_) {
    quorum_links_start_time_ = now;
  }
  if (!change.is_up) return;
  replica_.context.outbox.send_to_peer(change.peer, replica_.safety.get_certificates());
  if (has_current_timeout()) replica_.context.outbox.send_to_peer(change.peer, *sent_timeout_);
}

void ViewChanger::advance(NextDeadline& deadline) {
  if (has_current_timeout() && deadline.consume_period(next_repeat_time_, get_repeat_period())) {
    replica_.broadcast_message(*sent_timeout_);
  }
  if (signed_term_ == replica_.safety.get_current_term()) {
    // The timer also counts the terms that run into the timeout after this validator has given them up.
    static_cast<void>(replica_.timer.has_expired(deadline));
    return;
  }
  if (replica_.safety.is_recovering() || replica_.safety_log.is_full() || !should_give_up_term(deadline)) return;

  const Timeout timeout = *replica_.safety.sign_timeout();
  signed_term_ = timeout.term;
  // The record holds the certificates that opened this term. The start-up rule relies on them being durable.
  replica_.safety_log.persist_record(replica_.safety.get_record(), deadline.get_now(),
                                     [this, timeout](MonotonicTime now) {
                                       sent_timeout_ = timeout;
                                       next_repeat_time_ = now + get_repeat_period();
                                       if (has_current_timeout()) replica_.broadcast_message(timeout);
                                       handle_timeout(replica_.context.self, timeout, now);
                                     });
}

bool ViewChanger::should_give_up_term(NextDeadline& deadline) {
  const Term term = replica_.safety.get_current_term();
  const PeerIndex leader = replica_.get_current_leader();
  if (replica_.timer.has_expired(deadline) || replica_.safety.has_given_up_term()) return true;
  // One of f + 1 is honest, and a leader that has timed out proposes nothing more.
  if (timeouts_.count_timeouts(term) > replica_.chain.get_max_faulty_count() || timeouts_.has_timeout(term, leader)) {
    return true;
  }
  if (leader == replica_.context.self) {
    return replica_.pipeline.is_far_behind() && deadline.has_reached(replica_.term_start_time + kResignationDelay);
  }
  return !replica_.links.is_up(leader) && quorum_links_start_time_ &&
         deadline.has_reached(*quorum_links_start_time_ + kRedialPeriod + 3 * replica_.links.get_quorum_round_trip());
}

}  // namespace furrow::consensus
