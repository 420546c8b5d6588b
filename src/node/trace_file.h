#pragma once

#include <filesystem>
#include <fstream>

#include "common/log.h"
#include "config/text_file.h"
#include "node/tracer.h"

namespace furrow::node {

// Appends a tracer's events to a file, with times of the system clock.
class TraceFile {
 public:
  [[nodiscard]] Result<void> open_file(const std::filesystem::path& path) {
    FURROW_RETURN_IF_ERROR(config::check_output_file(path));
    stream_.open(path, std::ios::app);
    if (stream_) return {};
    return make_error("cannot open trace_file {}: {}", path.string(), std::generic_category().message(errno));
  }

  // A failed write ends the trace, but not the node.
  void append_events(Tracer& tracer) {
    const std::string lines = tracer.take_lines(clock_offset_);
    if (stream_ && !(stream_ << lines << std::flush))
      log_message(LogLevel::warning, "cannot write trace_file: {}", std::generic_category().message(errno));
  }

 private:
  // It is read once, so that a step of the system clock does not distort durations.
  const Duration clock_offset_ = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch() -
                                                              std::chrono::steady_clock::now().time_since_epoch());
  std::ofstream stream_;
};

}  // namespace furrow::node
