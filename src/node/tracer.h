#pragma once

#include <mutex>

#include "messages/component.h"

namespace furrow::node {

// Records when blocks and a sample of the requests reach each stage, from the messages that the components send.
// docs/tracing.md lists the events. Thread-safe.
class Tracer {
 public:
  // Events beyond this many between two calls of take_lines() are dropped and counted.
  static constexpr std::size_t kEventCapacity = 1U << 16U;
  // One in this many requests is traced. Its signature decides, so all validators trace the same ones.
  static constexpr std::uint64_t kRequestSamplingPeriod = 16;

  struct Event {
    std::string_view name;
    Height height;
    PeerIndex peer = 0;
    std::uint64_t value = 0;
    MonotonicTime time;
  };

  Tracer(PeerIndex self, MetricRegistry& metrics);

  void trace_envelope(const Envelope& envelope, MonotonicTime now);
  void trace_sent_message(std::span<const PeerIndex> peers, const PeerMessage& message, MonotonicTime now);
  // Removes the recorded events, and returns one line for each. `clock_offset` is added to their times.
  [[nodiscard]] std::string take_lines(Duration clock_offset);

 private:
  void append_events(std::span<Event> events, MonotonicTime now);

  const PeerIndex self_;
  Metric& dropped_count_;
  std::mutex mutex_;
  std::vector<Event> events_;
};

}  // namespace furrow::node
