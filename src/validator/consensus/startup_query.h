#pragma once

#include <map>
#include <set>

#include "common/deadline.h"
#include "messages/component.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// Collects quorum - 1 answers to one CertificateQuery, from connections that were open when it was sent. A peer that
// connected later may have restarted and lost its disk in between, and many such peers in turn would exceed f.
class StartupQuery {
 public:
  StartupQuery(const ComponentContext& context, const LinkTable& links)
      : context_{context}, links_{links}, nonce_{derive_secret(context.random_seed, "start-up query nonce")} {}

  void handle_link_change(LinkChanged change);
  // Sends the latest query again to a peer that has dropped it, because it was in another epoch.
  void repeat_query(PeerIndex peer) const;
  // The caller adopts the answer's certificates. Returns whether the answer counts.
  bool handle_answer(PeerIndex peer, const CertificateAnswer& answer);
  // Asks, or asks again with a fresh nonce if more peers may answer now. The earlier queries' answers still count.
  void advance(NextDeadline& deadline);
  [[nodiscard]] bool is_complete() const { return max_opened_term_.has_value(); }
  // The lowest term that a quorum - 1 of one query's answers do not exceed. Requires is_complete().
  [[nodiscard]] Term get_max_opened_term() const { return max_opened_term_.value(); }

 private:
  // A further query replaces the oldest, and waits for the answers to the newest.
  static constexpr std::size_t kMaxQueryCount = 8;

  struct Query {
    std::set<PeerIndex> awaited_peers;
    std::multiset<Term> max_opened_terms;  // The lowest quorum - 1 of the answers' values.
  };

  const ComponentContext& context_;
  const LinkTable& links_;
  std::uint64_t nonce_;
  std::optional<MonotonicTime> query_time_;
  std::map<std::uint64_t, Query> queries_;  // By nonce.
  std::optional<Term> max_opened_term_;
  bool has_new_link_ = false;
};

}  // namespace furrow::consensus
