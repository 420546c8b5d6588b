#pragma once

#include <functional>

#include "common/task_runner.h"
#include "exchange_api/queries.h"
#include "protocol/block.h"
#include "state/store.h"
#include "state_records/state_records.h"

// The rules of earlier releases. They execute the blocks that those releases certified, and hand their state to the
// current rules as logical records. docs/upgrading.md describes the mechanism.
namespace furrow::migration {

// All mutable state is in the tables of one store, whose layers the caller opens, seals, discards and promotes. Only
// the methods that take a view may be called on another thread than the store's, or after the store is destroyed.
class LegacyRules {
 public:
  using ReceiptConsumer = std::function<void(const std::optional<RequestId>&, ByteView encoded_events)>;

  virtual ~LegacyRules() = default;

  // Requires an open layer. Removes from `invalid_signature_indexes` the requests that these rules cannot decode.
  virtual void execute_block(const FullBlock& full_block, std::vector<std::uint32_t>& invalid_signature_indexes,
                             const ReceiptConsumer& add_receipt) = 0;
  // For the next block; see exchange::Portfolios::replay_margin_errors(). Versions 1 and 2 have no such error.
  virtual void replay_margin_errors(const std::function<bool(std::uint32_t)>& /*accept_margin_error*/) {}
  // Describes the store's newest layer.
  [[nodiscard]] virtual ExportedState export_state() const = 0;

  [[nodiscard]] virtual std::shared_ptr<const exchange::ExchangeReader> create_reader(state::View view) const = 0;
  [[nodiscard]] virtual std::optional<Height> find_request_height(const state::View& view,
                                                                  const RequestId& request_id) const = 0;
};

// Returns the earliest rules version whose state has the layout of `version`.
[[nodiscard]] constexpr RulesVersion get_layout_version(RulesVersion version) { return version == 4 ? 3 : version; }

// Adds the tables of the rules of `version` to `store`, which has an open layer and holds a restored snapshot or
// nothing. An empty store takes `imported_state` of an earlier layout, unless that is null. `version` is at least
// chain.get_initial_rules_version() and below kLayoutRulesVersion. `hash_seed` is a local secret that does not
// affect results.
[[nodiscard]] std::shared_ptr<LegacyRules> make_legacy_rules(RulesVersion version, const Chain& chain,
                                                             state::Store& store, std::uint64_t hash_seed,
                                                             TaskRunner& runner,
                                                             const ExportedState* imported_state = nullptr);

}  // namespace furrow::migration
