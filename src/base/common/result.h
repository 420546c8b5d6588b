#pragma once

#include <fmt/core.h>

#include <boost/system/result.hpp>
#include <string>

namespace furrow {

// An operational failure. `message` names the cause and the values involved.
struct Error {
  std::string message;
  int error_number = 0;  // The errno of a failed system call in the data directory, or 0.
};

// A value or an error. Test it with `if (result)`, then use `*result` or `result.error()`.
template <typename T, typename E = Error>
using Result = boost::system::result<T, E>;

template <typename... Arguments>
[[nodiscard]] Error make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace furrow

// Returns the error of a failed Result from the enclosing function.
#define FURROW_RETURN_IF_ERROR(expression)                                               \
  do {                                                                                   \
    if (const auto& checked = (expression); checked.has_error()) return checked.error(); \
  } while (false)
