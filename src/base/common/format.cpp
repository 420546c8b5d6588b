// The non-inline part of fmt, for which Debian has no static library. In header-only mode it takes a third of the
// project's compile time.
#include "common/format.h"

#include <fmt/format-inl.h>

namespace fmt::detail {

template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);
template std::locale locale_ref::get<std::locale>() const;
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;

}  // namespace fmt::detail

namespace furrow {

template <typename Value>
fmt::appender WrapperFormatter<Value>::format_value(Value value, fmt::format_context& context) const {
  return fmt::formatter<Value>::format(value, context);
}

template struct WrapperFormatter<std::uint64_t>;
template struct WrapperFormatter<std::string_view>;

}  // namespace furrow
