#pragma once

#include "messages/committed_history.h"
#include "storage/catalog.h"

namespace furrow::storage {

struct StoredCommit {
  LocatedEntry located;
  CommitRecord record;

  // The first block at or above `height`, which must not exceed the commit's last height.
  [[nodiscard]] std::span<const CommittedBlockRecord> get_blocks_from(Height height) const;
};

// Reads committed blocks by height. Every read verifies checksums and digests. A copy that fails is discarded from the
// catalog and the next one is tried, so damaged data is never returned and is reported as missing from then on.
class History final : public CommittedHistory {
 public:
  explicit History(std::shared_ptr<Catalog> catalog) : catalog_{std::move(catalog)} {}

  [[nodiscard]] Result<ExecutionHeader> read_header(Height height) const override;
  [[nodiscard]] Result<FullBlock> read_block(Height height) const override;
  [[nodiscard]] Result<FinalityProof> read_finality(Height height) const override;
  [[nodiscard]] Result<ProvenResults> read_results(Height height) const override;
  [[nodiscard]] Result<Height> find_height_at_time(UnixTimeMs time_ms) const override;

  // Makes a header available that has no commit record: that of height 0 or of a restored snapshot.
  void add_base_header(const ExecutionHeader& header);

  // The commit whose heights contain `height`.
  [[nodiscard]] Result<StoredCommit> read_commit(Height height) const;
  // The commit with the highest readable certificate.
  [[nodiscard]] std::optional<StoredCommit> read_last_commit() const;
  // The blocks above `after_height` of the commit that contains the next height, and its certificate.
  [[nodiscard]] Result<std::pair<std::vector<CommittedBlock>, QuorumCertificate>> read_blocks_after(
      Height after_height) const;
  // `block` is a block of `commit`, which is discarded on failure.
  [[nodiscard]] Result<std::vector<Batch>> read_commit_batches(const StoredCommit& commit, const BlockRecord& block,
                                                               std::size_t first_index, std::size_t count) const;
  [[nodiscard]] Result<std::vector<Batch>> read_batches(const BlockRecord& block, std::size_t first_index,
                                                        std::size_t count) const;

  [[nodiscard]] Catalog& get_catalog() const { return *catalog_; }

 private:
  template <typename T, typename Read>
  Result<T> read_first_intact_copy(EntryKind kind, Height height, Read&& read) const;
  [[nodiscard]] Result<StoredCommit> read_commit_record(const LocatedEntry& located) const;
  [[nodiscard]] std::optional<ExecutionHeader> find_base_header(Height height) const;

  std::shared_ptr<Catalog> catalog_;
  mutable std::mutex mutex_;
  std::optional<ExecutionHeader> genesis_header_;
  std::optional<ExecutionHeader> restored_header_;
};

}  // namespace furrow::storage
