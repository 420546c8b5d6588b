#pragma once

#include <filesystem>

#include "common/result.h"
#include "crypto/ed25519.h"

// A key file is JSON: {"format_version": 1, "public_key": "<64 hex digits>", "private_key": "<64 hex digits>"}.
// Validators, traders, the bridge and the oracles all use this format. No error message contains the private key.
namespace furrow::config {

// Fails if the group or others have any access to the file, or if public_key does not belong to private_key.
[[nodiscard]] Result<crypto::PrivateKey> read_key_file(const std::filesystem::path& path);

// Writes a new random key with mode 0600. Fails if the file exists.
[[nodiscard]] Result<crypto::PrivateKey> create_key_file(const std::filesystem::path& path);

[[nodiscard]] Result<crypto::PrivateKey> read_or_create_key_file(const std::filesystem::path& path);

}  // namespace furrow::config
