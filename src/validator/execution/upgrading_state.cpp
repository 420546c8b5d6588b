#include "execution/upgrading_state.h"

#include <deque>

#include "common/assert.h"
#include "common/log.h"
#include "execution/chain_state.h"
#include "execution/committed_view.h"

namespace furrow::execution {
namespace {

// The state under the rules of an earlier release. A block is one step, however large.
class LegacyState final : public StateMachine {
 public:
  LegacyState(std::unique_ptr<HashedStore> store, std::shared_ptr<migration::LegacyRules> rules)
      : store_{std::move(store)}, rules_{std::move(rules)} {}

  void begin_block(const BlockContent& /*block*/) override { store_->store.open_layer(); }
  [[nodiscard]] bool execute_step(const BlockInput& /*input*/, std::size_t /*action_limit*/) override { return true; }
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override {
    ResultsBuilder results;
    std::vector<std::uint32_t> invalid_signature_indexes = input.invalid_signature_indexes;
    rules_->replay_margin_errors(input.accept_margin_error);
    rules_->execute_block(input.full_block, invalid_signature_indexes,
                          std::bind_front(&ResultsBuilder::add_encoded_receipt, &results));
    return {store_->seal_block_layer(results.take_pages()), std::move(invalid_signature_indexes)};
  }

  void discard_block() override { store_->store.discard_layer(); }
  void promote_block() override { store_->store.promote_layer(); }

  [[nodiscard]] SharedState create_view(const ExecutionHeader& header, state::StateTree tree) const override {
    const state::View view = store_->store.create_view();
    return make_committed_state(header, std::move(tree), view, rules_->create_reader(view),
                                std::bind_front(&migration::LegacyRules::find_request_height, rules_));
  }
  [[nodiscard]] std::size_t get_used_bytes() const override { return store_->store.get_used_bytes(); }

 private:
  std::unique_ptr<HashedStore> store_;
  std::shared_ptr<migration::LegacyRules> rules_;
};

// Holds one store for each state layout from the committed block's to the newest block's. A conversion builds a new
// store from the newest layer and leaves the old store unchanged, so a fork can return to any block. The old store is
// released when a later version's block commits.
class UpgradingState final : public StateMachine {
 public:
  UpgradingState(const Chain& chain, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed, Options options)
      : chain_{chain}, hash_seed_{hash_seed}, options_{std::move(options)} {
    const RulesVersion version = store->read_rules_version(chain);
    add_legacy_stage(version, std::move(store), nullptr);
  }

  // No quorum certifies a block of an earlier version than its parent's, so the result of such a block is never used.
  void begin_block(const BlockContent& block) override {
    const RulesVersion layout_version =
        migration::get_layout_version(std::min(block.rules_version, kLayoutRulesVersion));
    if (has_unused_conversion() && stages_.back().version != layout_version) stages_.pop_back();
    if (stages_.back().version < layout_version) convert_state(block.rules_version);
    ++stages_.back().block_count;
    stages_.back().machine->begin_block(block);
  }
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit) override {
    return stages_.back().machine->execute_step(input, action_limit);
  }
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override {
    return stages_.back().machine->end_block(input);
  }

  void discard_block() override {
    if (has_unused_conversion()) stages_.pop_back();
    remove_block(stages_.back()).discard_block();
  }
  void promote_block() override {
    if (stages_.front().block_count == 0 && stages_.size() > 1) stages_.pop_front();
    remove_block(stages_.front()).promote_block();
  }

  [[nodiscard]] SharedState create_view(const ExecutionHeader& header, state::StateTree tree) const override {
    return stages_.front().machine->create_view(header, std::move(tree));
  }
  [[nodiscard]] std::size_t get_used_bytes() const override {
    std::size_t total = 0;
    for (const Stage& stage : stages_) total += stage.machine->get_used_bytes();
    return total;
  }

 private:
  struct Stage {
    RulesVersion version;
    std::unique_ptr<StateMachine> machine;
    std::shared_ptr<const migration::LegacyRules> rules;  // Null for kLayoutRulesVersion.
    std::size_t block_count = 0;                          // Of uncommitted blocks.
  };

  // A converted state outlives its discarded blocks, so that a view change does not repeat the conversion.
  [[nodiscard]] bool has_unused_conversion() const { return stages_.size() > 1 && stages_.back().block_count == 0; }

  [[nodiscard]] static StateMachine& remove_block(Stage& stage) {
    FURROW_ASSERT(stage.block_count > 0, "no block of rules_version={} is uncommitted", stage.version);
    --stage.block_count;
    return *stage.machine;
  }

  void add_legacy_stage(RulesVersion version, std::unique_ptr<HashedStore> store,
                        const migration::ExportedState* imported_state) {
    const auto rules = migration::make_legacy_rules(version, chain_, store->store, hash_seed_, *options_.restore_runner,
                                                    imported_state);
    if (imported_state != nullptr) store->commit_first_layer(*options_.restore_runner);
    stages_.push_back(
        {migration::get_layout_version(version), std::make_unique<LegacyState>(std::move(store), rules), rules});
  }

  void convert_state(RulesVersion version) {
    const migration::ExportedState exported = stages_.back().rules->export_state();
    auto store = std::make_unique<HashedStore>();
    if (version >= kLayoutRulesVersion) {
      auto machine = std::make_unique<ChainState>(chain_.get_genesis(), std::move(store), hash_seed_, options_);
      machine->import_state(exported);
      stages_.push_back({kLayoutRulesVersion, std::move(machine)});
    } else {
      add_legacy_stage(version, std::move(store), &exported);
    }
    log_message(LogLevel::info, "converted the state at height {} to rules version {}: {} accounts, {} resting orders",
                exported.exchange.height, version, exported.exchange.accounts.size(), exported.exchange.orders.size());
  }

  const Chain& chain_;
  std::uint64_t hash_seed_;
  Options options_;
  std::deque<Stage> stages_;  // By ascending version. The first holds the committed state.
};

}  // namespace

std::unique_ptr<StateMachine> make_upgrading_state(const Chain& chain, std::unique_ptr<HashedStore> store,
                                                   std::uint64_t hash_seed, const Options& options) {
  return std::make_unique<UpgradingState>(chain, std::move(store), hash_seed, options);
}

}  // namespace furrow::execution
