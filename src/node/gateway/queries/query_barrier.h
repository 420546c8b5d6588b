#pragma once

#include <deque>

#include "common/deadline.h"
#include "gateway/transport/share.h"

namespace furrow::gateway {

// Keeps a query from reading a state that is older than a result which this node has already reported from a peer's
// proof. For the I/O thread only.
class QueryBarrier {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds{1};
  using Continuation = std::function<void(bool has_timed_out)>;

  void record_reported_height(Height height) { reported_height_ = std::max(reported_height_, height); }
  [[nodiscard]] Height get_reported_height() const { return reported_height_; }

  // advance() calls `resume` once the state has the present reported height. It counts as Resource::queued_jobs.
  void add_query(const SharePointer& share, Continuation resume, MonotonicTime now) {
    queries_.push_back({reported_height_, now + kTimeout, {share, Resource::queued_jobs, 1}, std::move(resume)});
  }

  void advance(Height state_height, NextDeadline& deadline) {
    while (!queries_.empty() &&
           (queries_.front().height <= state_height || deadline.poll_timer(queries_.front().deadline))) {
      queries_.front().resume(queries_.front().height > state_height);
      queries_.pop_front();
    }
    // No query that is added before the next call times out earlier.
    if (reported_height_ > state_height) deadline.schedule_wakeup(deadline.get_now() + kTimeout);
  }

 private:
  struct Query {
    Height height;
    MonotonicTime deadline;
    Reservation reservation;
    Continuation resume;
  };

  Height reported_height_;
  std::deque<Query> queries_;
};

}  // namespace furrow::gateway
