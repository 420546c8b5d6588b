#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <mutex>

#include "common/bytes.h"
#include "common/result.h"

namespace furrow::client {

enum class HistoryRecordKind : std::uint8_t { sent = 0, received = 1, connected = 2, disconnected = 3 };

// Records every WebSocket message, unparsed, for an independent checker. docs/benchmarking.md specifies the format.
// Thread-safe.
class HistoryWriter {
 public:
  [[nodiscard]] static Result<std::unique_ptr<HistoryWriter>> create_file(const std::filesystem::path& path);

  void write_record(HistoryRecordKind kind, std::uint16_t endpoint_index, ByteView payload);
  // Fails if any write has failed.
  [[nodiscard]] Result<void> flush_records();

 private:
  explicit HistoryWriter(const std::filesystem::path& path) : path_{path}, file_{path, std::ios::binary} {}

  std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace furrow::client
