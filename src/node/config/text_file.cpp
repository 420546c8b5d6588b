#include "config/text_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

#include "common/directory.h"

namespace furrow::config {
namespace {

using FilePointer = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Error make_file_error(std::string_view operation, const std::filesystem::path& path, int error_number = errno) {
  return make_error("cannot {} {}: {}", operation, path.string(), std::generic_category().message(error_number));
}

bool write_new_file(const std::filesystem::path& path, std::string_view text, mode_t permissions) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions);
  if (descriptor < 0) return false;
  const FilePointer file{fdopen(descriptor, "w"), std::fclose};
  return file && std::fwrite(text.data(), 1, text.size(), file.get()) == text.size() && std::fflush(file.get()) == 0 &&
         fsync(descriptor) == 0;
}

// NFS, CephFS and some FUSE mounts answer RENAME_NOREPLACE with EINVAL. link() also fails if `path` exists.
bool move_file(const std::filesystem::path& temporary_path, const std::filesystem::path& path, WriteMode mode) {
  const unsigned flags = mode == WriteMode::replace ? 0 : RENAME_NOREPLACE;
  if (renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), flags) == 0) return true;
  return errno == EINVAL && link(temporary_path.c_str(), path.c_str()) == 0 && unlink(temporary_path.c_str()) == 0;
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const FilePointer file{std::fopen(path.c_str(), "re"), std::fclose};
  if (!file) return make_file_error("read", path);
  std::string text;
  std::array<char, 16 * kKibibyte> buffer{};
  while (std::feof(file.get()) == 0) {
    text.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), file.get()));
    if (std::ferror(file.get()) != 0) return make_file_error("read", path);
    if (text.size() > max_bytes) return make_error("{} exceeds {} bytes", path.string(), max_bytes);
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return {boost::system::in_place_value, std::move(text)};
}

Result<void> check_output_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxKeyFileBytes = 64 * kKibibyte;
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored) || std::filesystem::file_size(path, ignored) > kMaxKeyFileBytes)
    return {};
  const auto text = read_text_file(path);
  if (!text) return text.error();
  // A damaged key file does not parse, but its key can still be recovered.
  if (text->find("\"private_key\"") == std::string::npos) return {};
  return make_error("cannot write {}: it is a key file", path.string());
}

Result<void> write_text_file(const std::filesystem::path& path, std::string_view text, WriteMode mode) {
  if (const auto error = create_durable_directory(path.parent_path()))
    return make_file_error("write", path, error.value());
  // A path with `..` resolves only once its directories exist.
  if (mode == WriteMode::replace) FURROW_RETURN_IF_ERROR(check_output_file(path));
  const std::filesystem::path temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
  if (write_new_file(temporary_path, text, mode == WriteMode::create_secret ? 0600 : 0644) &&
      move_file(temporary_path, path, mode)) {
    if (const auto error = sync_directory(path.parent_path())) return make_file_error("write", path, error.value());
    return {};
  }
  Error error = make_file_error("write", path);
  std::error_code ignored;
  std::filesystem::remove(temporary_path, ignored);
  return error;
}

}  // namespace furrow::config
