#pragma once

#include <filesystem>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace furrow::config {

inline constexpr std::size_t kMaxTextFileBytes = 16 * kMebibyte;

// Prefixes the error with the path of the file that caused it.
[[nodiscard]] inline Error locate_error(const std::filesystem::path& path, const Error& error) {
  return make_error("{}: {}", path.string(), error.message);
}

// Returns the file's content without a leading UTF-8 byte order mark.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path,
                                                 std::size_t max_bytes = kMaxTextFileBytes);

// Fails if `path` is a key file, or an unreadable file that may be one. It precedes every write to an existing file.
[[nodiscard]] Result<void> check_output_file(const std::filesystem::path& path);

enum class WriteMode : std::uint8_t {
  replace,        // Fails if check_output_file() does.
  create,         // Fails if the file exists.
  create_secret,  // Fails if the file exists. The file has mode 0600.
};

// Creates missing parent directories. The file and its name are fsynced, and it appears complete or not at all.
[[nodiscard]] Result<void> write_text_file(const std::filesystem::path& path, std::string_view text, WriteMode mode);

}  // namespace furrow::config
