#include "consensus/startup_query.h"

namespace furrow::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelayWithNewLink = 200ms;
constexpr Duration kRetryDelay = 2s;

}  // namespace

void StartupQuery::handle_link_change(LinkChanged change) {
  for (auto& [nonce, query] : queries_) query.awaited_peers.erase(change.peer);
  has_new_link_ = has_new_link_ || change.is_up;
}

void StartupQuery::repeat_query(PeerIndex peer) const {
  if (!queries_.empty() && queries_.at(nonce_).awaited_peers.contains(peer))
    context_.outbox.send_to_peer(peer, CertificateQuery{nonce_});
}

bool StartupQuery::handle_answer(PeerIndex peer, const CertificateAnswer& answer) {
  const auto entry = queries_.find(answer.nonce);
  if (entry == queries_.end() || entry->second.awaited_peers.erase(peer) == 0) return false;
  std::multiset<Term>& terms = entry->second.max_opened_terms;
  terms.insert(answer.max_opened_term);
  if (terms.size() == context_.chain.get_quorum_size()) terms.erase(std::prev(terms.end()));
  if (terms.size() + 1 >= context_.chain.get_quorum_size()) {
    const Term term = *terms.rbegin();
    max_opened_term_ = std::min(max_opened_term_.value_or(term), term);
  }
  return true;
}

void StartupQuery::advance(NextDeadline& deadline) {
  if (!links_.has_quorum()) return;
  Duration retry_delay = has_new_link_ ? kRetryDelayWithNewLink : kRetryDelay;
  // Until the honest peers have connected, the faulty ones determine the round trip to a quorum.
  if (!has_new_link_ || queries_.size() == kMaxQueryCount) retry_delay += 3 * links_.get_quorum_round_trip();
  if (query_time_ && !deadline.poll_timer(*query_time_ + retry_delay)) return;

  const std::vector<PeerIndex>& peers = links_.get_connected_peers();
  if (queries_.size() == kMaxQueryCount) queries_.erase(queries_.begin());
  queries_[++nonce_].awaited_peers = {peers.begin(), peers.end()};
  has_new_link_ = false;
  query_time_ = deadline.get_now();
  deadline.schedule_wakeup(*query_time_ + kRetryDelay);
  context_.outbox.send_to_peers(peers, CertificateQuery{nonce_});
}

}  // namespace furrow::consensus
