#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <vector>

#include "common/types.h"

namespace furrow::sync {

// Decides when a request of one kind is overdue.
class ResponseTimer {
 public:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds{250};
  static constexpr Duration kMaxTimeout = std::chrono::seconds{30};
  static constexpr int kMedianFactor = 3;
  // A few overdue requests in a row are likely to have met silent peers. More mean that the node's own link is slow,
  // and repeating them would slow it further, so the timeout doubles after each run of this length.
  static constexpr unsigned kOverdueCountPerDoubling = 3;

  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  // The median, so that a minority of slow peers cannot raise it.
  [[nodiscard]] Duration get_median() const { return median_; }

  void record_response(Duration response_time) {
    response_times_.push_back(response_time);
    std::vector<Duration> sorted{response_times_.begin(), response_times_.end()};
    std::ranges::sort(sorted);
    median_ = sorted[(sorted.size() - 1) / 2];
    timeout_ = std::clamp(kMedianFactor * median_, kMinTimeout, kMaxTimeout);
    overdue_count_ = 0;
  }

  void record_overdue_request() {
    if (++overdue_count_ % kOverdueCountPerDoubling == 0) timeout_ = std::min(2 * timeout_, kMaxTimeout);
  }

 private:
  static constexpr std::size_t kSampleCount = 16;

  boost::circular_buffer<Duration> response_times_{kSampleCount};
  Duration median_{};
  Duration timeout_ = 2 * kMinTimeout;
  unsigned overdue_count_ = 0;
};

}  // namespace furrow::sync
