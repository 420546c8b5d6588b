#include "migration/legacy_rules.h"

#include "common/assert.h"
#include "migration/legacy_reader.h"
#include "migration/released_genesis.h"
#include "protocol/request.h"
#include "v2/queries.h"
#include "v2/v1_exchange.h"
#include "v2/v2_exchange.h"
#include "v4/chain_state.h"
#include "v4/import.h"
#include "v4/state.h"

namespace furrow::migration {
namespace {

// A request is malformed if one of its actions is not among the first `action_count` alternatives.
std::optional<frozen::exchange::RequestBody> decode_request(ByteView encoded, std::size_t action_count) {
  constexpr std::size_t kMaxLegacyRequestBytes = 16 * kKibibyte;
  if (encoded.size() > kMaxLegacyRequestBytes) return std::nullopt;
  Reader reader{encoded};
  frozen::exchange::RequestBody body;
  read_value(reader, body);
  if (reader.has_failed() || reader.get_remaining_size() != Signature::size() || body.actions.empty() ||
      body.actions.size() > frozen::exchange::kMaxActionsPerRequest ||
      std::ranges::max_element(body.actions, {}, &frozen::exchange::Action::index)->index() >= action_count)
    return std::nullopt;
  return body;
}

// What all versions do in the same way.
class FrozenRules : public LegacyRules {
 public:
  void execute_block(const FullBlock& full_block, std::vector<std::uint32_t>& invalid_signature_indexes,
                     const ReceiptConsumer& add_receipt) final {
    Writer writer;
    execute_decoded_block(
        decode_block(full_block, invalid_signature_indexes),
        [&](const std::optional<RequestId>& request_id, std::span<const frozen::exchange::Event> events) {
          writer.clear();
          for (const frozen::exchange::Event& event : events) write_value(writer, event);
          add_receipt(request_id, writer.get_view());
        });
  }

  [[nodiscard]] std::shared_ptr<const exchange::ExchangeReader> create_reader(state::View view) const final {
    return adapt_reader(config_, create_frozen_reader(std::move(view)));
  }

 protected:
  FrozenRules(const Chain& chain, std::size_t action_count)
      : chain_id_{chain.get_id()},
        config_{std::make_shared<exchange::ExchangeConfig>(chain.get_genesis().exchange)},
        action_count_{action_count} {}

 private:
  virtual void execute_decoded_block(const frozen::rules::DecodedBlock& block,
                                     const frozen::rules::ReceiptConsumer& add_receipt) = 0;
  [[nodiscard]] virtual std::shared_ptr<const frozen::exchange::ExchangeReader> create_frozen_reader(
      state::View view) const = 0;

  frozen::rules::DecodedBlock decode_block(const FullBlock& full_block,
                                           std::vector<std::uint32_t>& invalid_signature_indexes) const {
    frozen::rules::DecodedBlock block{full_block.block->height, full_block.block->time_ms};
    const std::vector<std::uint32_t> reported_indexes = std::exchange(invalid_signature_indexes, {});
    std::uint32_t entry_count = 0;
    const auto decode_entry = [&](ByteView encoded) {
      const std::uint32_t entry_index = entry_count++;
      std::optional<frozen::exchange::RequestBody> body = decode_request(encoded, action_count_);
      if (!body) return;
      if (std::ranges::binary_search(reported_indexes, entry_index))
        return invalid_signature_indexes.push_back(entry_index);
      const RequestId id = make_request_id(compute_request_digest(chain_id_, encoded), body->expiry_ms);
      block.requests.push_back({id, *std::move(body)});
    };
    for (const Batch& batch : full_block.batches) for_each_request(*batch, decode_entry);
    block.invalid_signature_count = invalid_signature_indexes.size();
    block.rules_version = full_block.block->rules_version;
    return block;
  }

  Hash chain_id_;
  std::shared_ptr<const exchange::ExchangeConfig> config_;
  std::size_t action_count_;
};

// Versions 1 and 2.
template <typename State, typename BlockExecution>
class LedgerRules final : public FrozenRules {
 public:
  LedgerRules(const Chain& chain, const auto& genesis, state::Store& store, std::uint64_t hash_seed,
              const ExportedState* imported_state)
      : FrozenRules{chain, BlockExecution::kActionCount},
        state_{std::make_shared<State>(genesis, get_version3_genesis(chain).exchange, store,
                                       frozen::exchange::SeededHasher{hash_seed})} {
    if (imported_state == nullptr) {
      state_->request_log.rebuild_index();
      state_->rebuild_indexes();
      state_->update_lot_values();
    } else if constexpr (!std::same_as<State, v1::State>) {
      for (const ExecutedRequest& request : imported_state->executed_requests) state_->request_log.add_request(request);
      state_->import_records(imported_state->exchange);
    }
  }

  [[nodiscard]] ExportedState export_state() const override {
    return {frozen::rules::export_records(*state_), state_->request_log.list_requests()};
  }
  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view,
                                                          const RequestId& request_id) const override {
    return state_->request_log.find_request_height(view, request_id);
  }

 private:
  void execute_decoded_block(const frozen::rules::DecodedBlock& block,
                             const frozen::rules::ReceiptConsumer& add_receipt) override {
    state_->request_log.drop_expired_buckets(block.time_ms);
    BlockExecution{*state_, add_receipt}.execute_block(block);
  }
  [[nodiscard]] std::shared_ptr<const frozen::exchange::ExchangeReader> create_frozen_reader(
      state::View view) const override {
    return std::make_shared<frozen::rules::LegacyReader<State>>(state_, std::move(view));
  }

  std::shared_ptr<State> state_;
};

// Versions 3 and 4.
class Version4Rules final : public FrozenRules {
 public:
  Version4Rules(const Chain& chain, state::Store& store, std::uint64_t hash_seed, const ExportedState* imported_state,
                TaskRunner& runner)
      : FrozenRules{chain, std::variant_size_v<frozen::exchange::Action>},
        state_{std::make_unique<frozen::rules::v4::ChainState>(get_version3_genesis(chain), store, hash_seed)} {
    if (imported_state == nullptr) {
      std::vector<std::function<void()>> tasks = state_->exchange.list_rebuild_tasks();
      tasks.emplace_back([this] { state_->request_log.rebuild_index(); });
      runner.run_tasks(tasks.size(), [&](std::size_t index) { tasks[index](); });
      return;
    }
    for (const ExecutedRequest& request : imported_state->executed_requests) state_->request_log.add_request(request);
    frozen::rules::import_records(state_->exchange, imported_state->exchange, runner);
  }

  void replay_margin_errors(const std::function<bool(std::uint32_t)>& accept_margin_error) override {
    state_->exchange.get_state().portfolios.replay_margin_errors(accept_margin_error);
  }
  [[nodiscard]] ExportedState export_state() const override {
    return {state_->export_records(), state_->request_log.list_requests()};
  }
  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view,
                                                          const RequestId& request_id) const override {
    return state_->request_log.find_request_height(view, request_id);
  }

 private:
  void execute_decoded_block(const frozen::rules::DecodedBlock& block,
                             const frozen::rules::ReceiptConsumer& add_receipt) override {
    state_->execute_block(block, add_receipt);
  }
  [[nodiscard]] std::shared_ptr<const frozen::exchange::ExchangeReader> create_frozen_reader(
      state::View view) const override {
    return state_->exchange.create_reader(std::move(view));
  }

  std::unique_ptr<frozen::rules::v4::ChainState> state_;
};

}  // namespace

std::shared_ptr<LegacyRules> make_legacy_rules(RulesVersion version, const Chain& chain, state::Store& store,
                                               std::uint64_t hash_seed, TaskRunner& runner,
                                               const ExportedState* imported_state) {
  FURROW_ASSERT(version >= chain.get_initial_rules_version() && version < kLayoutRulesVersion,
                "version={} initial_rules_version={}", version, chain.get_initial_rules_version());
  if (version == v1::kVersion)
    return std::make_shared<LedgerRules<v1::State, v1::BlockExecution>>(chain, get_version1_genesis(chain), store,
                                                                        hash_seed, nullptr);
  if (version == v2::kVersion)
    return std::make_shared<LedgerRules<v2::State, v2::BlockExecution>>(chain, get_version2_genesis(chain), store,
                                                                        hash_seed, imported_state);
  return std::make_shared<Version4Rules>(chain, store, hash_seed, imported_state, runner);
}

}  // namespace furrow::migration
