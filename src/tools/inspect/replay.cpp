#include "inspect/replay.h"

#include "execution/offline_execution.h"

namespace furrow::inspect {
namespace {

using execution::OfflineExecution;

Result<void> process_message(OfflineExecution& execution, ExecutionInput message) {
  execution.queue_message(std::move(message));
  while (execution.run_step()) std::ignore = execution.take_commits();
  return execution.get_status();
}

Result<void> apply_blocks(OfflineExecution& execution, const storage::History& history, ApplyCommittedBlocks blocks) {
  execution.queue_message(std::move(blocks));
  while (execution.run_step()) {
    std::ignore = execution.take_commits();
    if (const auto request = execution.take_results_request()) {
      const auto results = history.read_block_results(request->header);
      execution.queue_message(CertifiedResultsFound{request->header.height, results ? *results : nullptr});
    }
  }
  return execution.get_status();
}

Result<void> restore_snapshot(OfflineExecution& execution, const storage::SnapshotFileReader& snapshot) {
  const auto certificate = std::make_shared<const QuorumCertificate>(snapshot.get_header().certificate);
  const Height height = certificate->get_committed_height();
  FURROW_RETURN_IF_ERROR(process_message(execution, BeginSnapshotRestore{certificate, snapshot.get_header().manifest}));
  for (std::uint32_t index = 0; index < snapshot.get_header().chunk_count; ++index) {
    auto chunk = snapshot.read_chunk(index);
    if (!chunk) return chunk.error();
    FURROW_RETURN_IF_ERROR(process_message(execution, RestoreSnapshotChunk{height, index, std::move(*chunk)}));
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
  const std::unique_ptr<crypto::Verifier> verifier = crypto::make_ed25519_verifier();
  OfflineExecution execution{chain, *verifier, 0};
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
    FURROW_RETURN_IF_ERROR(apply_blocks(
        execution, *directory.history,
        ApplyCommittedBlocks{std::move(blocks), std::make_shared<const QuorumCertificate>(std::move(certificate))}));
    if (execution.get_state()->get_header() != header) {
      return make_error("the block at height {} does not extend the blocks before it", header.height);
    }
  }
  return execution.get_state();
}

}  // namespace furrow::inspect
