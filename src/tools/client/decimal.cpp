#include "client/decimal.h"

#include <fmt/format.h>

#include <charconv>

namespace furrow::client {

Result<std::uint64_t> parse_decimal(std::string_view text, std::uint8_t decimal_count, std::uint64_t max_value) {
  const std::size_t point_index = std::min(text.find('.'), text.size());
  std::string_view fraction = text.substr(std::min(point_index + 1, text.size()));
  while (fraction.ends_with('0')) fraction.remove_suffix(1);
  const std::string digits = fmt::format("{}{:0<{}}", text.substr(0, point_index), fraction, decimal_count);
  if (digits.find_first_not_of("0123456789") != std::string::npos) {
    return make_error("\"{}\" is not a plain decimal number, such as 1234.5", text);
  }
  if (fraction.size() > decimal_count) {
    return make_error("{} is not a multiple of {}", text, format_decimal(1, decimal_count));
  }
  std::uint64_t value = 0;
  const auto error = std::from_chars(digits.data(), digits.data() + digits.size(), value).ec;
  if (error != std::errc{} || value == 0 || value > max_value) {
    return make_error("\"{}\" is not a number from {} to {}", text, format_decimal(1, decimal_count),
                      format_decimal(max_value, decimal_count));
  }
  return value;
}

std::string format_decimal(std::uint64_t value, std::uint8_t decimal_count) {
  std::string text = fmt::format("{:0{}}", value, decimal_count + 1);
  if (decimal_count > 0) text.insert(text.size() - decimal_count, 1, '.');
  return text;
}

}  // namespace furrow::client
