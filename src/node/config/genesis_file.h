#pragma once

#include <filesystem>

#include "protocol/genesis.h"

// genesis.json holds the members of Genesis and, beside them, "chain_id".
namespace furrow::config {

// Fails if the genesis is invalid or its hash differs from the stated chain_id.
[[nodiscard]] Result<Chain> read_genesis_file(const std::filesystem::path& path);

// Returns the file's chain. An existing file is kept if the same options created it, also in an earlier release; any
// other is an error.
[[nodiscard]] Result<Chain> write_genesis_file(const std::filesystem::path& path, const Chain& chain);

}  // namespace furrow::config
