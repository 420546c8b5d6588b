#pragma once

#include <cstdint>
#include <iterator>
#include <random>
#include <utility>

#include "common/types.h"

namespace furrow::sim {

// A seeded generator whose results, unlike those of the standard distributions, are the same with every library.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_{seed} {}

  std::uint64_t draw_bits() { return engine_(); }
  // Requires bound > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_bits() % bound; }
  // Both limits are included.
  std::uint64_t draw_between(std::uint64_t min, std::uint64_t max) { return min + draw_below(max - min + 1); }
  Duration draw_duration(Duration min, Duration max) { return Duration{draw_between(min.count(), max.count())}; }
  bool draw_chance(unsigned percent) { return draw_below(100) < percent; }

  // Requires a non-empty `range`.
  template <typename Range>
  decltype(auto) draw_element(Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }
  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return draw_element(values);
  }
  template <typename Range>
  void shuffle_elements(Range& range) {
    for (std::size_t count = range.size(); count > 1; --count) std::swap(range[count - 1], range[draw_below(count)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace furrow::sim
