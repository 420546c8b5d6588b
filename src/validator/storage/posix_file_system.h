#pragma once

#include <filesystem>

#include "common/metrics.h"
#include "storage/file_system.h"

namespace furrow::storage {

enum class AccessMode : std::uint8_t { read_write, read_only };

// With AccessMode::read_write, `data_directory` is created if it does not exist. If `sync_durations` is not
// null, it records each File::sync_data() and must outlive the files.
[[nodiscard]] Result<std::shared_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& data_directory,
                                                                         AccessMode mode = AccessMode::read_write,
                                                                         DurationHistogram* sync_durations = nullptr);

}  // namespace furrow::storage
