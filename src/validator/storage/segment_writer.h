#pragma once

#include "storage/archive_codec.h"
#include "storage/catalog.h"

namespace furrow::storage {

// Appends to one new segment and publishes its commits and results in the catalog.
class SegmentWriter {
 public:
  // A segment is full at this many entries, which bounds the size of its index.
  static constexpr std::size_t kMaxEntryCount = 8192;

  // The new file's name is durable on return, unless it is a results segment.
  [[nodiscard]] static Result<SegmentWriter> create(Catalog& catalog, Stream stream, bool uses_spare = false);

  template <typename T>
  RecordLocation append_record(const T& record) {
    return records_.append_record(record);
  }
  [[nodiscard]] BatchLocation append_batch(const Batch& batch) { return {number_, records_.append_record(batch)}; }
  // The batches of `commit` have been appended to this segment or an earlier one. A `reference` is written instead of
  // it.
  void append_commit(const CommitRecord& commit, const std::optional<CommitReference>& reference = {});
  // Also appends the batches and the results that are not null: compressed together if they are small, and one by one
  // otherwise.
  void append_self_contained_commit(std::span<const ExecutedBlock> blocks, const QuorumCertificate& certificate);
  void append_results(const ExecutedBlock& block);

  // Publishes nothing.
  [[nodiscard]] Result<void> flush() { return records_.flush(); }
  [[nodiscard]] Result<void> flush_and_publish();
  [[nodiscard]] Result<void> sync_and_publish();

  [[nodiscard]] SegmentNumber get_number() const { return number_; }
  [[nodiscard]] std::uint64_t get_size() const { return records_.get_size(); }
  [[nodiscard]] std::uint64_t get_allocated_size() const { return records_.get_allocated_size(); }
  [[nodiscard]] bool has_entries() const { return entry_count_ > 0; }
  [[nodiscard]] bool is_half_full(std::uint64_t segment_bytes) const {
    return 2 * entry_count_ >= kMaxEntryCount || 2 * get_size() >= segment_bytes;
  }
  [[nodiscard]] bool is_full(std::uint64_t segment_bytes) const {
    return entry_count_ >= kMaxEntryCount || (has_entries() && get_size() >= segment_bytes);
  }

 private:
  SegmentWriter(Catalog& catalog, SegmentNumber number, RecordWriter records)
      : catalog_{&catalog}, number_{number}, records_{std::move(records)} {}
  // Returns whether the run includes the results.
  bool append_archived_run(std::span<const ExecutedBlock> blocks, const QuorumCertificate& certificate);
  void publish_entries();

  Catalog* catalog_;
  SegmentNumber number_;
  RecordWriter records_;
  std::vector<IndexEntry> unpublished_entries_;
  std::size_t entry_count_ = 0;
  std::uint64_t published_size_ = 0;
};

}  // namespace furrow::storage
