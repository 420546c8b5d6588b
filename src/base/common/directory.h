#pragma once

#include <filesystem>
#include <system_error>

namespace furrow {

// Makes the names in `directory` durable. An empty path is the working directory.
[[nodiscard]] std::error_code sync_directory(const std::filesystem::path& directory);

// Creates the missing components of `directory` and makes their names durable.
[[nodiscard]] std::error_code create_durable_directory(const std::filesystem::path& directory);

}  // namespace furrow
