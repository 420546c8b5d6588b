#pragma once

#include <algorithm>
#include <deque>

#include "common/clock.h"

namespace furrow::client {

// How far the commits of a client's requests have come. That tells a slow endpoint from a slow chain.
class CommitProgress {
 public:
  // `start_time` is when the request was submitted.
  void record_commit(MonotonicTime start_time, MonotonicTime now) {
    latest_ = {now, std::max(latest_.start_time, start_time)};
  }

  // Call it periodically. A commit counts for is_overtaken once it is `delay` old: after a gap in the commits, the
  // endpoints report one block at slightly different times.
  void advance(MonotonicTime now, Duration delay) {
    if (latest_.start_time > (recent_.empty() ? settled_start_time_ : recent_.back().start_time))
      recent_.push_back(latest_);
    for (; !recent_.empty() && recent_.front().commit_time + delay <= now; recent_.pop_front())
      settled_start_time_ = recent_.front().start_time;
  }

  // Whether a request that was submitted after `start_time` has committed.
  [[nodiscard]] bool is_overtaken(MonotonicTime start_time) const { return settled_start_time_ > start_time; }
  [[nodiscard]] MonotonicTime get_latest_commit_time() const { return latest_.commit_time; }

 private:
  struct Sample {
    MonotonicTime commit_time;
    MonotonicTime start_time;  // The latest of all requests that had committed by then.
  };

  Sample latest_;
  std::deque<Sample> recent_;  // At most one for each call of advance() within its delay.
  MonotonicTime settled_start_time_;
};

}  // namespace furrow::client
