#pragma once

#include "protocol/genesis.h"

// The conditions for creating a chain, beyond validate_genesis(). A genesis can never change, so an existing chain that
// violates them still opens.
namespace furrow::config {

// Rejects keys that cannot sign, and parameters with which two accounts could never trade. `genesis` is valid.
[[nodiscard]] Result<void> validate_new_chain(const Genesis& genesis);

// Rejects what only a test network may have.
[[nodiscard]] Result<void> validate_production_chain(const Genesis& genesis);

}  // namespace furrow::config
