#pragma once

#include "consensus/answer_limiter.h"
#include "consensus/replica.h"
#include "consensus/signature_collectors.h"

namespace furrow::consensus {

// Gives up terms and turns a quorum of timeouts into a timeout certificate.
class ViewChanger {
 public:
  explicit ViewChanger(Replica& replica) : replica_{replica}, timeouts_{replica.chain} {}

  // `timeout` is authentic and its certificates have been adopted.
  void handle_timeout(PeerIndex signer, const Timeout& timeout, MonotonicTime now);
  // Call after the link table has applied `change`.
  void handle_link_change(LinkChanged change, MonotonicTime now);
  void advance(NextDeadline& deadline);

 private:
  [[nodiscard]] bool should_give_up_term(NextDeadline& deadline);
  [[nodiscard]] bool has_current_timeout() const {
    return sent_timeout_ && sent_timeout_->term == replica_.safety.get_current_term();
  }
  [[nodiscard]] Duration get_repeat_period() const { return 2 * replica_.timer.get_timeout(); }

  Replica& replica_;
  TimeoutCollector timeouts_;
  AnswerLimiter stale_timeout_limiter_{replica_.chain};
  std::optional<Term> signed_term_;
  std::optional<Timeout> sent_timeout_;
  MonotonicTime next_repeat_time_;
  std::optional<MonotonicTime> quorum_links_start_time_;
};

}  // namespace furrow::consensus
