#pragma once

#include <filesystem>

#include "protocol/genesis.h"

// genesis.json holds the members of Genesis and, beside them, "chain_id".
namespace furrow::config {

// Fails if the genesis is invalid or its hash differs from the stated chain_id.
[[nodiscard]] Result<Chain> read_genesis_file(const std::filesystem::path& path);

// Fails if the file exists and describes another chain.
[[nodiscard]] Result<void> write_genesis_file(const std::filesystem::path& path, const Chain& chain);

}  // namespace furrow::config
