#include "config/key_file.h"

#include "config/json_file.h"

namespace furrow::config {
namespace {

constexpr std::uint32_t kKeyFormatVersion = 1;

struct KeyFile {
  std::uint32_t format_version = kKeyFormatVersion;
  PublicKey public_key;
  crypto::PrivateKey private_key;
  FURROW_RECORD(KeyFile, format_version, public_key, private_key)
};

}  // namespace

Result<crypto::PrivateKey> read_key_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  const auto file = read_json_file<KeyFile>(path);
  if (!file) return file.error();
  std::error_code ignored;  // Unknown permissions have every bit set and fail the check.
  const perms permissions = std::filesystem::status(path, ignored).permissions();
  if ((permissions & (perms::group_all | perms::others_all)) != perms::none) {
    return make_error("{0} has mode {1:04o}, which gives other users access to the private key; run chmod 600 {0}",
                      path.string(), static_cast<unsigned>(permissions));
  }
  if (file->format_version != kKeyFormatVersion) {
    return make_error("{}: format_version is {}; expected {}", path.string(), file->format_version, kKeyFormatVersion);
  }
  if (crypto::Ed25519Signer{file->private_key}.get_public_key() != file->public_key) {
    return make_error("{}: public_key does not belong to private_key", path.string());
  }
  return file->private_key;
}

Result<crypto::PrivateKey> create_key_file(const std::filesystem::path& path) {
  const crypto::PrivateKey private_key = crypto::generate_private_key();
  const KeyFile file{.public_key = crypto::Ed25519Signer{private_key}.get_public_key(), .private_key = private_key};
  FURROW_RETURN_IF_ERROR(write_json_file(path, file, WriteMode::create_secret));
  return private_key;
}

Result<crypto::PrivateKey> read_or_create_key_file(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored) ? read_key_file(path) : create_key_file(path);
}

}  // namespace furrow::config
