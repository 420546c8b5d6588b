#include "common/directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace furrow {

std::error_code sync_directory(const std::filesystem::path& directory) {
  const int descriptor = ::open(directory.empty() ? "." : directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const std::error_code error{descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno, std::generic_category()};
  if (descriptor >= 0) ::close(descriptor);
  return error;
}

std::error_code create_durable_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (!directory.has_relative_path() || std::filesystem::exists(directory, error)) return {};
  error = create_durable_directory(directory.parent_path());
  if (!error) std::filesystem::create_directory(directory, error);
  return error ? error : sync_directory(directory.parent_path());
}

}  // namespace furrow
