#include "config/peers_file.h"

#include "config/genesis_file.h"
#include "config/json_file.h"
#include "crypto/key_validation.h"

namespace furrow::config {
namespace {

// The keys of a chain can never change. This is checked only when a genesis is created, so that an existing chain with
// such a key still opens.
Result<void> validate_public_keys(const Genesis& genesis) {
  const auto validate_key = [](const PublicKey& key, const std::string& owner) -> Result<void> {
    if (crypto::is_valid_public_key(key)) return {};
    return make_error("the public key {} of {} is not a valid Ed25519 key, so nobody can sign with it", key, owner);
  };
  for (const GenesisValidator& validator : genesis.validators) {
    FURROW_RETURN_IF_ERROR(validate_key(validator.public_key, fmt::format("validator \"{}\"", validator.name)));
  }
  for (const PublicKey& key : genesis.exchange.oracle_keys) FURROW_RETURN_IF_ERROR(validate_key(key, "an oracle"));
  return validate_key(genesis.exchange.bridge_key, "the bridge");
}

}  // namespace

Result<Chain> write_chain_files(const std::filesystem::path& directory, Genesis genesis, const PeersFile& peers) {
  genesis.validators.clear();
  for (const ValidatorDescriptor& descriptor : peers.validators) {
    if (std::ranges::count(genesis.validators, descriptor.name, &GenesisValidator::name) > 0) {
      return make_error("two validators have the name \"{}\"", descriptor.name);
    }
    genesis.validators.push_back({descriptor.name, descriptor.public_key});
  }
  FURROW_RETURN_IF_ERROR(validate_genesis(genesis));
  FURROW_RETURN_IF_ERROR(validate_public_keys(genesis));
  auto chain = write_genesis_file(directory / "genesis.json", Chain{std::move(genesis)});
  if (!chain) return chain;
  FURROW_RETURN_IF_ERROR(write_json_file(directory / "peers.json", peers, WriteMode::replace));
  return chain;
}

}  // namespace furrow::config
