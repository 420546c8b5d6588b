#pragma once

#include <filesystem>

#include "common/log.h"
#include "follower/follower.h"
#include "gateway/gateway.h"
#include "network/network.h"
#include "validator/components.h"

namespace furrow::node {

// The content of node.toml. settings.cpp gives each member's key, meaning and range.
struct NodeConfig {
  std::filesystem::path genesis_file = "genesis.json";
  std::filesystem::path peers_file = "peers.json";
  std::filesystem::path key_file = "validator.key";
  std::int64_t validator_index = -1;
  std::optional<std::filesystem::path> epochs_file;
  std::filesystem::path data_directory = "data";
  LogLevel log_level = LogLevel::info;
  // Attributes latency to stages. It is off because the file grows without a limit. Set it to investigate latency.
  // See journal/traced-latency.md.
  std::optional<std::filesystem::path> trace_file;
  network::Options network{.listen_address = {"0.0.0.0", 7400}};
  std::uint64_t uplink_bytes_per_s = kDefaultUplinkBytesPerS;
  network::Address api_address{"127.0.0.1", 7401};
  network::Address admin_address{"127.0.0.1", 7402};
  gateway::Options gateway;
  follower::Options follower;
  std::vector<network::UpstreamFollower> upstream_followers;
  validator::Options components;
  crypto::Ed25519VerifierOptions verifier;
  // Saves seven thread wakeups in each round. See journal/traced-latency.md.
  bool share_network_thread = true;
  std::size_t executor_thread_count = 0;
  std::size_t checker_thread_count = 0;
};

// Relative paths in the file are resolved against its directory. An error names the file, the line and the key.
[[nodiscard]] Result<NodeConfig> read_node_config(const std::filesystem::path& path);
// The same, but leaves relative paths as they are written.
[[nodiscard]] Result<NodeConfig> read_unresolved_node_config(const std::filesystem::path& path);

// Applies "key=value", such as "storage.retention_age_s=3600". The value is TOML, but a string needs no quotes.
[[nodiscard]] Result<void> apply_setting(NodeConfig& config, std::string_view assignment);

// Returns the "key=value" assignments that turn `base` into `config`.
[[nodiscard]] std::vector<std::string> list_changed_settings(NodeConfig base, NodeConfig config);

// Returns TOML that explains every setting. Settings that have their default value are commented out.
[[nodiscard]] std::string format_node_config(const NodeConfig& config);

}  // namespace furrow::node
