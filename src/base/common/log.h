#pragma once

#include <fmt/core.h>

#include <boost/describe/enum.hpp>
#include <string_view>

// Process-wide, thread-safe logging to standard error.
namespace furrow {

BOOST_DEFINE_ENUM_CLASS(LogLevel, debug, info, warning, error, off)

void set_log_level(LogLevel level);
void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

// While it exists, a thread of its own writes the log, so a reader that stalls blocks no other thread. If too many
// lines wait, the oldest are dropped and counted in the log. The destructor waits up to 1 s for the remaining lines.
// For one use per process.
class BackgroundLogging {
 public:
  BackgroundLogging();
  BackgroundLogging(const BackgroundLogging&) = delete;
  BackgroundLogging& operator=(const BackgroundLogging&) = delete;
  ~BackgroundLogging();
};

template <typename... Arguments>
void log_message(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(level, format, fmt::make_format_args(arguments...));
}

}  // namespace furrow
