#pragma once

// Accounts and markets are each divided into shards by id. Two shards share no page or undo unit of a sharded table, so
// concurrent tasks may mutate different shards. The shard count is part of the state layout.

#include <cstdint>

#include "exchange_api/types.h"

namespace furrow::exchange {

using ShardIndex = std::uint32_t;
inline constexpr unsigned kShardBitCount = 3;
inline constexpr ShardIndex kShardCount = 1U << kShardBitCount;
// This many unused records separate two shards of a table. They fill at least a page.
inline constexpr std::uint32_t kShardPadding = 64;

[[nodiscard]] constexpr ShardIndex get_shard(AccountId account) { return account.value % kShardCount; }
[[nodiscard]] constexpr ShardIndex get_shard(MarketId market) { return market.value % kShardCount; }

// The distance between the first records of consecutive shards.
[[nodiscard]] constexpr std::uint32_t get_shard_stride(std::uint32_t shard_capacity) {
  return shard_capacity + 1 + kShardPadding;
}

// The size of a table in which each shard numbers its records from 1 to `shard_capacity`.
[[nodiscard]] constexpr std::uint32_t count_sharded_records(std::uint32_t shard_capacity, ShardIndex shard_count) {
  return ((shard_count - 1) * get_shard_stride(shard_capacity)) + shard_capacity + 1;
}

// A sharded hash table reads the shard from the high bits of a hash.
[[nodiscard]] constexpr std::uint32_t make_sharded_hash(std::uint32_t hash, ShardIndex shard) {
  return (hash & (UINT32_MAX >> kShardBitCount)) | (shard << (32 - kShardBitCount));
}
[[nodiscard]] constexpr ShardIndex get_hash_shard(std::uint32_t hash) { return hash >> (32 - kShardBitCount); }

// Maps indexes whose remainder is their shard to records, so that each run of `RunLength` records has one shard.
template <std::uint32_t RunLength>
struct ShardInterleaving {
  static constexpr std::uint32_t kGroupSize = RunLength * kShardCount;

  [[nodiscard]] static constexpr std::uint32_t get_record_index(std::uint32_t index) {
    return (index / kGroupSize * kGroupSize) + (index % kShardCount * RunLength) + (index % kGroupSize / kShardCount);
  }
  [[nodiscard]] static constexpr std::uint32_t count_records(std::uint32_t index_count) {
    return ((index_count / kGroupSize) + 1) * kGroupSize;
  }
};

}  // namespace furrow::exchange
