#pragma once

#include "client/client.h"
#include "crypto/ed25519.h"
#include "json/json.h"
#include "localnet/localnet.h"

namespace furrow::load {

// Where a running cluster is and which of its keys are at hand.
struct ClusterOptions {
  // A localnet's directory or its localnet.json. It supplies every other member that is empty.
  std::string localnet_path;
  // Each entry is a URL, or a file that lists URLs separated by white space or commas.
  std::vector<std::string> endpoints;
  std::string genesis_file;
  std::string trusted_epoch_id;  // In hexadecimal.
  std::string bridge_key_file;
  std::vector<std::string> oracle_key_files;
};

struct Cluster {
  std::vector<client::Endpoint> endpoints;
  std::unique_ptr<client::ProofVerifier> verifier;
  std::optional<crypto::Ed25519Signer> bridge_signer;
  std::vector<crypto::Ed25519Signer> oracle_signers;
  std::vector<std::int32_t> validator_pids;  // Known for a localnet only.

  [[nodiscard]] const Chain& get_chain() const { return verifier->get_chain(); }
  // Of the latest epoch that `verifier` knows. The reference stays valid.
  [[nodiscard]] const exchange::ExchangeConfig& get_config() const {
    return verifier->get_epochs()->get_latest_chain().get_genesis().exchange;
  }
  // Downloads epoch proofs until get_config() satisfies `is_recent` or f + 1 endpoints have answered, and returns it.
  const exchange::ExchangeConfig& fetch_config(
      const std::function<bool(const exchange::ExchangeConfig&)>& is_recent) const;
  // `name` is a symbol or an index. It contacts the endpoints only for an unknown one.
  [[nodiscard]] Result<exchange::MarketId> find_market(std::string_view name) const;
};

[[nodiscard]] Result<std::vector<client::Endpoint>> read_endpoints(const ClusterOptions& options);
// Reads the files, and checks that the keys are the chain's. It contacts validators only about a key
// that the genesis lacks.
[[nodiscard]] Result<Cluster> read_cluster(const ClusterOptions& options);

// Returns the answer of the first endpoint that gives one.
[[nodiscard]] Result<json::Value> fetch_from_any(const std::vector<client::Endpoint>& endpoints,
                                                 const std::string& path);

}  // namespace furrow::load
