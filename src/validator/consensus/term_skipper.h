#pragma once

#include "consensus/replica.h"

namespace furrow::consensus {

// Skips the terms of an epoch that the descendants of the previous closing block have used, which would otherwise time
// out one by one. A validator requests that for its own abstention, and repeats what more than f others request. The
// requests of a quorum are a skip certificate.
class TermSkipper {
 public:
  explicit TermSkipper(Replica& replica) : replica_{replica} {}

  // `request` is authentic.
  void handle_request(PeerIndex signer, const SkipRequest& request);
  void handle_new_link(PeerIndex peer) const;
  void advance(MonotonicTime now);

 private:
  // The `count` requests with the highest terms, the lowest of them last. Empty if there are fewer.
  [[nodiscard]] std::vector<std::pair<PeerIndex, SkipRequest>> list_highest_requests(std::size_t count) const;
  void request_skip(Term term);

  Replica& replica_;
  std::map<PeerIndex, SkipRequest> requests_;  // The highest of each validator, this one included.
  bool has_new_request_ = false;
};

}  // namespace furrow::consensus
