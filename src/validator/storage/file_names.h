#pragma once

#include "storage/records.h"

namespace furrow::storage {

// log: everything that a vote or commit waits for. results: recomputable, fsynced in the background.
// backfill: commits, batches and results that were downloaded out of order. archive: compacted log and results
// segments.
BOOST_DEFINE_ENUM_CLASS(Stream, log, results, backfill, archive)

struct SegmentId {
  Stream stream{};
  SegmentNumber number = 0;
};

inline constexpr const char* kSnapshotFileName = "snapshot";
inline constexpr const char* kUnfinishedSnapshotFileName = "snapshot.tmp";
inline constexpr const char* kSpareSegmentFileName = "segment.spare";
// With two, a late compaction does not cause a spare of zeros again.
inline constexpr std::array kRecycledSegmentFileNames{"segment.recycled", "segment.recycled2"};
inline constexpr const char* kHistoryIndexDirectoryName = "index";
inline constexpr std::string_view kIndexSuffix = ".index";

// Example: "0000000012.log".
[[nodiscard]] std::string format_segment_name(SegmentId id);
// Example: "0000000012.log.index".
[[nodiscard]] std::string format_index_name(SegmentId id);
[[nodiscard]] std::optional<SegmentId> parse_segment_name(std::string_view name);

}  // namespace furrow::storage
