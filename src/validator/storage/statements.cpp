#include "storage/statements.h"

#include <map>

namespace furrow::storage {
namespace {

// Where the statements of one log segment are: in the segment itself, or in one record of an archive segment.
struct StatementSource {
  SegmentNumber segment = 0;
  std::optional<RecordLocation> archived_record;
};

// The result is indexed by the number of the log segment. `completeness` receives the first damaged statement.
Result<std::map<SegmentNumber, StatementSource>> list_sources(Catalog& catalog, Result<void>& completeness) {
  std::map<SegmentNumber, StatementSource> sources;
  for (const SegmentDescription& segment : catalog.get_view()->list_segments()) {
    const SegmentNumber number = segment.id.number;
    if (segment.id.stream == Stream::log) sources[number] = {number};
    if (!holds_statements(segment.id.stream)) continue;
    const auto reader = catalog.open_segment(number);
    const auto scan = reader ? reader->scan_records() : reader.error();
    if (!scan) return scan.error();
    if (completeness) completeness = check_statement_completeness(*reader, segment, *scan);
    for (const auto& [type, location] : scan->records) {
      if (type != kRecordType<ArchivedStatements>) continue;
      const auto archived = reader->read_record<ArchivedStatements>(location);
      if (!archived) return archived.error();
      sources[archived->log_segment] = {number, location};
    }
  }
  return sources;
}

Result<std::vector<SignedStatement>> read_statements(Catalog& catalog, const StatementSource& source) {
  const auto reader = catalog.open_segment(source.segment);
  if (!reader) return reader.error();
  if (!source.archived_record) {
    const auto scan = reader->scan_records();
    return scan ? read_logged_statements(*reader, *scan) : scan.error();
  }
  auto archived = reader->read_record<ArchivedStatements>(*source.archived_record);
  if (!archived) return archived.error();
  return std::move(archived->statements);
}

}  // namespace

Result<void> check_damaged_record(const RecordReader& reader, Stream stream, ByteRange range) {
  if (!holds_statements(stream)) return {};
  for (std::uint64_t offset = range.begin; offset < range.end;) {
    const auto frame = reader.read_frame(offset);
    if (!frame) {
      return make_error("bytes {} to {} of {} are damaged, and may have held a signed statement", offset, range.end,
                        reader.get_name());
    }
    if (frame->type == kRecordType<SafetyRecord> || frame->type == kRecordType<Equivocation> ||
        frame->type == kRecordType<ArchivedStatements>)
      return make_error("the signed statement at offset {} of {} is damaged", offset, reader.get_name());
    offset = get_end_offset(frame->location);
  }
  return {};
}

Result<void> check_statement_completeness(const RecordReader& reader, const SegmentDescription& segment,
                                          const FileScan& scan) {
  if (scan.read_error) return *scan.read_error;
  const std::uint64_t synced_size =
      segment.id.stream == Stream::archive && segment.is_sealed() ? segment.summary.size_bytes : scan.torn_offset;
  for (const ByteRange& range : scan.damaged_ranges) {
    if (range.begin < synced_size) FURROW_RETURN_IF_ERROR(check_damaged_record(reader, segment.id.stream, range));
  }
  return check_damaged_record(reader, segment.id.stream, {scan.intact_size, synced_size});
}

Result<std::vector<SignedStatement>> read_logged_statements(const RecordReader& reader, const FileScan& scan) {
  std::vector<SignedStatement> statements;
  for (const auto& [type, location] : scan.records) {
    if (type != kRecordType<SafetyRecord>) continue;
    auto record = reader.read_record<SafetyRecord>(location);
    if (!record) return record.error();
    if (record->statement) statements.push_back(std::move(*record->statement));
  }
  return statements;
}

Result<void> for_each_statement(Catalog& catalog, const std::function<void(const SignedStatement&)>& visit) {
  Result<void> completeness;
  const auto sources = list_sources(catalog, completeness);
  if (!sources) return sources.error();
  std::optional<SignedStatement> previous_statement;  // A checkpoint repeats the last safety record.
  for (const auto& [log_segment, source] : *sources) {
    const auto statements = read_statements(catalog, source);
    if (!statements) return statements.error();
    for (const SignedStatement& statement : *statements) {
      if (statement != previous_statement) visit(statement);
      previous_statement = statement;
    }
  }
  return completeness;
}

}  // namespace furrow::storage
