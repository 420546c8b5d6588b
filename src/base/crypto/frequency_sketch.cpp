#include "crypto/frequency_sketch.h"

#include <algorithm>

namespace furrow::crypto {

FrequencySketch::FrequencySketch(std::size_t capacity_bytes)
    : lines_(std::max<std::size_t>(1, capacity_bytes / sizeof(Line))) {}

std::uint32_t FrequencySketch::record_uses(std::uint64_t key_hash, std::uint32_t use_count) {
  const std::uint32_t frequency = std::min(kMaxFrequency, estimate_frequency(key_hash) + use_count);
  Line& line = lines_[get_line_index(key_hash)];
  for (std::size_t row = 0; row < kRowCount; ++row) {
    // Conservative update: a counter that other keys have raised further keeps its value.
    auto& counter = line.counters[get_counter_index(key_hash, row)];
    counter.store(std::max<std::uint32_t>(counter.load(std::memory_order_relaxed), frequency),
                  std::memory_order_relaxed);
  }
  return frequency;
}

std::uint32_t FrequencySketch::estimate_frequency(std::uint64_t key_hash) const {
  const Line& line = lines_[get_line_index(key_hash)];
  std::uint16_t frequency = kMaxFrequency;
  for (std::size_t row = 0; row < kRowCount; ++row) {
    frequency = std::min(frequency, line.counters[get_counter_index(key_hash, row)].load(std::memory_order_relaxed));
  }
  return frequency;
}

void FrequencySketch::advance_period(std::uint64_t use_count) {
  const std::uint64_t previous_count = use_count_.fetch_add(use_count, std::memory_order_relaxed);
  if (previous_count % get_period_use_count() + use_count < get_period_use_count()) return;
  for (Line& line : lines_) {
    for (auto& counter : line.counters)
      counter.store(counter.load(std::memory_order_relaxed) / 2, std::memory_order_relaxed);
  }
}

}  // namespace furrow::crypto
