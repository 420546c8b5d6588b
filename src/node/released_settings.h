#pragma once

#include <array>
#include <string_view>

namespace furrow::node {

// The keys in the sections of a version 1 node.toml. One that is no longer a setting is ignored with a warning, so that
// such a file keeps opening.
inline constexpr auto kVersion1SettingKeys = std::to_array<std::string_view>({
    "network.listen_address",
    "network.follower_keys",
    "network.follower_bytes_per_s",
    "network.upstream_keys",
    "network.max_control_queue_bytes",
    "network.max_bulk_queue_bytes",
    "network.max_total_queue_bytes",
    "network.control_messages_per_s",
    "network.control_bytes_per_s",
    "network.bulk_messages_per_s",
    "network.max_unauthenticated_connections",
    "gateway.listen_address",
    "gateway.admin_address",
    "gateway.max_connections",
    "gateway.max_connection_output_bytes",
    "gateway.max_total_output_bytes",
    "gateway.max_total_input_bytes",
    "gateway.max_unverified_bytes",
    "gateway.max_tracked_requests",
    "gateway.max_subscriptions_per_connection",
    "gateway.max_subscriptions",
    "gateway.max_queued_queries",
    "gateway.max_account_requests_per_second",
    "gateway.verifier_thread_count",
    "gateway.query_thread_count",
    "mempool.author_quota_bytes",
    "mempool.capacity_bytes",
    "mempool.seal_margin_ms",
    "mempool.fixed_seal_interval_ms",
    "mempool.relay_threshold_bytes_per_s",
    "mempool.early_check_threshold_per_s",
    "mempool.shared_check_threshold_per_s",
    "execution.checker_thread_count",
    "execution.use_idle_checker_priority",
    "execution.max_prepared_bytes",
    "execution.max_checking_bytes",
    "execution.max_backlog_bytes",
    "signatures.use_vector_kernel",
    "signatures.key_cache_capacity_bytes",
    "storage.retention_age_s",
    "storage.retention_bytes",
    "storage.segment_bytes",
    "storage.snapshot_interval_bytes",
    "storage.snapshot_period_s",
    "storage.snapshot_interval_blocks",
    "storage.snapshot_write_bytes_per_s",
    "storage.scrub_bytes_per_s",
    "storage.nearly_full_free_bytes",
    "storage.min_free_bytes",
    "sync.window_bytes",
    "sync.response_bytes",
    "sync.snapshot_sync_gap_bytes",
    "sync.backfill_bytes_per_s",
    "sync.serve_bytes_per_s",
});

}  // namespace furrow::node
