#include "storage/history_reader.h"

#include "common/log.h"
#include "common/token_bucket.h"
#include "storage/disk_space.h"
#include "storage/history_server.h"
#include "storage/retention.h"

namespace furrow::storage {
namespace {

// The scrub reads about this much between pauses. Peers' requests wait for a step, so it has few blocks.
constexpr std::uint64_t kScrubStepBytes = 8 * kKibibyte;
// A late wake-up does not lower the rate, up to this much.
constexpr Duration kScrubBurst = std::chrono::milliseconds{100};
constexpr std::size_t kChunksPerReadThread = 3;
// About the least that a block takes on disk without its batches and results.
constexpr std::uint64_t kBlockRecordBytes = 256;

class HistoryReader final : public Component<HistoryReaderInput> {
 public:
  HistoryReader(const ComponentContext& context, const Options& options, const RecoveredDirectory& recovered)
      : outbox_{context.outbox},
        options_{options},
        history_{recovered.history->clone_without_caches()},
        snapshot_{recovered.snapshot},
        scrub_height_{history_->get_view()->get_last_height(EntryKind::commit)},
        scrub_pacer_{make_pacer(options.scrub_bytes_per_s, kScrubBurst)} {}

  void handle_message(HistoryReaderInput message, Instant /*now*/) override {
    std::visit(Overloaded{[this](ReadStoredSnapshotChunk input) { unread_chunks_.push_back({input.index}); },
                          [this](ReadStoredBlocks input) {
                            if (input.client == HistoryClient::sync)
                              return outbox_.send<SyncInput>(answer_input(input));
                            outbox_.send<ReplayerInput>(answer_input(input));
                          },
                          [this](const FindCertifiedResults& input) { find_results(input); },
                          [this](const auto& input) { outbox_.send<SyncInput>(answer_input(input)); }},
               message);
  }

  std::optional<MonotonicTime> advance(Instant now) override {
    read_snapshot_chunks();
    if (!is_scrub_enabled_ || scrub_height_ == Height{}) return std::nullopt;
    if (now.monotonic >= scrub_pacer_.get_ready_time()) {
      std::uint64_t read_bytes = 0;
      while (scrub_height_ != Height{} && read_bytes < kScrubStepBytes) read_bytes += scrub_next_commit();
      scrub_pacer_.charge_tokens(read_bytes, now.monotonic);
    }
    return std::max(scrub_pacer_.get_ready_time(), now.monotonic);
  }

 private:
  HistoryServed answer_input(const ServeHistory& input) { return server_.serve_request(input); }

  // Sync asks once it has caught up, so the scrub does not compete with the replay.
  MissingHistoryFound answer_input(const FindMissingHistory& input) {
    is_scrub_enabled_ = true;
    snapshot_.reset();
    MissingHistoryFound found;
    if (has_retention_limit(options_)) found.pruned_height = history_->get_view()->marked_height;
    for (FindMissingHistory request = input; found.gaps.size() < kMaxHistoryRanges;) {
      const auto gap = find_missing_history(*history_, options_, request);
      if (!gap) break;
      add_height_range(found.gaps, *gap);
      request.last_height = gap->after;
    }
    if (found.gaps.empty()) return found;
    const auto free_bytes = history_->get_catalog().get_directory().file_system->get_free_bytes();
    found.is_disk_short = !free_bytes || *free_bytes / 2 < options_.nearly_full_free_bytes;
    found.is_reserve_exhausted = !free_bytes || is_reserve_exhausted(options_, *free_bytes);
    // A raised limit downloads pruned heights again, but without space the node would wait for them for ever.
    if (found.is_disk_short)
      found.gaps = subtract_height_ranges(found.gaps, {HeightRange{.last = found.pruned_height}});
    const std::vector<HeightRange> block_ranges = history_->get_view()->get_ranges(EntryKind::commit);
    if (const auto range = find_height_range(block_ranges, Height{1})) found.replayable_height = range->last;
    found.block_gaps = subtract_height_ranges(found.gaps, block_ranges);
    found.block_gaps.resize(std::min(found.block_gaps.size(), kMaxHistoryRanges));
    return found;
  }

  StoredBlocksRead answer_input(const ReadStoredBlocks& input) {
    StoredBlocksRead answer{input.after_height};
    std::uint64_t read_bytes = 0;
    for (Height height = input.after_height; answer.commits.empty() || read_bytes < input.max_bytes;) {
      auto commit = history_->read_blocks_after(height);
      if (!commit) break;
      auto& [blocks, certificate] = *commit;
      height = certificate.get_committed_height();
      for (const CommittedBlock& block : blocks) read_bytes += estimate_window_bytes(*block.full_block.block);
      answer.commits.push_back({std::move(blocks), std::make_shared<const QuorumCertificate>(std::move(certificate))});
    }
    return answer;
  }

  void find_results(const FindCertifiedResults& input) {
    const auto results = history_->read_block_results(input.header);
    CertifiedResultsFound answer{input.header.height, results ? *results : nullptr};
    if (input.client == HistoryClient::replayer) return outbox_.send<ReplayerInput>(std::move(answer));
    if (!results) return outbox_.send<SyncInput>(DownloadCertifiedResults{input.header});
    outbox_.send<ExecutionInput>(std::move(answer));
  }

  // Execution restores one group while the next is read.
  void read_snapshot_chunks() {
    const std::size_t group_size = kChunksPerReadThread * options_.snapshot_runner->get_thread_count();
    std::vector<StoredSnapshotChunkRead> answers = std::exchange(unread_chunks_, {});
    for (std::size_t offset = 0; offset < answers.size(); offset += group_size)
      read_chunk_group(std::span{answers}.subspan(offset, std::min(group_size, answers.size() - offset)));
  }

  void read_chunk_group(std::span<StoredSnapshotChunkRead> answers) {
    options_.snapshot_runner->run_tasks(snapshot_ ? answers.size() : 0, [&](std::size_t task_index) {
      StoredSnapshotChunkRead& answer = answers[task_index];
      auto chunk = snapshot_->read_chunk(answer.index);
      if (!chunk)
        return log_message(LogLevel::warning, "snapshot chunk {} is unreadable: {}", answer.index,
                           chunk.error().message);
      answer.chunk = std::move(*chunk);
    });
    for (StoredSnapshotChunkRead& answer : answers) {
      if (snapshot_ && (!answer.chunk || answer.index + 1 == snapshot_->get_header().chunk_count)) snapshot_.reset();
      outbox_.send<SyncInput>(std::move(answer));
    }
  }

  // Reads the highest commit at or below scrub_height_, which discards it if it is damaged. Returns the bytes read.
  std::uint64_t scrub_next_commit() {
    const auto located = history_->load_entry(EntryKind::commit, scrub_height_);
    if (!located) {
      scrub_height_ = find_highest_height(history_->get_view()->get_ranges(EntryKind::commit), scrub_height_);
      return 0;
    }
    // A newer copy may serve the entry's first heights.
    Height after_height = scrub_height_ - 1;
    while (after_height > located->entry.heights.after &&
           history_->load_entry(EntryKind::commit, after_height) == located)
      after_height = after_height - 1;
    std::uint64_t read_bytes = located->entry.location.size;
    if (const auto commit = history_->read_blocks_after(after_height)) {
      read_bytes = std::max(read_bytes, kBlockRecordBytes * commit->first.size());
      for (const CommittedBlock& block : commit->first) {
        read_bytes += block.full_block.block->get_payload_bytes();
        const auto proven = history_->read_results(block.header.height);
        if (proven) read_bytes += proven->results->pages.bytes.size();
      }
    }
    // Otherwise the next step reads the copy that has taken its place.
    if (history_->load_entry(EntryKind::commit, scrub_height_) == located) scrub_height_ = after_height;
    return read_bytes;
  }

  Outbox& outbox_;
  Options options_;
  std::shared_ptr<History> history_;
  HistoryServer server_{*history_, {options_.retention_age_s, options_.retention_bytes}};
  std::optional<SnapshotFileReader> snapshot_;
  std::vector<StoredSnapshotChunkRead> unread_chunks_;  // Sync's window bounds them.
  Height scrub_height_;
  TokenBucket scrub_pacer_;
  bool is_scrub_enabled_ = false;
};

}  // namespace

std::unique_ptr<Component<HistoryReaderInput>> make_history_reader(const ComponentContext& context,
                                                                   const Options& options,
                                                                   const RecoveredDirectory& recovered) {
  return std::make_unique<HistoryReader>(context, options, recovered);
}

}  // namespace furrow::storage
