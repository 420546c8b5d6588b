#pragma once

#include <fmt/core.h>

#include <string>

namespace furrow {

[[noreturn]] void abort_on_failed_assertion(const char* condition, const char* file, int line,
                                            const std::string& message);

}  // namespace furrow

// Checks an internal invariant in every build type. The remaining arguments are a format string and its values.
// Never use it on peer, client or disk input.
#define FURROW_ASSERT(condition, ...)                                                                \
  do {                                                                                               \
    if (!(condition)) [[unlikely]] {                                                                 \
      ::furrow::abort_on_failed_assertion(#condition, __FILE__, __LINE__, fmt::format(__VA_ARGS__)); \
    }                                                                                                \
  } while (false)
