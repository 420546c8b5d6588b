#pragma once

#include "exchange/arithmetic.h"
#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "state/table.h"
#include "state/view.h"

namespace furrow::exchange {

// A token bucket of bytes for each key that has no account and is not trusted alone: those of the oracles, and those of
// a bridge with a threshold. Each is stored as the time, in bytes, at which it is full again.
class SystemAllowances {
 public:
  explicit SystemAllowances(state::Store& store) : full_times_{store, kMaxOracleCount + kMaxBridgeKeyCount} {}

  // `request` is a system request with an action in both methods. This returns false if its signer cannot pay.
  [[nodiscard]] bool try_charge_request(const ExchangeConfig& config, const RequestBody& request, UnixTimeMs time_ms) {
    const std::optional<std::size_t> index = find_index(config, request.signer);
    if (!index) return true;
    const std::uint64_t used_bytes = compute_used_bytes(full_times_.get(*index), request, time_ms);
    if (used_bytes > kCapacityBytes) return false;
    full_times_.mutate(*index) = (kBytesPerMs * time_ms) + used_bytes;
    return true;
  }

  // Returns 0 if a gateway should admit `request` after `pending_cost` actions. Half of the bucket is left for what
  // the other gateways admit meanwhile, so that it is not skipped.
  [[nodiscard]] UnixTimeMs compute_wait_ms(const state::View& view, const ExchangeConfig& config,
                                           const RequestBody& request, UnixTimeMs time_ms,
                                           std::size_t pending_cost) const {
    const std::optional<std::size_t> index = find_index(config, request.signer);
    if (!index) return 0;
    const std::uint64_t used_bytes =
        compute_used_bytes(view.get(full_times_, *index), request, time_ms) + (kBytesPerCost * pending_cost);
    return divide_rounding_up(used_bytes - std::min(used_bytes, kCapacityBytes / 2), kBytesPerMs);
  }

 private:
  // About 75 reports of 400 markets a second, or 22 GB a day.
  static constexpr std::uint64_t kBytesPerMs = 256;
  static constexpr std::uint64_t kCapacityBytes = 8'000 * kBytesPerMs;
  // About the sizes of the encodings.
  static constexpr std::uint64_t kRequestBytes = 128;
  static constexpr std::uint64_t kBytesPerCost = 8;
  static constexpr std::uint64_t kDepositBytes = 48;

  [[nodiscard]] static std::optional<std::size_t> find_index(const ExchangeConfig& config, const PublicKey& key) {
    if (const auto oracle = std::ranges::find(config.oracle_keys, key); oracle != config.oracle_keys.end())
      return oracle - config.oracle_keys.begin();
    if (config.get_bridge_threshold() == 1) return std::nullopt;
    const std::span<const PublicKey> keys = config.get_bridge_keys();
    return kMaxOracleCount + (std::ranges::find(keys, key) - keys.begin());
  }
  [[nodiscard]] static std::uint64_t compute_used_bytes(std::uint64_t full_time, const RequestBody& request,
                                                        UnixTimeMs time_ms) {
    const std::uint64_t deposit_count = std::ranges::count_if(
        request.actions, [](const Action& action) { return !std::holds_alternative<UpdateOraclePrices>(action); });
    return full_time - std::min(full_time, kBytesPerMs * time_ms) + kRequestBytes +
           (kBytesPerCost * get_request_cost(request)) + (kDepositBytes * deposit_count);
  }

  state::HashedTable<std::uint64_t> full_times_;
};

}  // namespace furrow::exchange
