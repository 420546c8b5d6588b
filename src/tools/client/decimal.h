#pragma once

#include <string>

#include "common/result.h"

// Exact conversions between decimal text and integer counts of 10^-decimal_count.
namespace furrow::client {

// Accepts digits with at most one decimal point. Fails instead of rounding, and outside 1 to `max_value` units.
[[nodiscard]] Result<std::uint64_t> parse_decimal(std::string_view text, std::uint8_t decimal_count,
                                                  std::uint64_t max_value);
[[nodiscard]] std::string format_decimal(std::uint64_t value, std::uint8_t decimal_count);

}  // namespace furrow::client
