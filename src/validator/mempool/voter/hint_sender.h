#pragma once

#include "mempool/network_view.h"

namespace furrow::mempool {

// Tells the next leader which batches this validator holds, shortly before its proposal and again as more arrive.
class HintSender {
 public:
  explicit HintSender(const NetworkView& view) : view_{view} {}

  // The candidates or the schedule changed, or the leader may have lost the last hint.
  void mark_outdated() { is_outdated_ = true; }
  void advance(UnixTimeMs unix_ms, NextDeadline& deadline);

 private:
  const NetworkView& view_;
  MonotonicTime send_time_ = MonotonicTime::min();
  bool is_outdated_ = false;
};

}  // namespace furrow::mempool
