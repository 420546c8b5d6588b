#include "migration/legacy_rules.h"

#include "common/assert.h"
#include "migration/queries.h"
#include "migration/v1_exchange.h"
#include "migration/v2_exchange.h"

namespace furrow::migration {
namespace {

// A request is malformed if one of its actions is not among the first `action_count` alternatives.
DecodedBlock decode_block(const Hash& chain_id, const FullBlock& full_block, std::size_t action_count,
                          std::vector<std::uint32_t>& invalid_signature_indexes) {
  DecodedBlock block{full_block.block->height, full_block.block->time_ms};
  const std::vector<std::uint32_t> reported_indexes = std::exchange(invalid_signature_indexes, {});
  std::uint32_t entry_count = 0;
  const auto decode_entry = [&](ByteView encoded) {
    const std::uint32_t entry_index = entry_count++;
    SignedRequest request;
    if (check_request_form(encoded, request)) return;
    if (std::ranges::max_element(request.body.actions, {}, &Action::index)->index() >= action_count) return;
    if (std::ranges::binary_search(reported_indexes, entry_index))
      return invalid_signature_indexes.push_back(entry_index);
    const RequestId id = make_request_id(compute_request_digest(chain_id, encoded), request.body.expiry_ms);
    block.requests.push_back({id, std::move(request.body)});
  };
  for (const Batch& batch : full_block.batches) for_each_request(*batch, decode_entry);
  block.invalid_signature_count = invalid_signature_indexes.size();
  return block;
}

template <typename State, typename BlockExecution>
class Rules final : public LegacyRules {
 public:
  Rules(const Chain& chain, state::Store& store, std::uint64_t hash_seed, const ExportedState* imported_state)
      : chain_id_{chain.get_id()}, state_{std::make_shared<State>(chain, store, SeededHasher{hash_seed})} {
    if (imported_state == nullptr) {
      state_->request_log.rebuild_index();
      state_->rebuild_indexes();
      state_->update_lot_values();
    } else if constexpr (!std::same_as<State, v1::State>) {
      for (const ExecutedRequest& request : imported_state->executed_requests) state_->request_log.add_request(request);
      state_->import_records(imported_state->exchange);
    }
  }

  void execute_block(const FullBlock& full_block, std::vector<std::uint32_t>& invalid_signature_indexes,
                     const ReceiptConsumer& add_receipt) override {
    state_->request_log.drop_expired_buckets(full_block.block->time_ms);
    BlockExecution{*state_, add_receipt}.execute_block(
        decode_block(chain_id_, full_block, BlockExecution::kActionCount, invalid_signature_indexes));
  }

  [[nodiscard]] ExportedState export_state() const override {
    return {export_records(*state_), state_->request_log.list_requests()};
  }

  [[nodiscard]] std::shared_ptr<const ExchangeReader> create_reader(state::View view) const override {
    return std::make_shared<LegacyReader<State>>(state_, std::move(view));
  }

  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view,
                                                          const RequestId& request_id) const override {
    return state_->request_log.find_request_height(view, request_id);
  }

 private:
  Hash chain_id_;
  std::shared_ptr<State> state_;
};

}  // namespace

std::shared_ptr<LegacyRules> make_legacy_rules(RulesVersion version, const Chain& chain, state::Store& store,
                                               std::uint64_t hash_seed, const ExportedState* imported_state) {
  FURROW_ASSERT(version >= chain.get_initial_rules_version() && version < kStateLayoutRulesVersion,
                "version={} initial_rules_version={}", version, chain.get_initial_rules_version());
  if (version == v1::kVersion)
    return std::make_shared<Rules<v1::State, v1::BlockExecution>>(chain, store, hash_seed, nullptr);
  return std::make_shared<Rules<v2::State, v2::BlockExecution>>(chain, store, hash_seed, imported_state);
}

}  // namespace furrow::migration
