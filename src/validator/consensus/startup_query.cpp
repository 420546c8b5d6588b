#include "consensus/startup_query.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelayWithNewLink = 200ms;
constexpr Duration kRetryDelay = 2s;

}  // namespace

void StartupQuery::handle_link_change(LinkChanged change) {
  awaited_peers_.erase(change.peer);
  has_new_link_ = has_new_link_ || change.is_up;
}

bool StartupQuery::handle_answer(PeerIndex peer, const CertificateAnswer& answer) {
  if (answer.nonce != nonce_ || awaited_peers_.erase(peer) == 0) return false;
  max_opened_terms_.insert(answer.max_opened_term);
  if (max_opened_terms_.size() == context_.chain.get_quorum_size())
    max_opened_terms_.erase(std::prev(max_opened_terms_.end()));
  return true;
}

void StartupQuery::advance(NextDeadline& deadline) {
  if (is_complete() || !links_.has_quorum()) return;
  const Duration retry_delay =
      (has_new_link_ ? kRetryDelayWithNewLink : kRetryDelay) + 3 * links_.get_quorum_round_trip();
  if (query_time_ && !deadline.poll_timer(*query_time_ + retry_delay)) return;

  const std::vector<PeerIndex>& peers = links_.get_connected_peers();
  awaited_peers_ = {peers.begin(), peers.end()};
  max_opened_terms_.clear();
  has_new_link_ = false;
  query_time_ = deadline.get_now();
  deadline.schedule_wakeup(*query_time_ + kRetryDelay);
  context_.outbox.send_to_peers(peers, CertificateQuery{++nonce_});
}

}  // namespace furrow::consensus
