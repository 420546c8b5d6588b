#pragma once

#include <filesystem>

#include "protocol/genesis.h"

namespace furrow::config {

// What an operator publishes. descriptor.json holds one.
struct ValidatorDescriptor {
  std::string name;
  PublicKey public_key;
  std::string address;  // host:port, at which the validator accepts peers.
  std::optional<PublicKey> operator_key;
  FURROW_RECORD(ValidatorDescriptor, name, public_key, address, operator_key)
};

// The content of peers.json. Addresses are outside the genesis, so they can change without changing the chain.
struct PeersFile {
  std::vector<ValidatorDescriptor> validators;
  FURROW_RECORD(PeersFile, validators)
};

enum class ChainKind { test, production };

// Writes genesis.json and peers.json into `directory`, for `genesis` with the validators of `peers`.
[[nodiscard]] Result<Chain> write_chain_files(const std::filesystem::path& directory, Genesis genesis,
                                              const PeersFile& peers, ChainKind kind = ChainKind::test);

}  // namespace furrow::config
