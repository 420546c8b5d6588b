#pragma once

#include <filesystem>

#include "protocol/epoch_history.h"

// An epochs file is JSON: {"proofs": [...]}, with the proof that ends each epoch from 0 on.
namespace furrow::config {

// Verifies the proofs from `genesis_chain`.
[[nodiscard]] Result<EpochHistory> read_epochs_file(const std::filesystem::path& path, const Chain& genesis_chain);
[[nodiscard]] Result<void> write_epochs_file(const std::filesystem::path& path, const EpochHistory& epochs);

}  // namespace furrow::config
