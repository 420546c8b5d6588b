#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "exchange/window_data.h"

namespace furrow::exchange {

// Decodes the requests with these indexes in the window. Several threads call it at once.
using RequestDecoder = std::function<void(std::span<const std::uint32_t> indexes, std::span<RequestBody> bodies)>;

struct SeededKeyHash {
  using is_avalanching = void;

  std::size_t operator()(ClientOrderKey key) const { return hasher.hash_pair(key.account.value, key.id.value); }
  std::size_t operator()(AccountId id) const { return hasher.hash_pair(id.value, 0); }

  SeededHasher hasher;
};

// The first stage of a ShardedWindow, for one account shard. It proves that no check of an account can skip or reject
// its actions, whatever matching does, and routes them to the market shards. It changes only cached valuations.
class alignas(state::kCacheLineSize) ShardPlanner {
 public:
  ShardPlanner(State& state, WindowData& window, ShardIndex shard, const SeededHasher& hasher);

  void plan_requests(const BlockContext& block, const RequestDecoder& decode_requests);

 private:
  // Upper bounds of what an account's requests in the window use.
  struct AccountUsage {
    Int128 order_margin = 0;
    std::uint32_t allowance_cost = 0;
    std::uint32_t order_count = 0;
    std::uint32_t cancel_count = 0;
    std::uint32_t proven_allowance = 0;
    Int128 proven_surplus = -1;
  };

  void look_up_ids(std::span<const std::uint32_t> request_indexes);
  [[nodiscard]] TruncationReason plan_request(const BlockContext& block, std::uint32_t request_index,
                                              const RequestBody& body, const Lookup* lookups);
  // These two return false if the outcome depends on whether an earlier command of the window fills an order.
  [[nodiscard]] bool plan_placement(const BlockContext& block, CommandIndex index, const PlaceOrder& action,
                                    const Lookup& lookup, AccountUsage& usage);
  [[nodiscard]] bool plan_cancel(CommandIndex index, const Lookup& lookup, UnixTimeMs expiry_ms);
  [[nodiscard]] TruncationReason check_usage(const BlockContext& block, AccountId id, AccountUsage& usage);
  [[nodiscard]] std::uint32_t compute_min_allowance(const Account& account, Int128 equity, UnixTimeMs time_ms) const;

  State& state_;
  WindowData& window_;
  ShardIndex shard_;
  AccountShardPlan& plan_;
  std::vector<RequestBody> bodies_;
  std::vector<Lookup> lookups_;  // By action of bodies_.
  boost::unordered_flat_map<AccountId, AccountUsage, SeededKeyHash> usages_;
  boost::unordered_flat_map<ClientOrderKey, CommandIndex, SeededKeyHash> last_commands_;
};

}  // namespace furrow::exchange
