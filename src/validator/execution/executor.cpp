#include "common/log.h"
#include "execution/execution.h"
#include "execution/shadow_chain.h"
#include "execution/snapshot_restorer.h"

namespace furrow::execution {
namespace {

class Executor final : public Component<ExecutionInput> {
 public:
  Executor(const ComponentContext& context, const Options& options)
      : context_{context}, checks_{context, options}, chain_{context, options, checks_} {}

  void start(Instant /*now*/) override {
    InitialState state = initialize_state(context_.chain, std::make_unique<HashedStore>(), context_.random_seed);
    const ExecutionHeader header{.block_id = context_.chain.get_id(), .state_hash = state.state_hash};
    chain_.reset_state(std::move(state), header, nullptr);
  }

  void handle_message(ExecutionInput input, Instant now) override {
    std::visit(Overloaded{
                   [&](PrepareBatch& message) { checks_.prepare_batch(message); },
                   [&](ExecuteBlock& message) { chain_.execute_block(std::move(message.full_block), now.monotonic); },
                   [&](DiscardShadowStates& message) { chain_.discard_above(message.above_block_id); },
                   [&](CommitBlock& message) { chain_.commit_block(message.certificate); },
                   [&](ApplyCommittedBlocks& message) { chain_.apply_blocks(std::move(message), now.monotonic); },
                   [&](BeginSnapshotRestore& message) { begin_restore(message); },
                   [&](RestoreSnapshotChunk& message) { restore_chunk(message); },
                   [&](std::shared_ptr<BatchCheckJob>& job) { checks_.finish_job(*job); },
                   [&](std::shared_ptr<HashingJob>& job) { chain_.finish_hashing(job, now.monotonic); },
               },
               input);
    if (restorer_ && restorer_->get_height() <= chain_.get_committed_height()) restorer_.reset();
    if (restorer_ && restorer_->is_complete()) finish_restore();
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    checks_.send_awaited_job();
    return chain_.execute_step() ? std::optional{now.monotonic} : std::nullopt;
  }

 private:
  void begin_restore(const BeginSnapshotRestore& message) {
    restorer_.reset();
    const ExecutionHeader& header = *message.certificate->data.committed_header;
    SnapshotManifestChecked answer{header.height};
    if (auto manifest = state::verify_manifest(message.manifest, header.state_hash)) {
      answer.chunk_count = static_cast<std::uint32_t>(manifest->chunks.size());
      restorer_.emplace(message.certificate, std::move(*manifest));
    } else {
      log_message(LogLevel::warning, "snapshot at height {}: {}", header.height, manifest.error().message);
    }
    context_.outbox.send<SyncInput>(answer);
  }

  void restore_chunk(const RestoreSnapshotChunk& message) {
    // A chunk of a snapshot that commits have overtaken is not read, and its sender is not at fault.
    bool is_valid = message.height <= chain_.get_committed_height();
    if (restorer_ && restorer_->get_height() == message.height) {
      const Result<void> restored = restorer_->restore_chunk(message.index, message.chunk);
      is_valid = restored.has_value();
      if (!is_valid)
        log_message(LogLevel::warning, "snapshot at height {}: {}", message.height, restored.error().message);
    }
    context_.outbox.send<SyncInput>(SnapshotChunkChecked{message.height, message.index, is_valid});
  }

  void finish_restore() {
    const auto certificate = restorer_->get_certificate();
    InitialState state = initialize_state(context_.chain, restorer_->take_store(), context_.random_seed);
    restorer_.reset();
    const ExecutionHeader& header = *certificate->data.committed_header;
    if (state.state_hash != header.state_hash) {
      return context_.outbox.stop_validator(
          StopReason::state_divergence, make_error("the restored state at height {} has state_hash={}; certified {}",
                                                   header.height, state.state_hash, header.state_hash));
    }
    chain_.reset_state(std::move(state), header, certificate);
  }

  ComponentContext context_;
  CheckScheduler checks_;
  ShadowChain chain_;
  std::optional<SnapshotRestorer> restorer_;
};

}  // namespace

std::unique_ptr<Component<ExecutionInput>> make_executor(const ComponentContext& context, const Options& options) {
  return std::make_unique<Executor>(context, options);
}

}  // namespace furrow::execution
