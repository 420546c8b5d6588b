#pragma once

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "simulated_disk/random.h"

namespace furrow::sim {

using namespace std::chrono_literals;

// Simulated time, the event queue, the seeded generator and the verdict of one run. Everything runs on one thread.
class Simulator {
 public:
  using Event = std::function<void()>;

  Simulator(std::uint64_t seed, bool is_verbose) : random_{seed}, is_verbose_{is_verbose} {}

  [[nodiscard]] MonotonicTime get_time() const { return time_; }
  [[nodiscard]] Random& get_random() { return random_; }

  // Events with equal times run in the order of these calls.
  void schedule_at(MonotonicTime time, Event event);
  void schedule_after(Duration delay, Event event) { schedule_at(time_ + delay, std::move(event)); }

  // Runs events until `condition` holds, a violation is reported or `timeout` passes. Returns whether it holds.
  // It is evaluated every `poll_interval`.
  bool run_until(const std::function<bool()>& condition, Duration timeout, Duration poll_interval = 5ms);
  void run_for(Duration duration);

  // Only the first violation is kept. No event runs after it.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_) return;
    std::string message = fmt::format(format, std::forward<Arguments>(arguments)...);
    if (!ignored_prefix_.empty() && message.starts_with(ignored_prefix_)) return;
    write_trace("VIOLATION: {}", message);
    violation_ = std::move(message);
  }
  // For diagnosis: the run continues past the violations whose message starts with `prefix`.
  void ignore_violations(std::string prefix) { ignored_prefix_ = std::move(prefix); }
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }

  [[nodiscard]] bool is_verbose() const { return is_verbose_; }
  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_verbose_ && !violation_) print_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // The trace hash covers the time of every event and each value passed here.
  void add_to_trace_hash(std::uint64_t value);
  [[nodiscard]] std::uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }

 private:
  struct QueueEntry {
    MonotonicTime time;
    std::uint64_t sequence = 0;
    std::size_t event_index = 0;
    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  void print_trace_line(const std::string& line) const;

  Random random_;
  bool is_verbose_;
  MonotonicTime time_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<Event> events_;
  std::vector<std::size_t> free_event_indexes_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t event_count_ = 0;
  std::size_t trace_hash_ = 0;
  std::string ignored_prefix_;
  std::optional<std::string> violation_;
};

}  // namespace furrow::sim
