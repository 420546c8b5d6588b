#pragma once

#include <bitset>

#include "execution/block_order.h"
#include "execution/results_builder.h"
#include "migration/legacy_rules.h"

namespace furrow::execution {

// The state under the current rules: the exchange and the replay filter in one store.
class ChainState final : public StateMachine {
 public:
  // `store` has its first layer open. Call one of the next two methods before any other.
  ChainState(const Genesis& genesis, std::unique_ptr<HashedStore> store, std::uint64_t hash_seed);

  // For a store that holds a snapshot or nothing. The caller then commits the layer.
  void rebuild_indexes();
  // Fills an empty store and commits the layer.
  void import_state(const migration::ExportedState& state);

  void begin_block(const BlockContent& block) override;
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit) override;
  [[nodiscard]] BlockOutput end_block(const BlockInput& input) override;
  void discard_block() override;
  void promote_block() override;
  [[nodiscard]] SharedState create_view(const ExecutionHeader& header, state::SnapshotManifest manifest) const override;
  [[nodiscard]] std::size_t get_used_bytes() const override { return store_->store.get_used_bytes(); }

 private:
  // The open block's requests, in execution order.
  struct Schedule {
    std::vector<BlockRequest> requests;
    std::size_t next_index = 0;
    Phase phase = Phase::system;
  };

  void enter_phase(Phase phase);
  [[nodiscard]] std::size_t collect_run(const BlockInput& input);
  void decode_run(const BlockInput& input);
  void execute_run();
  void add_system_receipts();

  std::unique_ptr<HashedStore> store_;
  state::HashedTable<StateVersion> version_;
  ReplayFilter filter_;
  exchange::Exchange exchange_;
  BlockOrder order_;
  std::size_t max_request_event_count_;

  std::optional<Schedule> schedule_;
  std::size_t remaining_event_count_ = 0;
  ResultsBuilder results_;
  // A run is the requests of one call to the exchange. These buffers are reused, and stay in the processor's cache.
  std::vector<BlockRequest*> run_;
  std::bitset<1U << 16U> run_id_prefixes_;
  std::vector<exchange::RequestBody> body_pool_;
  std::vector<const exchange::RequestBody*> run_bodies_;
  std::vector<exchange::Event> events_;
  std::vector<std::uint32_t> event_end_offsets_;
};

}  // namespace furrow::execution
