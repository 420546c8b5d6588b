#pragma once

#include "protocol/consensus_records.h"
#include "protocol/sync_records.h"

// The records in a data directory. docs/storage.md specifies them.
namespace furrow::storage {

// Raise it with any change to the framing or to a record's encoding. Each version so far only adds records.
inline constexpr std::uint32_t kDiskFormatVersion = 5;
// A release with epochs stops at the proof of an activation, which it stores before any block of the later rules.
static_assert(kDiskFormatVersion >= kLayoutRulesVersion, "an earlier release takes a block of later rules for damage");

// Segments of all streams share one ascending sequence of numbers.
using SegmentNumber = std::uint64_t;

// The position of a record's frame in its file, and the size of its payload.
struct RecordLocation {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  FURROW_RECORD(RecordLocation, offset, size)
};

struct BatchLocation {
  SegmentNumber segment = 0;
  RecordLocation record;
  FURROW_RECORD(BatchLocation, segment, record)
};

// A block that this validator voted for or built on.
struct BlockRecord {
  Block block;
  std::vector<BatchLocation> batch_locations;
  FURROW_RECORD(BlockRecord, block, batch_locations)
};

struct CommittedBlockRecord {
  BlockRecord stored;
  ExecutionHeader header;
  std::vector<std::uint32_t> invalid_signature_indexes;
  FURROW_RECORD(CommittedBlockRecord, stored, header, invalid_signature_indexes)
};

// Consecutive committed blocks, the last of which `certificate` commits.
struct CommitRecord {
  std::vector<CommittedBlockRecord> blocks;
  QuorumCertificate certificate;
  FURROW_RECORD(CommitRecord, blocks, certificate)

  [[nodiscard]] bool is_well_formed() const;
};

// The commit of one block whose BlockRecord and certificate are already in the same segment.
struct CommitReference {
  RecordLocation block;
  RecordLocation safety;  // A SafetyRecord, of which get_commit_certificate() commits the block.
  std::vector<std::uint32_t> invalid_signature_indexes;
  FURROW_RECORD(CommitReference, block, safety, invalid_signature_indexes)
};

[[nodiscard]] inline const QuorumCertificate& get_commit_certificate(const SafetyRecord& record) {
  return record.certificates.commit_qc ? *record.certificates.commit_qc : record.certificates.highest_qc;
}

// A committed block without what can be recomputed. The digests in `block` are zero, and each previous_digest is XORed
// with the digest of its author's preceding batch in the same run, if there is one.
struct ArchivedBlock {
  BlockContent block;
  std::vector<BatchContent> batches;
  std::vector<std::uint32_t> invalid_signature_indexes;
  FURROW_RECORD(ArchivedBlock, block, batches, invalid_signature_indexes)
};

// Written only by version 2.
struct ArchivedBlocks {
  Bytes zstd_frame;  // Of an encoded std::vector<ArchivedBlock>.
  FURROW_RECORD(ArchivedBlocks, zstd_frame)
};

// The compact form of a CommitRecord and its batches. `proof` has the header of every block.
struct ArchivedCommit {
  Height parent_height;
  FinalityProof proof;
  std::uint64_t payload_bytes = 0;
  RecordLocation blocks;  // An ArchivedRun or ArchivedBlocks record in the same segment.
  FURROW_RECORD(ArchivedCommit, parent_height, proof, payload_bytes, blocks)

  [[nodiscard]] bool is_well_formed() const;
};

// The statements of the safety records in a log segment that has been compacted.
struct ArchivedStatements {
  SegmentNumber log_segment = 0;
  std::vector<SignedStatement> statements;
  FURROW_RECORD(ArchivedStatements, log_segment, statements)
};

// The results of the block at heights.last, whose parent is at heights.after. The encoded ResultPages follow.
struct ResultsRecordPrefix {
  static constexpr std::uint32_t kMaxEncodedBytes = 3 * Writer::kMaxVarintBytes;

  HeightRange heights;
  UnixTimeMs time_ms = 0;
  FURROW_RECORD(ResultsRecordPrefix, heights, time_ms)
};

struct ResultsRecord {
  ResultsRecordPrefix prefix;
  ResultPages pages;
  FURROW_RECORD(ResultsRecord, prefix, pages)
};

// Consecutive committed blocks, and their results unless `results.heights` is empty. See archive_codec.h.
struct ArchivedRun {
  ResultsRecordPrefix results;
  std::vector<Bytes> zstd_frames;
  FURROW_RECORD(ArchivedRun, results, zstd_frames)
};

// The two kinds of history that are looked up by height.
BOOST_DEFINE_ENUM_CLASS(EntryKind, commit, results)

struct IndexEntry {
  EntryKind kind{};
  HeightRange heights;
  UnixTimeMs time_ms = 0;  // Of the last block.
  RecordLocation location;
  // The lowest segment that holds the record or one of its batches.
  SegmentNumber first_segment = 0;
  FURROW_RECORD(IndexEntry, kind, heights, time_ms, location, first_segment)
};

// What stays in memory of a sealed segment's index.
struct SegmentSummary {
  std::uint64_t size_bytes = 0;
  std::vector<HeightRange> commit_ranges;
  std::vector<HeightRange> results_ranges;
  Height last_height;
  UnixTimeMs last_time_ms = 0;
  // Commits up to `last_referring_height` have batches in earlier segments, from `first_referred_segment` on.
  SegmentNumber first_referred_segment = 0;
  Height last_referring_height;
  FURROW_RECORD(SegmentSummary, size_bytes, commit_ranges, results_ranges, last_height, last_time_ms,
                first_referred_segment, last_referring_height)

  [[nodiscard]] const std::vector<HeightRange>& get_ranges(EntryKind kind) const {
    return kind == EntryKind::commit ? commit_ranges : results_ranges;
  }
  void add_entry(const IndexEntry& entry, SegmentNumber segment);
};

struct SegmentIndex {
  std::vector<IndexEntry> entries;
  FURROW_RECORD(SegmentIndex, entries)
};

struct SnapshotHeader {
  QuorumCertificate certificate;
  Bytes manifest;
  std::uint32_t chunk_count = 0;
  FURROW_RECORD(SnapshotHeader, certificate, manifest, chunk_count)
};

// Written only by versions 1 and 2.
struct SnapshotChunk {
  Bytes bytes;
  FURROW_RECORD(SnapshotChunk, bytes)
};

struct CompressedSnapshotChunk {
  Bytes zstd_frame;
  FURROW_RECORD(CompressedSnapshotChunk, zstd_frame)
};

// Follows one CompressedSnapshotChunk for each chunk of `header`, and replaces the snapshot before them in the file. A
// chunk with a base index continues that chunk of the replaced snapshot.
struct SnapshotDelta {
  SnapshotHeader header;
  std::vector<std::optional<std::uint32_t>> base_indexes;
  FURROW_RECORD(SnapshotDelta, header, base_indexes)
};

// Zeros up to the end of a page, so that the next fsync does not write that page again.
struct Padding {};

// A frame's type byte is the index of its record in this list.
using RecordTypes = boost::mp11::mp_list<Batch, BlockRecord, SafetyRecord, Equivocation, CommitRecord, ResultsRecord,
                                         SegmentSummary, SegmentIndex, SnapshotHeader, SnapshotChunk, ArchivedBlocks,
                                         ArchivedCommit, ArchivedStatements, ArchivedRun, CompressedSnapshotChunk,
                                         SnapshotDelta, CommitReference, Padding, EpochProof>;

template <typename T>
  requires boost::mp11::mp_contains<RecordTypes, T>::value
inline constexpr auto kRecordType = static_cast<std::uint8_t>(boost::mp11::mp_find<RecordTypes, T>::value);

// `commit` must be well-formed.
[[nodiscard]] IndexEntry make_index_entry(const CommitRecord& commit, SegmentNumber segment, RecordLocation location);
[[nodiscard]] IndexEntry make_index_entry(const ArchivedCommit& commit, SegmentNumber segment, RecordLocation location);
[[nodiscard]] IndexEntry make_index_entry(const ResultsRecordPrefix& results, SegmentNumber segment,
                                          RecordLocation location);

}  // namespace furrow::storage
