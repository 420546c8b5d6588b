#pragma once

#include "crypto/ed25519.h"
#include "protocol/genesis.h"

namespace furrow::client {

[[nodiscard]] inline crypto::Ed25519Signer make_signer(std::uint8_t index) {
  return crypto::Ed25519Signer{crypto::PrivateKey{{index}}};
}

// Its validators are signers 0 to 3.
[[nodiscard]] inline Chain make_chain() {
  Genesis genesis{
      .chain_name = "client-test", .block_interval_ms = 10, .exchange = exchange::make_default_config(1, {}, {})};
  for (std::uint8_t index = 0; index < 4; ++index) {
    genesis.validators.push_back({std::to_string(index), make_signer(index).get_public_key()});
  }
  return Chain{genesis};
}

}  // namespace furrow::client
