#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <variant>

#include "common/types.h"

namespace furrow {

// The value of a counter or a gauge.
class Metric {
 public:
  void add(std::int64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  void set(std::int64_t value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] std::int64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::int64_t> value_{0};
};

class DurationHistogram {
 public:
  static constexpr std::array<std::int64_t, 23> kUpperBoundsUs{
      250,    500,    750,    1'000,   1'500,   2'000,   2'500,   4'000,   5'000,     7'500,     10'000,    15'000,
      25'000, 50'000, 75'000, 100'000, 150'000, 250'000, 500'000, 850'000, 1'000'000, 2'500'000, 10'000'000};
  void record_duration(Duration duration);
  void render_samples(const std::string& name, const std::string& labels, std::string& text) const;

 private:
  std::array<Metric, kUpperBoundsUs.size() + 1> bucket_counts_;
  Metric sum_us_;
};

// One validator's metrics. Thread-safe. Returned references live as long as the registry; look them up once.
// `name` omits the "furrow_" prefix. `labels` is empty or in Prometheus syntax without braces: reason="overloaded".
// Metrics are outputs only: no component decides anything from them.
class MetricRegistry {
 public:
  // `name` ends in "_total".
  Metric& get_counter(std::string_view name, std::string_view help, std::string_view labels = {});
  Metric& get_gauge(std::string_view name, std::string_view help, std::string_view labels = {});
  // `name` ends in "_seconds".
  DurationHistogram& get_histogram(std::string_view name, std::string_view help, std::string_view labels = {});

  // Returns the Prometheus text exposition format, version 0.0.4.
  [[nodiscard]] std::string render_text() const;

 private:
  struct Family {
    std::string_view type;
    std::string help;
    std::map<std::string, std::variant<Metric, DurationHistogram>> series;
  };

  template <typename T>
  T& get_series(std::string_view type, std::string_view name, std::string_view help, std::string_view labels);

  mutable std::mutex mutex_;
  std::map<std::string, Family> families_;
};

}  // namespace furrow
