#include "execution/upgrading_state.h"

#include "common/assert.h"
#include "common/log.h"
#include "execution/chain_state.h"
#include "execution/committed_view.h"

namespace furrow::execution {
namespace {

// The state under the rules of an earlier release. A block is one step, however large.
class LegacyState final : public StateMachine {
 public:
  LegacyState(const Chain& chain, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed)
      : store_{std::move(store)},
        rules_{migration::make_legacy_rules(store_->read_rules_version(chain), chain, store_->store, hash_seed)} {
    rules_->rebuild_indexes();
  }

  void begin_block(const BlockContent& /*block*/) override { store_->store.open_layer(); }
  [[nodiscard]] bool execute_step(const BlockInput& /*input*/, std::size_t /*action_limit*/) override { return true; }
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override {
    ResultsBuilder results;
    std::vector<std::uint32_t> invalid_signature_indexes = input.invalid_signature_indexes;
    rules_->execute_block(input.full_block, invalid_signature_indexes,
                          std::bind_front(&ResultsBuilder::add_receipt, &results));
    return {store_->seal_block_layer(results.take_pages()), std::move(invalid_signature_indexes)};
  }

  void discard_block() override { store_->store.discard_layer(); }
  void promote_block() override { store_->store.promote_layer(); }

  [[nodiscard]] SharedState create_view(const ExecutionHeader& header,
                                        state::SnapshotManifest manifest) const override {
    const state::View view = store_->store.create_view();
    return make_committed_state(header, std::move(manifest), view, rules_->create_reader(view),
                                std::bind_front(&migration::LegacyRules::find_request_height, rules_));
  }
  [[nodiscard]] std::size_t get_used_bytes() const override { return store_->store.get_used_bytes(); }

  [[nodiscard]] migration::ExportedState export_state() const { return rules_->export_state(); }

 private:
  std::unique_ptr<HashedStore> store_;
  std::shared_ptr<migration::LegacyRules> rules_;
};

// The uncommitted blocks are some legacy ones followed by some current ones. The conversion builds a second store from
// the newest legacy layer and leaves the first unchanged, so a fork can return to any legacy block. The first store is
// released when a current block commits.
class UpgradingState final : public StateMachine {
 public:
  UpgradingState(const Chain& chain, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed, Options options)
      : genesis_{chain.get_genesis()},
        hash_seed_{hash_seed},
        options_{std::move(options)},
        legacy_{std::make_unique<LegacyState>(chain, std::move(store), hash_seed)} {}

  // No quorum certifies a legacy block above a current one, so the result of such a block is never used.
  void begin_block(const BlockContent& block) override {
    if (legacy_ && current_block_count_ == 0 && block.rules_version != kRulesVersion) {
      current_.reset();
      ++legacy_block_count_;
    } else {
      if (!current_) convert_state();
      ++current_block_count_;
    }
    get_newest_state().begin_block(block);
  }
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit) override {
    return get_newest_state().execute_step(input, action_limit);
  }
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override { return get_newest_state().end_block(input); }

  // The converted state outlives the current blocks, so that a view change does not repeat the conversion.
  void discard_block() override {
    get_newest_state().discard_block();
    if (current_block_count_ > 0) {
      --current_block_count_;
    } else {
      --legacy_block_count_;
      current_.reset();
    }
  }

  void promote_block() override {
    if (legacy_block_count_ > 0) {
      --legacy_block_count_;
      return legacy_->promote_block();
    }
    --current_block_count_;
    current_->promote_block();
    legacy_.reset();
  }

  [[nodiscard]] SharedState create_view(const ExecutionHeader& header,
                                        state::SnapshotManifest manifest) const override {
    return legacy_ ? legacy_->create_view(header, std::move(manifest))
                   : current_->create_view(header, std::move(manifest));
  }
  [[nodiscard]] std::size_t get_used_bytes() const override {
    return (legacy_ ? legacy_->get_used_bytes() : 0) + (current_ ? current_->get_used_bytes() : 0);
  }

 private:
  [[nodiscard]] StateMachine& get_newest_state() {
    FURROW_ASSERT(legacy_block_count_ + current_block_count_ > 0, "no block is uncommitted");
    if (current_block_count_ > 0) return *current_;
    return *legacy_;
  }

  void convert_state() {
    const migration::ExportedState exported = legacy_->export_state();
    current_ = std::make_unique<ChainState>(genesis_, std::make_unique<HashedStore>(), hash_seed_, options_);
    current_->import_state(exported);
    log_message(LogLevel::info, "converted the state at height {} to rules version {}: {} accounts, {} resting orders",
                exported.exchange.height, kRulesVersion, exported.exchange.accounts.size(),
                exported.exchange.orders.size());
  }

  const Genesis& genesis_;
  std::uint64_t hash_seed_;
  Options options_;
  std::unique_ptr<LegacyState> legacy_;  // Present while the committed block is a legacy one.
  std::unique_ptr<ChainState> current_;
  std::size_t legacy_block_count_ = 0;
  std::size_t current_block_count_ = 0;
};

}  // namespace

std::unique_ptr<StateMachine> make_upgrading_state(const Chain& chain, std::unique_ptr<HashedStore> store,
                                                   std::uint64_t hash_seed, const Options& options) {
  return std::make_unique<UpgradingState>(chain, std::move(store), hash_seed, options);
}

}  // namespace furrow::execution
