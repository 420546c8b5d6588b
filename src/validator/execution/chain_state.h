#pragma once

#include "execution/block_executor.h"
#include "migration/legacy_rules.h"

namespace furrow::execution {

// The state from kLayoutRulesVersion on: the exchange and the replay filter in one store.
class ChainState final : public StateMachine {
 public:
  // `store` has its first layer open. Call one of the next two methods before any other.
  ChainState(const Genesis& genesis, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed,
             const Options& options);

  // For a store that holds a snapshot or nothing. The caller then commits the layer.
  void rebuild_indexes();
  // Fills an empty store and commits the layer.
  void import_state(const migration::ExportedState& state);

  void begin_block(const BlockContent& block) override;
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit) override;
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override;
  void discard_block() override;
  void promote_block() override;
  [[nodiscard]] SharedState create_view(const ExecutionHeader& header, state::StateTree tree) const override;
  [[nodiscard]] std::size_t get_used_bytes() const override { return store_->store.get_used_bytes(); }

 private:
  std::shared_ptr<TaskRunner> runner_;
  std::unique_ptr<HashedStore> store_;
  state::HashedTable<StateVersion> version_;
  ReplayFilter filter_;
  exchange::Exchange exchange_;
  BlockExecutor executor_;
};

}  // namespace furrow::execution
