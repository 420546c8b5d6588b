#pragma once

#include "exchange/arithmetic.h"
#include "exchange/records.h"
#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "state/table.h"

namespace furrow::exchange {

// A token bucket of bytes for each key that has no account and is not trusted alone: those of the oracles, and those of
// a bridge with a threshold. Each is stored as the time, in bytes, at which it is full again.
class SystemAllowances {
 public:
  explicit SystemAllowances(state::Store& store) : full_times_{store, kMaxOracleCount + kMaxBridgeKeyCount} {}

  // Returns 0 if the signer of the system request `request` can pay for it and for `pending_cost` more actions.
  template <typename Source>
  [[nodiscard]] UnixTimeMs compute_wait_ms(const Source& source, const ExchangeConfig& config,
                                           const RequestBody& request, UnixTimeMs time_ms,
                                           std::size_t pending_cost = 0) const {
    const std::optional<std::size_t> index = find_index(config, request.signer);
    if (!index) return 0;
    const std::uint64_t used_bytes = compute_full_time(source.get(full_times_, *index), request, time_ms) -
                                     (kBytesPerMs * time_ms) + (kPriceBytes * pending_cost);
    return divide_rounding_up(used_bytes - std::min(used_bytes, kCapacityBytes), kBytesPerMs);
  }

  void charge_request(const ExchangeConfig& config, const RequestBody& request, UnixTimeMs time_ms) {
    if (const std::optional<std::size_t> index = find_index(config, request.signer))
      full_times_.mutate(*index) = compute_full_time(full_times_.get(*index), request, time_ms);
  }

 private:
  // About 75 reports of 400 markets a second, or 22 GB a day.
  static constexpr std::uint64_t kBytesPerMs = 256;
  static constexpr std::uint64_t kCapacityBytes = 8'000 * kBytesPerMs;
  // Upper bounds of the encodings.
  static constexpr std::uint64_t kRequestBytes = 160;
  static constexpr std::uint64_t kActionBytes = 56;
  static constexpr std::uint64_t kPriceBytes = 8;

  [[nodiscard]] static std::optional<std::size_t> find_index(const ExchangeConfig& config, const PublicKey& key) {
    if (const auto oracle = std::ranges::find(config.oracle_keys, key); oracle != config.oracle_keys.end())
      return oracle - config.oracle_keys.begin();
    if (config.get_bridge_threshold() == 1) return std::nullopt;
    const std::span<const PublicKey> keys = config.get_bridge_keys();
    return kMaxOracleCount + (std::ranges::find(keys, key) - keys.begin());
  }
  [[nodiscard]] static std::uint64_t compute_full_time(std::uint64_t old_full_time, const RequestBody& request,
                                                       UnixTimeMs time_ms) {
    const std::size_t price_count = get_request_cost(request) - request.actions.size();
    return std::max(old_full_time, kBytesPerMs * time_ms) + kRequestBytes + (kActionBytes * request.actions.size()) +
           (kPriceBytes * price_count);
  }

  state::HashedTable<std::uint64_t> full_times_;
};

}  // namespace furrow::exchange
