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

// The name of an empty file that records the highest pruned height. Example: "000000004711.pruned".
[[nodiscard]] std::string format_pruning_marker_name(Height height);
[[nodiscard]] std::optional<Height> parse_pruning_marker_name(std::string_view name);

// The name of a file of the history index. Example: "000000000001-000000004711-1.run".
[[nodiscard]] std::string format_run_name(Height first_height, Height last_height, std::uint64_t level);
[[nodiscard]] std::optional<Height> parse_last_run_height(std::string_view name);

}  // namespace furrow::storage
