#pragma once

#include "common/clock.h"
#include "common/log.h"
#include "common/metrics.h"

namespace furrow::network {

// Counts and logs the signs that two processes use one key. Each instance is for one thread.
class DuplicateKeyReporter {
 public:
  // `owner_label` is "own" or "peer".
  DuplicateKeyReporter(MetricRegistry& metrics, std::string_view owner_label)
      : count_{metrics.get_counter("peer_duplicate_keys_total", "Signs that two processes use one key.",
                                   fmt::format("key=\"{}\"", owner_label))} {}

  void report_duplicate(std::string_view key_owner, std::string_view evidence) {
    constexpr std::chrono::seconds kLogInterval{10};
    count_.add();
    const MonotonicTime now = read_monotonic_time();
    if (now < next_log_time_) return;
    next_log_time_ = now + kLogInterval;
    log_message(LogLevel::warning, "two processes use the key of {}: {}; stop one of them", key_owner, evidence);
  }

 private:
  Metric& count_;
  MonotonicTime next_log_time_;
};

}  // namespace furrow::network
