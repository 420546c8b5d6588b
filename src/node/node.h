#pragma once

#include "node/node_config.h"

namespace furrow::node {

// Given a context with the real outbox, returns the thread-safe outbox that every component uses instead.
using OutboxDecorator = std::function<std::unique_ptr<Outbox>(const ComponentContext& context)>;

// What the files that a NodeConfig names say about the chain and this node.
struct NodeIdentity {
  Chain chain;
  SharedEpochs epochs;  // Those of the data directory and of the epochs file.
  crypto::PrivateKey private_key;
  PeerIndex self = 0;
  std::vector<std::optional<network::Address>> validator_addresses;
  // Empty for a validator. A follower's `self` is the validator count, and it has only its upstreams' addresses.
  std::vector<PeerIndex> upstreams;
  std::map<PeerIndex, network::UpstreamFollower> upstream_followers;  // Those of `upstreams` that are followers.
};

[[nodiscard]] Result<NodeIdentity> read_node_identity(const NodeConfig& config);

struct NodeFailure {
  StopReason reason;
  Error error;
};

// Runs a node until SIGTERM or SIGINT arrives, and returns nothing, or until a component fails. Returns an error if the
// data directory or a port cannot be opened. Call it before the process has other threads: it blocks both signals.
// After each SIGHUP it takes network.follower_keys from `read_config`.
[[nodiscard]] Result<std::optional<NodeFailure>> run_node(const NodeConfig& config, const NodeIdentity& identity,
                                                          const std::function<Result<NodeConfig>()>& read_config,
                                                          const OutboxDecorator& decorate_outbox = {});

}  // namespace furrow::node
