#include "node/settings.h"

namespace furrow::node {
namespace {

constexpr std::int64_t kMaxThreadCount = 256;
// With less, the gateway could not take the largest request or answer a status query.
constexpr std::int64_t kMinGatewayBufferBytes = 4 * kMaxRequestBytes;
// The cache's index is allocated at the start.
constexpr std::int64_t kMaxKeyCacheBytes = std::int64_t{4'096} * kMebibyte;

template <typename Integer>
IntegerReference refer_to_integer(Integer& value, std::int64_t min = 1) {
  return {
      &value, min,
      static_cast<std::int64_t>(std::min<std::uint64_t>(std::numeric_limits<Integer>::max(), IntegerReference{}.max))};
}

std::vector<Setting> list_general_settings(NodeConfig& config) {
  return {
      {"genesis_file", &config.genesis_file, "The chain's parameters and validators, from `furrow genesis`."},
      {"peers_file", &config.peers_file,
       "The validators' addresses, from `furrow genesis`. An address in a change overrides it."},
      {"key_file", &config.key_file, "This node's private key. Keep it outside data_directory."},
      {"validator_index", IntegerReference{&config.validator_index, -1, kMaxValidatorCount - 1},
       "The index that a change gives or will give to key_file. With -1, the key must be in a known epoch."},
      {"epochs_file", &config.epochs_file,
       "If not empty, trusted epoch proofs from `furrow governance epochs`, which the node starts from."},
      {"data_directory", &config.data_directory, "The log and the snapshots."},
      {"log_level", &config.log_level, "One of debug, info, warning, error and off."},
      {"trace_file", &config.trace_file,
       "If not empty, the times at which blocks and requests reach each stage are appended to this file."},
  };
}

std::vector<Setting> list_network_settings(NodeConfig& config) {
  network::Options& network = config.network;
  return {
      {"network.listen_address", &network.listen_address, "Where peers connect."},
      {"network.uplink_bytes_per_s", refer_to_integer(config.uplink_bytes_per_s, 100'000),
       "The speed of the link to the peers. It sets the size of proposals, the use of relays and the transfer "
       "timeouts."},
      {"network.follower_keys", &network.follower_keys,
       "The public keys of the followers that may connect. SIGHUP reloads it."},
      {"network.follower_bytes_per_s",
       refer_to_integer(config.follower.forwarded_bytes_per_s, ForwardedRequests::kMaxBytes),
       "The rate of requests that one follower may forward. Further ones are refused."},
      {"network.upstream_keys", &config.follower.upstream_keys,
       "If not empty, this node is a follower of the validators with these public keys, in order of preference."},
      {"network.upstream_followers", &config.upstream_followers,
       "If not empty, this node is a follower of these followers, each as PUBLIC_KEY@host:port. It prefers them to "
       "network.upstream_keys."},
      {"network.max_control_queue_bytes",
       refer_to_integer(network.max_control_queue_bytes, 2 * kMaxControlMessageBytes),
       "Unsent consensus messages for one peer. Beyond it the link is closed and dialled again."},
      {"network.max_bulk_queue_bytes", refer_to_integer(network.max_bulk_queue_bytes, 2 * kMaxBulkMessageBytes),
       "The same for batches and sync data."},
      {"network.max_total_queue_bytes", refer_to_integer(network.max_total_queue_bytes, 2 * kMaxBulkMessageBytes),
       "Unsent messages of one lane for all peers. Beyond it the link with the longest queue is closed."},
      {"network.control_messages_per_s", refer_to_integer(network.control_messages_per_s),
       "Consensus messages and hints from one peer, plus an allowance for each block. Beyond it the peer is read more "
       "slowly."},
      {"network.control_bytes_per_s", refer_to_integer(network.control_bytes_per_s),
       "The same in bytes, plus 96 KiB for each min_block_interval_ms."},
      {"network.bulk_messages_per_s", refer_to_integer(network.bulk_messages_per_s),
       "Batches and sync messages from one peer, plus an allowance for each block."},
      {"network.max_unauthenticated_connections", refer_to_integer(network.max_unauthenticated_connections),
       "Unfinished handshakes, in addition to two for each peer."},
      {"network.socket_buffer_bytes", IntegerReference{&network.socket_buffer_bytes, 0, 64 * kMebibyte},
       "The send and receive buffers of each peer socket, if the kernel permits that size. 0 leaves them to the "
       "kernel."},
      {"network.request_hold_us", IntegerReference{&network.request_hold_us, 0, 20'000},
       "How long requests for the leader wait to share the packet of this validator's vote."},
      {"network.share_thread_with_consensus", &config.share_network_thread,
       "false gives the authenticator and consensus their own threads, which adds thread wakeups to each round."},
      {"network.use_cubic", &network.use_cubic,
       "false leaves the peer sockets' congestion control to the system default."},
  };
}

std::vector<Setting> list_consensus_settings(consensus::Options& consensus) {
  return {
      {"consensus.use_hand_over", &consensus.use_hand_over,
       "Whether this validator hands its terms over while it is slow or distant, and probes other leaders."},
      {"consensus.use_early_proposals", &consensus.use_early_proposals,
       "Whether this validator, on a wide-area network, sends its next block before the previous one is certified."},
      {"consensus.max_round_processing_ms", refer_to_integer(consensus.max_round_processing_ms),
       "If rounds take longer than this beyond two round trips, this validator pauses for the excess between its "
       "proposals."},
      {"consensus.clock_step_timeout_s", refer_to_integer(consensus.clock_step_timeout_s),
       "How long block time ignores a large forward step of the system clock that no quorum has followed."},
  };
}

std::vector<Setting> list_gateway_settings(NodeConfig& config) {
  gateway::Options& gateway = config.gateway;
  return {
      {"gateway.listen_address", &config.api_address, "Where clients connect, over HTTP and WebSocket."},
      {"gateway.admin_address", &config.admin_address, "Serves /metrics, /livez and /readyz. Keep it private."},
      {"gateway.trusted_proxies", &gateway.trusted_proxies,
       "The reverse proxies whose X-Forwarded-For header is read: IP addresses, or networks such as 10.0.0.0/8."},
      {"gateway.max_connections", refer_to_integer(gateway.max_connections), "Open client connections."},
      {"gateway.max_connection_output_bytes", refer_to_integer(gateway.max_connection_output_bytes),
       "Unsent output for one client. Beyond it the connection is closed."},
      {"gateway.max_total_output_bytes", refer_to_integer(gateway.max_total_output_bytes, kMinGatewayBufferBytes),
       "Unsent output for all clients. Beyond it the connection that holds the most is closed."},
      {"gateway.max_total_input_bytes", refer_to_integer(gateway.max_total_input_bytes, kMinGatewayBufferBytes),
       "The same for partly received messages."},
      {"gateway.max_unverified_bytes", refer_to_integer(gateway.max_unverified_bytes, kMinGatewayBufferBytes),
       "Submissions that await their signature check. Further ones are refused."},
      {"gateway.max_tracked_requests", refer_to_integer(gateway.max_tracked_requests),
       "Submissions that await a final status. Further ones are refused."},
      {"gateway.max_subscriptions_per_connection", refer_to_integer(gateway.max_subscriptions_per_connection),
       "Streams on one WebSocket."},
      {"gateway.max_subscriptions", refer_to_integer(gateway.max_subscriptions), "Streams on all WebSockets."},
      {"gateway.max_queued_queries", refer_to_integer(gateway.max_queued_queries),
       "Queries that wait for a thread. Further ones are refused."},
      {"gateway.max_account_requests_per_second", refer_to_integer(gateway.max_account_requests_per_second),
       "Requests of one account through this node."},
      {"gateway.verifier_thread_count", IntegerReference{&gateway.verifier_thread_count, 1, kMaxThreadCount},
       "Threads that check clients' signatures."},
      {"gateway.query_thread_count", IntegerReference{&gateway.query_thread_count, 1, kMaxThreadCount},
       "Threads that answer queries."},
  };
}

std::vector<Setting> list_mempool_settings(mempool::Options& mempool) {
  return {
      {"mempool.author_quota_bytes", refer_to_integer(mempool.author_quota_bytes, kMaxBatchBytes),
       "Batches of one author that no block lists yet. This validator admits no more than that itself."},
      {"mempool.capacity_bytes", refer_to_integer(mempool.capacity_bytes, kMaxBatchBytes),
       "Batches of all authors that no block lists yet."},
      {"mempool.target_queue_delay_ms", refer_to_integer(mempool.target_queue_delay_ms),
       "Under overload, admitted requests commit within about this time plus six unloaded rounds."},
      {"mempool.usual_load_bytes_per_s", refer_to_integer(mempool.usual_load_bytes_per_s, 0),
       "The network's usual rate of requests. Up to it, four times that delay is tolerated before any is refused."},
      {"mempool.use_inline_route", &mempool.use_inline_route,
       "false broadcasts every request, also at loads that the leaders' proposals could carry."},
      {"mempool.prefer_inline_route", &mempool.prefer_inline_route,
       "true keeps the inline route in slow rounds, as far as the requests fit. For many validators on one machine."},
      {"mempool.relay_threshold_bytes_per_s", refer_to_integer(mempool.relay_threshold_bytes_per_s, 0),
       "The upload rate above which a popular validator uses relays; across sites, at least half its uplink. 0 never "
       "does."},
      {"mempool.shared_check_threshold_per_s", refer_to_integer(mempool.shared_check_threshold_per_s, 0),
       "The request rate above which checks are shared even if this machine keeps up. 0 checks everything locally."},
  };
}

std::vector<Setting> list_execution_settings(NodeConfig& config) {
  execution::Options& execution = config.components.execution;
  return {
      {"execution.executor_thread_count",
       IntegerReference{&config.executor_thread_count, 0, TaskRunner::kMaxThreadCount},
       "Threads that execute a large block or restore a snapshot. Half as many hash the state. 0 means half of the "
       "cores, and at most 4."},
      {"execution.checker_thread_count", IntegerReference{&config.checker_thread_count, 0, kMaxThreadCount},
       "Threads that check the signatures in batches. 0 means half of the cores, and at most 8."},
      {"execution.max_prepared_bytes", refer_to_integer(execution.max_prepared_bytes),
       "Batches whose signature checks are cached ahead of their block."},
      {"execution.max_checking_bytes", refer_to_integer(execution.max_checking_bytes),
       "Batches that wait for a check ahead of their block."},
      {"execution.max_backlog_bytes", refer_to_integer(execution.max_backlog_bytes),
       "Blocks that wait for execution, in addition to the genesis max_uncommitted_bytes."},
      {"signatures.use_vector_kernel", &config.verifier.use_vector_kernel,
       "false verifies with libsodium, and disables both the AVX-512 IFMA and the AVX2 kernel."},
      {"signatures.key_cache_capacity_bytes",
       IntegerReference{&config.verifier.key_cache_capacity_bytes, 0, kMaxKeyCacheBytes},
       "Precomputed tables for the public keys that sign most often."},
  };
}

std::vector<Setting> list_storage_settings(storage::Options& storage) {
  return {
      {"storage.retention_age_s", refer_to_integer(storage.retention_age_s, 0),
       "History older than this is pruned. 0 keeps everything."},
      {"storage.retention_bytes", refer_to_integer(storage.retention_bytes, 0),
       "History beyond this size, its index included, is pruned. 0 keeps everything."},
      {"storage.segment_bytes", refer_to_integer(storage.segment_bytes), "The size of one file of the history."},
      {"storage.max_prezeroed_bytes_per_s", refer_to_integer(storage.max_prezeroed_bytes_per_s, 0),
       "Below this rate the log overwrites recycled files, which shortens its fsyncs. 0 always appends."},
      {"storage.min_compaction_gain_percent", IntegerReference{&storage.min_compaction_gain_percent, 0, 100},
       "A log file is compacted if that saves more than this share of it. 100 never compacts."},
      {"storage.compaction_bytes_per_s", refer_to_integer(storage.compaction_bytes_per_s),
       "The rate at which compaction reads. It waits while the log grows at over half of this rate."},
      {"storage.snapshot_interval_bytes", refer_to_integer(storage.snapshot_interval_bytes),
       "A snapshot is written when a restart would replay this much block data."},
      {"storage.snapshot_period_s", refer_to_integer(storage.snapshot_period_s),
       "snapshot_interval_bytes is checked once in this period, at a different time on each validator."},
      {"storage.snapshot_interval_blocks", refer_to_integer(storage.snapshot_interval_blocks),
       "A snapshot is written when a restart would replay this many blocks."},
      {"storage.snapshot_write_bytes_per_s", refer_to_integer(storage.snapshot_write_bytes_per_s),
       "The rate at which a snapshot is written."},
      {"storage.scrub_bytes_per_s", refer_to_integer(storage.scrub_bytes_per_s),
       "The rate at which the history is checked for damage, once after each start."},
      {"storage.nearly_full_free_bytes", refer_to_integer(storage.nearly_full_free_bytes),
       "With less free disk space, only cancels and oracle prices are accepted."},
      {"storage.min_free_bytes", refer_to_integer(storage.min_free_bytes),
       "With less free disk space, the node stops."},
  };
}

std::vector<Setting> list_sync_settings(sync::Options& sync) {
  return {
      {"sync.window_bytes", refer_to_integer(sync.window_bytes), "Data that is requested or waits for execution."},
      {"sync.response_bytes", refer_to_integer(sync.response_bytes), "The data in one response to a peer."},
      {"sync.snapshot_sync_gap_bytes", refer_to_integer(sync.snapshot_sync_gap_bytes),
       "A snapshot is downloaded instead of blocks when the missing blocks exceed this size."},
      {"sync.backfill_bytes_per_s", refer_to_integer(sync.backfill_bytes_per_s),
       "The rate at which history below a downloaded snapshot is fetched."},
      {"sync.serve_bytes_per_s", refer_to_integer(sync.serve_bytes_per_s),
       "The rate of responses to all syncing peers together."},
  };
}

}  // namespace

std::vector<Setting> list_settings(NodeConfig& config) {
  std::vector<Setting> settings;
  for (const auto& section :
       {list_general_settings(config), list_network_settings(config),
        list_consensus_settings(config.components.consensus), list_gateway_settings(config),
        list_mempool_settings(config.components.mempool), list_execution_settings(config),
        list_storage_settings(config.components.storage), list_sync_settings(config.components.sync)}) {
    settings.insert(settings.end(), section.begin(), section.end());
  }
  return settings;
}

}  // namespace furrow::node
