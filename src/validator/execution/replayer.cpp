#include "common/log.h"
#include "execution/offline_execution.h"

namespace furrow::execution {
namespace {

// With one read and its writes outstanding at a time, this bounds the memory beside the state.
constexpr std::uint64_t kReadBytes = kMebibyte;

// Executes the stored blocks from height 1 in a second state, and stores the results that the history has lost. The
// state exists only during a pass. Heights that a pass has already left behind wait for the next one.
class Replayer final : public Component<ReplayerInput> {
 public:
  explicit Replayer(const ComponentContext& context) : context_{context} {}

  void handle_message(ReplayerInput message, Instant /*now*/) override {
    std::visit(Overloaded{[this](RecomputeResults& input) { lost_heights_ = std::move(input.heights); },
                          [this](StoredBlocksRead& input) { apply_commits(std::move(input.commits)); },
                          [this](CertifiedResultsFound& input) {
                            --unanswered_count_;
                            execution_->queue_message(std::move(input));
                          },
                          [this](BackfillStored /*input*/) { --unanswered_count_; }},
               message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    if (execution_ && run_step()) return now.monotonic;
    if (execution_) store_results();
    if (unanswered_count_ > 0) return std::nullopt;
    if (execution_ && !execution_->get_status()) return abandon_replay(execution_->get_status().error());
    if (execution_ && get_height() != applied_height_)
      return abandon_replay(make_error("the blocks up to height {} do not extend the state", applied_height_));
    if (execution_ && (lost_heights_.empty() || lost_heights_.back().last <= get_height())) execution_.reset();
    if (lost_heights_.empty() || has_failed_) return std::nullopt;
    if (!execution_) {
      log_message(LogLevel::info, "recomputing the results of {} heights by a replay of heights 1 to {}",
                  count_heights(lost_heights_), lost_heights_.back().last);
      execution_.emplace(context_.chain, context_.verifier, context_.random_seed);
      applied_height_ = {};
    }
    ++unanswered_count_;
    context_.outbox.send<HistoryReaderInput>(ReadStoredBlocks{applied_height_, kReadBytes, HistoryClient::replayer});
    return std::nullopt;
  }

 private:
  [[nodiscard]] Height get_height() const { return execution_->get_state()->get_header().height; }

  bool run_step() {
    const bool has_worked = execution_->run_step();
    if (const auto request = execution_->take_results_request()) {
      ++unanswered_count_;
      context_.outbox.send<HistoryReaderInput>(FindCertifiedResults{request->header, HistoryClient::replayer});
    }
    return has_worked;
  }

  void apply_commits(std::vector<ApplyCommittedBlocks> commits) {
    --unanswered_count_;
    // The next block is damaged. Sync asks again once it has been downloaded.
    if (commits.empty()) lost_heights_.clear();
    for (ApplyCommittedBlocks& commit : commits) {
      applied_height_ = commit.certificate->get_committed_height();
      execution_->queue_message(std::move(commit));
    }
  }

  void store_results() {
    for (StoreCommit& commit : execution_->take_commits()) {
      const HeightRange heights{commit.blocks.front().committed.full_block.block->parent_height,
                                commit.get_header().height};
      if (intersect_height_ranges(lost_heights_, heights).empty()) continue;
      lost_heights_ = subtract_height_ranges(lost_heights_, {heights});
      ++unanswered_count_;
      context_.outbox.send<SnapshotWriterInput>(
          StoreBackfill{std::move(commit.blocks), std::move(commit.certificate), HistoryClient::replayer});
    }
  }

  // The validator's own state is not affected, and another pass would fail in the same way.
  std::nullopt_t abandon_replay(const Error& error) {
    log_message(LogLevel::error, "lost results cannot be recomputed: {}", error.message);
    has_failed_ = true;
    execution_.reset();
    return std::nullopt;
  }

  ComponentContext context_;
  std::vector<HeightRange> lost_heights_;
  std::optional<OfflineExecution> execution_;
  Height applied_height_;             // The last block that execution_ was given.
  std::size_t unanswered_count_ = 0;  // Of the reads and writes.
  bool has_failed_ = false;
};

}  // namespace

std::unique_ptr<Component<ReplayerInput>> make_replayer(const ComponentContext& context) {
  return std::make_unique<Replayer>(context);
}

}  // namespace furrow::execution
