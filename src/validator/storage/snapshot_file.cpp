#include "storage/snapshot_file.h"

#include "common/assert.h"
#include "messages/committed_state.h"
#include "storage/compression.h"

namespace furrow::storage {

Result<SnapshotFileReader> SnapshotFileReader::open(const DataDirectory& directory) {
  const auto reader = directory.open_reader(kSnapshotFileName);
  if (!reader) return reader.error();
  std::uint64_t offset = kFirstRecordOffset;
  auto header = reader->read_next_record<SnapshotHeader>(offset);
  if (!header) return header.error();
  SnapshotFileReader snapshot{*reader, std::move(*header)};
  while (snapshot.chunks_.size() < snapshot.header_.chunk_count) {
    const auto record = reader->read_frame(offset);
    if (!record) return record.error();
    snapshot.chunks_.push_back({*record});
    offset = get_end_offset(record->location);
  }
  while (snapshot.apply_next_delta(offset)) {
  }
  if (!snapshot.header_.certificate.data.committed_header)
    return make_error("the snapshot's certificate commits no block");
  return snapshot;
}

bool SnapshotFileReader::apply_next_delta(std::uint64_t& offset) {
  std::vector<ScannedRecord> records;
  for (auto record = reader_.read_frame(offset); record && record->type != kRecordType<SnapshotDelta>;
       record = reader_.read_frame(offset)) {
    offset = get_end_offset(records.emplace_back(*record).location);
  }
  auto delta = reader_.read_next_record<SnapshotDelta>(offset);
  if (!delta || delta->base_indexes.size() != records.size()) return false;
  std::vector<ChunkRecords> chunks(records.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (const auto base_index = delta->base_indexes[index]) {
      if (*base_index >= chunks_.size() || chunks_[*base_index].size() > SnapshotFileWriter::kMaxDeltaCount)
        return false;
      chunks[index] = chunks_[*base_index];
    }
    chunks[index].push_back(records[index]);
  }
  header_ = std::move(delta->header);
  chunks_ = std::move(chunks);
  return true;
}

Result<Bytes> SnapshotFileReader::read_chunk(std::uint32_t index) const {
  if (index >= chunks_.size()) return make_error("the snapshot has only {} chunks", chunks_.size());
  Writer chunk;
  for (const ScannedRecord record : chunks_[index]) {
    const auto content = read_content(record);
    if (!content) return content.error();
    chunk.write_bytes(*content);
  }
  return chunk.take_bytes();
}

Result<Bytes> SnapshotFileReader::read_content(ScannedRecord record) const {
  if (record.type == kRecordType<SnapshotChunk>) {
    auto chunk = reader_.read_record<SnapshotChunk>(record.location);
    return chunk ? Result<Bytes>{std::move(chunk->bytes)} : chunk.error();
  }
  const auto chunk = reader_.read_record<CompressedSnapshotChunk>(record.location);
  return chunk ? decompress_bytes(chunk->zstd_frame, kMaxSnapshotPieceBytes) : chunk.error();
}

Result<SnapshotFileWriter> SnapshotFileWriter::create(const DataDirectory& directory, const SnapshotHeader& header) {
  auto records = directory.create_writer(kUnfinishedSnapshotFileName);
  if (!records) return records.error();
  records->keep_in_page_cache();  // For a restart of the process.
  records->append_record(header);
  return SnapshotFileWriter{directory.file_system, std::move(*records)};
}

Result<std::uint64_t> SnapshotFileWriter::append_chunk(ByteView bytes, std::optional<std::uint32_t> base_index) {
  constexpr int kChunkCompressionLevel = -1;  // See journal/background-work.md.
  base_indexes_.push_back(base_index);
  const RecordLocation location =
      records_.append_record(CompressedSnapshotChunk{compress_bytes(bytes, kChunkCompressionLevel)});
  FURROW_RETURN_IF_ERROR(records_.flush());
  return location.size;
}

Result<std::uint64_t> SnapshotFileWriter::finish_snapshot(const SnapshotHeader& header) {
  const SnapshotDelta delta{header, std::exchange(base_indexes_, {})};
  FURROW_ASSERT(delta.base_indexes.size() == header.chunk_count, "{} of {} chunks are written",
                delta.base_indexes.size(), header.chunk_count);
  FURROW_RETURN_IF_ERROR(records_.sync());
  if (full_size_ == 0) {
    full_size_ = records_.get_size();
    FURROW_RETURN_IF_ERROR(file_system_->rename_file(kUnfinishedSnapshotFileName, kSnapshotFileName));
    FURROW_RETURN_IF_ERROR(file_system_->sync_directory());
  } else {
    ++delta_count_;
    records_.append_record(delta);
    FURROW_RETURN_IF_ERROR(records_.sync());
  }
  return records_.get_size() - std::exchange(finished_size_, records_.get_size());
}

Result<void> SnapshotFileWriter::abandon_snapshot() {
  return full_size_ == 0 ? file_system_->remove_file(kUnfinishedSnapshotFileName)
                         : records_.get_reader().get_file().truncate(finished_size_);
}

}  // namespace furrow::storage
