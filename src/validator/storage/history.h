#pragma once

#include "messages/committed_history.h"
#include "storage/archive_codec.h"
#include "storage/catalog.h"
#include "storage/read_cache.h"

namespace furrow::storage {

// A CommitRecord or an ArchivedCommit: consecutive blocks, the last of which `certificate` commits.
struct StoredCommit {
  LocatedEntry located;
  std::vector<ExecutionHeader> headers;
  QuorumCertificate certificate;
  std::uint64_t payload_bytes = 0;
  // One record for each header, or the location of the archived run.
  std::variant<std::vector<CommittedBlockRecord>, RecordLocation> blocks;

  // Reading any of an archived commit's blocks reads all of them.
  [[nodiscard]] bool is_archived() const { return std::holds_alternative<RecordLocation>(blocks); }
  // The index of the first block at or above `height`, which must not exceed the commit's last height.
  [[nodiscard]] std::size_t find_block_index(Height height) const;
  [[nodiscard]] std::span<const ExecutionHeader> get_headers_from(Height height) const {
    return std::span{headers}.subspan(find_block_index(height));
  }
};

// Reads committed blocks by height. Every read verifies checksums and digests. A copy that fails is discarded from the
// catalog and the next one is tried, so damaged data is never returned and is reported as missing from then on.
// Each component has its own History, so they share no cache.
class History final : public CommittedHistory {
 public:
  static constexpr std::size_t kMaxCachedIndexes = 16;

  explicit History(std::shared_ptr<Catalog> catalog) : catalog_{std::move(catalog)} {}

  [[nodiscard]] Result<ExecutionHeader> read_header(Height height) const override;
  [[nodiscard]] Result<FullBlock> read_block(Height height) const override;
  [[nodiscard]] Result<FinalityProof> read_finality(Height height) const override;
  [[nodiscard]] Result<ProvenResults> read_results(Height height) const override;
  [[nodiscard]] HeightRange find_heights_at_time(UnixTimeMs time_ms) const override;
  [[nodiscard]] Height find_stored_height(Height max_height) const override;

  [[nodiscard]] std::shared_ptr<History> clone_without_caches() const { return std::make_shared<History>(catalog_); }

  // Returns any one copy.
  [[nodiscard]] std::optional<LocatedEntry> load_entry(EntryKind kind, Height height) const;
  // The commit whose heights contain `height`.
  [[nodiscard]] Result<StoredCommit> read_commit(Height height) const;
  // The commit with the highest readable certificate.
  [[nodiscard]] std::optional<StoredCommit> read_last_commit() const;
  // The blocks above `after_height` of the commit that contains the next height, and its certificate.
  [[nodiscard]] Result<std::pair<std::vector<CommittedBlock>, QuorumCertificate>> read_blocks_after(
      Height after_height) const;
  // Reads every copy that would serve one of `heights`, and discards the damaged ones. Copies can overlap.
  [[nodiscard]] bool is_readable(EntryKind kind, HeightRange heights) const;
  // Adds to `*decoded_bytes` the size of each archived run that was not cached.
  [[nodiscard]] Result<SharedResults> read_block_results(const ExecutionHeader& header,
                                                         std::size_t* decoded_bytes = nullptr) const;
  // These two read from the first block of `commit` at or above a height, and discard the commit on failure.
  [[nodiscard]] Result<BlockSummary> read_summary(const StoredCommit& commit, Height height) const;
  // `span` must lie within the block.
  [[nodiscard]] Result<std::vector<Batch>> read_batch_span(const StoredCommit& commit, BatchSpan span) const;
  [[nodiscard]] Result<std::vector<Batch>> read_batches(const BlockRecord& block, std::size_t first_index,
                                                        std::size_t count) const;

  [[nodiscard]] Catalog& get_catalog() const { return *catalog_; }
  [[nodiscard]] Catalog::View get_view() const { return catalog_->get_view(); }

 private:
  using SharedCommit = std::shared_ptr<const StoredCommit>;
  using SharedRun = std::shared_ptr<const DecodedRun>;
  // Each holds at most kMaxArchivedRunBytes of batches and results.
  static constexpr std::size_t kMaxCachedRuns = 4;
  // A catch-up logs commits of hundreds of blocks, and reading the results of each would decode all of them.
  static constexpr std::size_t kMinCachedCommitBlockCount = 32;
  static constexpr std::size_t kMaxCachedCommits = 2;

  [[nodiscard]] Result<SharedCommit> read_cached_commit(Height height) const;
  [[nodiscard]] Result<SharedRun> read_run(BatchLocation location, std::size_t* decoded_bytes = nullptr) const;
  [[nodiscard]] Result<ResultPages> read_result_pages(const LocatedEntry& located, Height height,
                                                      std::size_t* decoded_bytes) const;
  // These two discard `commit` on failure.
  [[nodiscard]] Result<SharedRun> read_archived_blocks(const StoredCommit& commit) const;
  [[nodiscard]] Result<CommittedBlock> read_committed_block(const StoredCommit& commit,
                                                            const ExecutionHeader& header) const;
  template <typename T, typename Read>
  Result<T> read_first_intact_copy(EntryKind kind, Height height, Read&& read) const;
  [[nodiscard]] Result<StoredCommit> read_commit_record(const LocatedEntry& located) const;
  [[nodiscard]] std::optional<ExecutionHeader> find_base_header(Height height) const;

  std::shared_ptr<Catalog> catalog_;
  mutable ReadCache<SegmentNumber, SegmentEntries> cached_indexes_{kMaxCachedIndexes};
  mutable ReadCache<BatchLocation, SharedRun> cached_runs_{kMaxCachedRuns};
  mutable ReadCache<LocatedEntry, SharedCommit> cached_commits_{kMaxCachedCommits};
};

}  // namespace furrow::storage
