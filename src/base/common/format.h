#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

namespace furrow {

// The formatter of a type that wraps a `Value`. format.cpp compiles it once, instead of each file that logs one.
template <typename Value>
struct WrapperFormatter : fmt::formatter<Value> {
  fmt::appender format_value(Value value, fmt::format_context& context) const;
};

}  // namespace furrow
