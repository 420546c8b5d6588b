#pragma once

#include "exchange/exchange.h"
#include "exchange/provable_tables.h"
#include "exchange/proven_state.h"
#include "protocol/state_proof.h"
#include "state/state_hasher.h"
#include "state/table.h"

namespace furrow::exchange {

using ProofParts = std::vector<StateProof>;

// An exchange that commits each block at once and proves its latest state.
class ProvingExchange {
 public:
  explicit ProvingExchange(ExchangeConfig config, std::uint64_t rules_version = kMaxRulesVersion)
      : config_{std::move(config)}, rules_version_{rules_version} {}

  // `oracle_requests` execute before the prices change, and `requests` after the liquidations.
  std::vector<Event> commit_block(UnixTimeMs time_ms, std::span<const RequestBody> requests,
                                  std::span<const RequestBody> oracle_requests = {});

  [[nodiscard]] const ExchangeConfig& get_config() const { return config_; }
  [[nodiscard]] Height get_height() const { return height_; }
  [[nodiscard]] const Hash& get_state_hash() const { return state_hash_; }
  [[nodiscard]] std::shared_ptr<const ExchangeReader> create_reader() const {
    return exchange_.create_reader(store_.create_view());
  }

  [[nodiscard]] ProofParts prove_pages(std::span<const state::PageIndex> pages) const;
  // `query` has a proof.
  [[nodiscard]] ProofParts prove_query(const StateQuery& query) const {
    return prove_pages(*create_reader()->list_proof_pages(query));
  }
  // Uses only what a client has: the configuration and the state hash.
  [[nodiscard]] Result<StateAnswer> verify_proof(const StateQuery& query, const ProofParts& parts) const;

 private:
  void execute_requests(std::span<const RequestBody> bodies, std::vector<Event>& events);

  ExchangeConfig config_;
  std::uint64_t rules_version_;
  state::Store store_;
  state::HashedTable<StateVersion> version_{store_, 1};
  Exchange exchange_{config_, store_, 1};
  state::StateHasher hasher_;
  Height height_;
  Hash state_hash_;
};

// Commits a few accounts with positions, trade keys and orders to an empty exchange that has two markets or more.
// Returns a query for each kind of statement about them.
[[nodiscard]] std::vector<StateQuery> commit_example_state(ProvingExchange& exchange);

}  // namespace furrow::exchange
