#include "inspect/replay.h"

#include <deque>

#include "crypto/ed25519.h"
#include "execution/execution.h"

namespace furrow::inspect {
namespace {

// Runs the execution components on the calling thread.
class OfflineExecution final : public Outbox {
 public:
  explicit OfflineExecution(const Chain& chain) : context_{chain, 0, signer_, *verifier_, *this, metrics_, 0} {
    executor_->start({});
    run_until_idle();
  }

  [[nodiscard]] Result<void> process_message(ExecutionInput message) {
    executor_->handle_message(std::move(message), {});
    run_until_idle();
    return status_;
  }

  [[nodiscard]] const SharedState& get_state() const { return state_; }

 private:
  void run_until_idle() {
    while (status_ && (executor_->advance({}) || !queue_.empty())) {
      if (queue_.empty()) continue;
      Envelope envelope = std::move(queue_.front());
      queue_.pop_front();
      std::visit(Overloaded{[&](ExecutionInput& input) { executor_->handle_message(std::move(input), {}); },
                            [&](BatchCheckerInput& input) { batch_checker_->handle_message(std::move(input), {}); },
                            [&](HasherInput& input) { hasher_->handle_message(std::move(input), {}); },
                            [&](GatewayInput& input) { keep_state(input); }, [](auto& /*input*/) {}},
                 envelope);
      batch_checker_->advance({});
      hasher_->advance({});
    }
  }

  void keep_state(const GatewayInput& input) {
    if (const auto* committed = std::get_if<StateCommitted>(&input)) state_ = committed->state;
  }

  void send_envelope(Envelope envelope) override { queue_.push_back(std::move(envelope)); }
  void send_to_peers(std::span<const PeerIndex> /*peers*/, PeerMessage /*message*/) override {}
  void stop_validator(StopReason /*reason*/, Error error) override { status_ = std::move(error); }

  crypto::Ed25519Signer signer_{crypto::PrivateKey{}};
  std::unique_ptr<crypto::Verifier> verifier_ = crypto::make_ed25519_verifier();
  MetricRegistry metrics_;
  ComponentContext context_;
  std::deque<Envelope> queue_;
  std::unique_ptr<Component<ExecutionInput>> executor_ = execution::make_executor(context_);
  std::unique_ptr<Component<BatchCheckerInput>> batch_checker_ = execution::make_batch_checker(context_);
  std::unique_ptr<Component<HasherInput>> hasher_ = execution::make_hasher(context_);
  SharedState state_;
  Result<void> status_;
};

Result<void> restore_snapshot(OfflineExecution& execution, const storage::SnapshotFileReader& snapshot) {
  const auto certificate = std::make_shared<const QuorumCertificate>(snapshot.get_header().certificate);
  const Height height = certificate->get_committed_height();
  FURROW_RETURN_IF_ERROR(execution.process_message(BeginSnapshotRestore{certificate, snapshot.get_header().manifest}));
  for (std::uint32_t index = 0; index < snapshot.get_header().chunk_count; ++index) {
    auto chunk = snapshot.read_chunk(index);
    if (!chunk) return chunk.error();
    FURROW_RETURN_IF_ERROR(execution.process_message(RestoreSnapshotChunk{height, index, std::move(*chunk)}));
  }
  if (execution.get_state()->get_header().height == height) return {};
  return make_error("the snapshot does not match the state hash of height {}", height);
}

}  // namespace

void for_each_commit(const storage::History& history, HeightRange heights, const CommitVisitor& visit) {
  while (heights.after < heights.last) {
    if (auto commit = history.read_blocks_after(heights.after)) {
      heights.after = commit->second.get_committed_height();
      visit(commit->first, commit->second);
      continue;
    }
    const auto ranges = history.get_view()->get_ranges(storage::EntryKind::commit);
    const auto next_range = std::ranges::upper_bound(ranges, heights.after, {}, &HeightRange::after);
    if (next_range == ranges.end()) return;
    heights.after = next_range->after;
  }
}

Result<SharedState> compute_state(const Chain& chain, const storage::RecoveredDirectory& directory, Height height) {
  OfflineExecution execution{chain};
  if (directory.snapshot && directory.snapshot->get_header().certificate.get_committed_height() <= height) {
    FURROW_RETURN_IF_ERROR(restore_snapshot(execution, *directory.snapshot));
  }
  for (Height executed_height = execution.get_state()->get_header().height; executed_height < height;) {
    auto commit = directory.history->read_blocks_after(executed_height);
    if (!commit) return commit.error();
    auto& [blocks, certificate] = *commit;
    executed_height = certificate.get_committed_height();
    std::erase_if(blocks, [&](const CommittedBlock& block) { return block.header.height > height; });
    if (blocks.empty()) break;
    // Execution takes the header from the certificate and does not check its signatures.
    const ExecutionHeader header = *(certificate.data.committed_header = blocks.back().header);
    FURROW_RETURN_IF_ERROR(execution.process_message(
        ApplyCommittedBlocks{std::move(blocks), std::make_shared<const QuorumCertificate>(std::move(certificate))}));
    if (execution.get_state()->get_header() != header) {
      return make_error("the block at height {} does not extend the blocks before it", header.height);
    }
  }
  return execution.get_state();
}

}  // namespace furrow::inspect
