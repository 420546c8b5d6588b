#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

#include "common/format.h"

namespace furrow {

// An integer that does not convert to or from integers with another `Tag`.
template <typename Tag, typename Integer>
struct StrongInteger {
  Integer value{};

  constexpr auto operator<=>(const StrongInteger&) const = default;
  constexpr StrongInteger operator+(Integer offset) const { return {static_cast<Integer>(value + offset)}; }
  constexpr StrongInteger operator-(Integer offset) const { return {static_cast<Integer>(value - offset)}; }
  friend std::size_t hash_value(StrongInteger integer) { return static_cast<std::size_t>(integer.value); }
};

// The HotStuff view number. Genesis has height 0; a height skipped by a view change has no block.
using Height = StrongInteger<struct HeightTag, std::uint64_t>;

// Wall-clock time in milliseconds since the Unix epoch. It can jump; timers use MonotonicTime.
using UnixTimeMs = std::uint64_t;

using Duration = std::chrono::microseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// A reading of the clocks. Components receive it as an input and never read a clock themselves.
struct Instant {
  MonotonicTime monotonic;
  UnixTimeMs unix_ms = 0;
  Duration suspended_time{};  // Since the machine's boot. `monotonic` does not include it.
};

// Builds a std::visit visitor from lambdas.
template <typename... Callables>
struct Overloaded : Callables... {
  using Callables::operator()...;
};
template <typename... Callables>
Overloaded(Callables...) -> Overloaded<Callables...>;

}  // namespace furrow

template <typename Tag, typename Integer>
struct fmt::formatter<furrow::StrongInteger<Tag, Integer>> : furrow::WrapperFormatter<std::uint64_t> {
  static_assert(std::is_unsigned_v<Integer>);
  auto format(furrow::StrongInteger<Tag, Integer> integer, fmt::format_context& context) const {
    return format_value(integer.value, context);
  }
};
