#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

namespace furrow::crypto {

// Estimates how often each key hash was used recently: a count-min sketch whose counters are all halved after each
// period of uses (TinyLFU). Thread-safe; concurrent updates of one counter may be lost, which only affects the
// estimate.
class FrequencySketch {
 public:
  static constexpr std::uint32_t kMaxFrequency = 0xffff;

  explicit FrequencySketch(std::size_t capacity_bytes);

  // Returns the estimate including these uses.
  std::uint32_t record_uses(std::uint64_t key_hash, std::uint32_t use_count);
  [[nodiscard]] std::uint32_t estimate_frequency(std::uint64_t key_hash) const;
  void prefetch_counters(std::uint64_t key_hash) const { __builtin_prefetch(&lines_[get_line_index(key_hash)]); }

  // Advances the period by `use_count` uses and halves the counters if that completes it.
  void advance_period(std::uint64_t use_count);
  [[nodiscard]] std::uint64_t get_period_use_count() const { return lines_.size() * kUsesPerLine; }

 private:
  static constexpr std::size_t kRowCount = 4;
  static constexpr std::size_t kColumnCount = 8;
  static constexpr std::uint64_t kUsesPerLine = 128;

  // A key has one counter in each row of one cache line.
  struct alignas(64) Line {
    std::array<std::atomic<std::uint16_t>, kRowCount * kColumnCount> counters{};
  };

  [[nodiscard]] std::size_t get_line_index(std::uint64_t key_hash) const {
    return (key_hash >> 32) * lines_.size() >> 32;
  }
  [[nodiscard]] static std::size_t get_counter_index(std::uint64_t key_hash, std::size_t row) {
    return row * kColumnCount + (key_hash >> (3 * row)) % kColumnCount;
  }

  std::vector<Line> lines_;
  std::atomic<std::uint64_t> use_count_{0};
};

}  // namespace furrow::crypto
