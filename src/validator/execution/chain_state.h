#pragma once

#include "exchange/exchange.h"
#include "execution/jobs.h"
#include "execution/replay_filter.h"
#include "execution/results_builder.h"

namespace furrow::execution {

// A block and the outcome of its checks.
struct BlockInput {
  FullBlock full_block;
  std::vector<std::shared_ptr<const CheckedBatch>> checks;  // Of the first batches. It may grow between steps.
  std::vector<std::uint32_t> invalid_signature_indexes;     // See hash_invalid_signatures().
};

// The replicated state machine: the exchange and the replay filter in one store, with one shadow layer for each
// executed block above the committed one.
class ChainState {
 public:
  // The state is empty: either call initialize_state() at once, or restore every chunk of a snapshot first.
  ChainState(const Genesis& genesis, std::uint64_t hash_seed);

  [[nodiscard]] Result<void> restore_chunk(const state::ChunkDescriptor& descriptor, ByteView encoded_chunk);
  // Builds the indexes, commits the state and returns its hash.
  [[nodiscard]] Hash initialize_state();

  // A block is begin_block(), execute_step() until it returns true with all checks, and end_block(). Between these
  // calls only discard_block() and the methods on the committed state may be called.
  void begin_block(const BlockContent& block);
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit);
  [[nodiscard]] std::shared_ptr<HashingJob> end_block();

  // Drops the newest block, finished or not.
  void discard_block();
  // Commits the oldest finished block.
  void promote_block();

  // `header` and `manifest` describe the committed state.
  [[nodiscard]] SharedState create_view(const ExecutionHeader& header, state::SnapshotManifest manifest) const;
  [[nodiscard]] const state::Store& get_store() const { return store_; }
  [[nodiscard]] state::SnapshotManifest get_initial_manifest() const { return hasher_->get_manifest(); }

 private:
  // The next request of the open block.
  struct Cursor {
    std::size_t batch_index = 0;
    std::size_t request_index = 0;
    std::uint32_t first_entry_index = 0;  // Of the batch, counted over the block.
    std::size_t invalid_index = 0;        // Into BlockInput::invalid_signature_indexes.
  };

  struct RunRequest {
    const RequestId* id = nullptr;
    ByteView bytes;  // From the request to the end of its batch.
  };

  [[nodiscard]] std::size_t collect_run(const BlockInput& input);
  void decode_run();
  [[nodiscard]] bool has_invalid_signature(const BlockInput& input, const CheckedBatch::Request& request);
  void execute_run();
  void add_system_receipts();

  state::Store store_;
  ReplayFilter filter_;
  exchange::Exchange exchange_;
  std::shared_ptr<state::StateHasher> hasher_ = std::make_shared<state::StateHasher>();

  Cursor cursor_;
  ResultsBuilder results_;
  // A run is the requests of one call to the exchange. These buffers are reused, and stay in the processor's cache.
  std::vector<exchange::RequestBody> body_pool_;
  std::vector<const exchange::RequestBody*> run_bodies_;
  std::vector<RunRequest> run_;
  std::vector<exchange::Event> events_;
  std::vector<std::uint32_t> event_end_offsets_;
};

}  // namespace furrow::execution
