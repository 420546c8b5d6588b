#include "load/cluster.h"

#include <sstream>

#include "client/endpoint_race.h"
#include "client/epoch_download.h"
#include "client/http_client.h"
#include "client/market_lookup.h"
#include "config/genesis_file.h"
#include "config/json_file.h"
#include "config/key_file.h"

namespace furrow::load {
namespace {

constexpr std::size_t kMaxEndpointCount = 4096;

Result<localnet::LocalnetDescription> read_localnet(const ClusterOptions& options) {
  if (options.localnet_path.empty()) return localnet::LocalnetDescription{};
  std::filesystem::path path = options.localnet_path;
  if (std::error_code error; std::filesystem::is_directory(path, error)) path /= "localnet.json";
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return make_error("{} does not exist: the localnet is not running, or is still starting", path.string());
  }
  return config::read_json_file<localnet::LocalnetDescription>(path);
}

Result<std::vector<std::string>> expand_endpoint_files(const std::vector<std::string>& entries) {
  std::vector<std::string> urls;
  for (const std::string& entry : entries) {
    const bool is_url = entry.find(':') != std::string::npos;
    Result<std::string> text =
        is_url ? Result<std::string>{boost::system::in_place_value, entry} : config::read_text_file(entry);
    if (!text) {
      return make_error("endpoint \"{}\" is neither http://HOST:PORT nor a file: {}", entry, text.error().message);
    }
    std::ranges::replace(*text, ',', ' ');
    std::istringstream stream{*text};
    for (std::string url; stream >> url;) urls.push_back(url);
  }
  return urls;
}

Result<crypto::Ed25519Signer> read_signer(const Cluster& cluster, const std::string& path, const auto& get_keys,
                                          std::string_view role) {
  const auto private_key = config::read_key_file(path);
  if (!private_key) return private_key.error();
  crypto::Ed25519Signer signer{*private_key};
  const auto has_key = [&](const exchange::ExchangeConfig& config) {
    return std::ranges::count(std::invoke(get_keys, config), signer.get_public_key()) != 0;
  };
  if (!has_key(cluster.get_chain().get_genesis().exchange) && !has_key(cluster.fetch_config(has_key)))
    return make_error("{}: not {} key of the genesis or of the latest epoch", path, role);
  return signer;
}

template <typename T>
const T& choose_nonempty(const T& preferred, const T& fallback) {
  return preferred.empty() ? fallback : preferred;
}

}  // namespace

const exchange::ExchangeConfig& Cluster::fetch_config(
    const std::function<bool(const exchange::ExchangeConfig&)>& is_recent) const {
  if (is_recent(get_config())) return get_config();
  std::size_t answer_count = 0;
  client::race_endpoints(
      endpoints, 1,
      [&](const client::Endpoint& endpoint, const std::stop_token& stop_token) {
        return client::download_epochs(*verifier, endpoint, stop_token);
      },
      [&](const client::Endpoint& /*endpoint*/, const Result<void>& result) {
        return is_recent(get_config()) || (result && ++answer_count > get_chain().get_max_faulty_count());
      });
  return get_config();
}

Result<exchange::MarketId> Cluster::find_market(std::string_view name) const {
  const auto has_market = [&](const auto& config) { return client::find_market(config, name).has_value(); };
  return client::find_market(fetch_config(has_market), name);
}

Result<std::vector<client::Endpoint>> read_endpoints(const ClusterOptions& options) {
  const auto localnet = read_localnet(options);
  if (!localnet) return localnet.error();
  auto urls = expand_endpoint_files(options.endpoints);
  if (!urls) return urls.error();
  if (options.endpoints.empty()) {
    for (const auto& validator : localnet->validators) urls->push_back(validator.api_url);
  }
  if (urls->empty() || urls->size() > kMaxEndpointCount) {
    return make_error("expected 1 to {} endpoints from --endpoints or --localnet, found {}", kMaxEndpointCount,
                      urls->size());
  }
  std::vector<client::Endpoint> endpoints;
  for (const std::string& url : *urls) {
    const auto endpoint = client::parse_endpoint(url);
    if (!endpoint) return endpoint.error();
    // A repeated endpoint would count as a second validator that confirms its own claims.
    if (std::ranges::count(endpoints, *endpoint) == 0) endpoints.push_back(*endpoint);
  }
  return endpoints;
}

Result<Cluster> read_cluster(const ClusterOptions& options) {
  const auto localnet = read_localnet(options);
  if (!localnet) return localnet.error();
  auto endpoints = read_endpoints(options);
  if (!endpoints) return endpoints.error();
  const std::string& genesis_file = choose_nonempty(options.genesis_file, localnet->genesis_file);
  if (genesis_file.empty()) return make_error("verifying results requires --genesis or --localnet");
  auto chain = config::read_genesis_file(genesis_file);
  if (!chain) return chain.error();
  const std::optional<Hash> trusted_epoch_id = Hash::parse_hex(options.trusted_epoch_id);
  if (!trusted_epoch_id && !options.trusted_epoch_id.empty())
    return make_error("--trusted-epoch is \"{}\"; expected 64 hexadecimal digits", options.trusted_epoch_id);
  std::optional<client::TrustedEpoch> trusted_epoch;
  if (trusted_epoch_id) trusted_epoch = {*trusted_epoch_id, *endpoints};
  Cluster cluster{*std::move(endpoints), std::make_unique<client::ProofVerifier>(*std::move(chain), trusted_epoch)};
  if (const auto& path = choose_nonempty(options.bridge_key_file, localnet->bridge_key_file); !path.empty()) {
    const auto signer = read_signer(cluster, path, &exchange::ExchangeConfig::get_bridge_keys, "the bridge");
    if (!signer) return signer.error();
    cluster.bridge_signer = *signer;
  }
  for (const std::string& path : choose_nonempty(options.oracle_key_files, localnet->oracle_key_files)) {
    const auto signer = read_signer(cluster, path, &exchange::ExchangeConfig::oracle_keys, "an oracle");
    if (!signer) return signer.error();
    cluster.oracle_signers.push_back(*signer);
  }
  for (const auto& validator : localnet->validators) cluster.validator_pids.push_back(validator.pid);
  return cluster;
}

Result<json::Value> fetch_from_any(const std::vector<client::Endpoint>& endpoints, const std::string& path) {
  Result<json::Value> document = make_error("GET {}: no endpoint is reachable", path);
  for (const client::Endpoint& endpoint : endpoints) {
    document = client::fetch_json(endpoint, path);
    if (document) break;
  }
  return document;
}

}  // namespace furrow::load
