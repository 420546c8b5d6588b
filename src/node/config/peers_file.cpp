#include "config/peers_file.h"

#include "config/chain_validation.h"
#include "config/genesis_file.h"
#include "config/json_file.h"

namespace furrow::config {

Result<Chain> write_chain_files(const std::filesystem::path& directory, Genesis genesis, const PeersFile& peers,
                                ChainKind kind) {
  genesis.validators.clear();
  for (const ValidatorDescriptor& descriptor : peers.validators) {
    if (std::ranges::count(genesis.validators, descriptor.name, &GenesisValidator::name) > 0) {
      return make_error("two validators have the name \"{}\"", descriptor.name);
    }
    genesis.validators.push_back({descriptor.name, descriptor.public_key, descriptor.operator_key});
  }
  FURROW_RETURN_IF_ERROR(validate_genesis(genesis));
  const std::filesystem::path genesis_file = directory / "genesis.json";
  if (std::error_code ignored; !std::filesystem::exists(genesis_file, ignored)) {
    FURROW_RETURN_IF_ERROR(validate_new_chain(genesis));
    if (kind == ChainKind::production) FURROW_RETURN_IF_ERROR(validate_production_chain(genesis));
  }
  auto chain = write_genesis_file(genesis_file, Chain{std::move(genesis)});
  if (!chain) return chain;
  FURROW_RETURN_IF_ERROR(write_json_file(directory / "peers.json", peers, WriteMode::replace));
  return chain;
}

}  // namespace furrow::config
