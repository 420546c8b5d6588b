#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exchange/state_records.h"
#include "exchange_api/actions.h"
#include "exchange_api/config.h"
#include "exchange_api/events.h"
#include "exchange_api/queries.h"
#include "state/store.h"

namespace furrow::exchange {

struct State;

// The rules of docs/exchange.md. All mutable state is in the store's tables, so discarding a layer is a complete
// rollback. Results depend only on `config` and on the blocks executed. No request can make a method fail.
//
// Use it on the store's thread. A block is begin_block(), any number of execute_requests() and end_block(), all within
// one open layer; each appends to `events`.
class Exchange {
 public:
  // Adds tables to `store` and writes nothing. `config` has passed validate_config(). `hash_seed` is a local secret
  // that protects the lookup indexes against hash flooding.
  Exchange(const ExchangeConfig& config, state::Store& store, std::uint64_t hash_seed);

  // `height` and `time_ms` increase along a chain.
  void begin_block(Height height, UnixTimeMs time_ms, std::vector<Event>& events);
  // Executes `requests` in order, and appends events.size() to `event_end_offsets` after each one. The caller has
  // checked signatures, expiry and duplicates. Memory is prefetched across requests, so pass 128 or more actions at a
  // time. A request is dropped, with no event and no effect, if its signer may not act or if `events` already has
  // `max_event_count` elements.
  void execute_requests(std::span<const RequestBody* const> requests, std::vector<Event>& events,
                        std::vector<std::uint32_t>& event_end_offsets, std::size_t max_event_count = SIZE_MAX);
  // Sets the mark prices from the oracle reports so far.
  void apply_oracle_prices(std::vector<Event>& events);
  // Liquidates at the current mark prices. end_block() does so too.
  void apply_liquidations(std::vector<Event>& events);
  void end_block(std::vector<Event>& events);

  // Questions about the newest layer, which decide the order of a block's requests.
  [[nodiscard]] bool is_trade_key(const PublicKey& owner, const PublicKey& signer) const;
  // Returns whether a ReplaceOrder of `request` names an open order that is not post-only.
  [[nodiscard]] bool replaces_taking_order(const RequestBody& request) const;

  // Fills an empty store, indexes included. Requires an open layer.
  void import_records(const StateRecords& records);
  // Fills the derived tables of a store that holds only a restored snapshot. Requires an open layer.
  void rebuild_indexes();

  // `view` is a view of this exchange's store. Any thread may call this, and the reader may outlive the exchange.
  [[nodiscard]] std::shared_ptr<const ExchangeReader> create_reader(state::View view) const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace furrow::exchange
