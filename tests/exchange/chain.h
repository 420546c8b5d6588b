#pragma once

#include <deque>
#include <ostream>

#include "exchange/exchange.h"
#include "migration/import.h"
#include "state/state_hasher.h"

namespace furrow::exchange {

// The environment variable FURROW_TEST_RULES_VERSION, or kMaxRulesVersion.
[[nodiscard]] std::uint32_t get_default_rules_version();

struct TestBlock {
  Height height;
  UnixTimeMs time_ms = 0;
  std::vector<RequestBody> requests;         // They execute last, after the liquidations.
  std::vector<RequestBody> system_requests;  // Before the oracle prices change.
  std::vector<RequestBody> maker_requests;   // Between the oracle prices and the liquidations.
  bool is_request_log_congested = false;
  UnixTimeMs session_lifetime_ms = 2'000;
  std::optional<UpdateExchange> update;  // For the next block. An invalid one is ignored.
  std::uint32_t rules_version = get_default_rules_version();
  std::uint32_t detach_pool_count = BlockOptions{}.detach_pool_count;
};

[[nodiscard]] PublicKey make_key(std::uint64_t number);
inline constexpr Amount kDollar = 1'000'000;
inline const PublicKey kBridgeKey = make_key(1ULL << 40U);
inline const std::vector<PublicKey> kOracleKeys{make_key(1ULL << 41U), make_key(1ULL << 42U), make_key(1ULL << 43U)};

// An exchange with its store and state hasher.
class Chain {
 public:
  Chain(const ExchangeConfig& config, std::uint64_t hash_seed,
        const DerivedStateOptions& options = {.verifies_caches = true})
      : config_{config}, options_{options}, exchange_{config, store_, hash_seed, options} {}

  // Executes `block` in a new shadow layer. Omits MarketStreamAdvanced, which RandomProofTest checks.
  std::vector<Event> execute_block(const TestBlock& block);
  // Commits `records` as the first state.
  void import_records(const migration::StateRecords& records);
  void commit_block() { store_.promote_layer(); }
  void discard_block() { store_.discard_layer(); }

  [[nodiscard]] WorkCounts get_work_counts() const { return exchange_.get_work_counts(); }
  // Of the block executed last.
  [[nodiscard]] const Hash& get_state_hash() const { return state_hash_; }
  [[nodiscard]] std::shared_ptr<const ExchangeReader> create_reader() const {
    return exchange_.create_reader(store_.create_view());
  }
  // Returns a chain restored from a snapshot. The block executed last is committed.
  [[nodiscard]] std::unique_ptr<Chain> restore_snapshot(std::uint64_t hash_seed) const;

 private:
  void execute_requests(const std::vector<RequestBody>& bodies, std::vector<Event>& events);

  ExchangeConfig config_;
  DerivedStateOptions options_;
  state::Store store_;
  Exchange exchange_;
  state::StateHasher hasher_;
  Hash state_hash_;
};

[[nodiscard]] std::string format_event(const Event& event);

}  // namespace furrow::exchange
