#pragma once

#include <functional>

#include "storage/catalog.h"

// Reads the votes and proposals that this validator signed, which are kept for audits.
namespace furrow::storage {

[[nodiscard]] inline bool holds_statements(Stream stream) { return stream == Stream::log || stream == Stream::archive; }

// Fails if a record in the damaged `range` of a segment of `stream` may have held votes, proposals or evidence, which
// no download repairs.
[[nodiscard]] Result<void> check_damaged_record(const RecordReader& reader, Stream stream, ByteRange range);

// Fails if `scan` of `segment` may have missed an fsynced statement, because of damage or a failed read.
[[nodiscard]] Result<void> check_statement_completeness(const RecordReader& reader, const SegmentDescription& segment,
                                                        const FileScan& scan);

// The statements in the safety records that `scan` found in the log segment `reader`, in signing order.
[[nodiscard]] Result<std::vector<SignedStatement>> read_logged_statements(const RecordReader& reader,
                                                                          const FileScan& scan);

// Visits each statement of the log and archive segments once, in signing order. Fails afterwards if one is damaged.
[[nodiscard]] Result<void> for_each_statement(Catalog& catalog,
                                              const std::function<void(const SignedStatement&)>& visit);

}  // namespace furrow::storage
