#include "storage/snapshot_file.h"

#include "messages/committed_state.h"
#include "storage/compression.h"

namespace furrow::storage {

Result<SnapshotFileReader> SnapshotFileReader::open(const DataDirectory& directory) {
  auto reader = directory.open_reader(kSnapshotFileName);
  if (!reader) return reader.error();
  std::uint64_t offset = kFirstRecordOffset;
  auto header = reader->read_next_record<SnapshotHeader>(offset);
  if (!header) return header.error();
  if (!header->certificate.data.committed_header) return make_error("the snapshot's certificate commits no block");
  return SnapshotFileReader{std::move(*reader), std::move(*header), offset};
}

Result<Bytes> SnapshotFileReader::read_next_chunk() {
  auto chunk = read_chunk_record();
  if (!chunk) return chunk.error();
  ++next_index_;
  if (is_finished()) reader_.get_file().evict_from_page_cache(0, offset_);
  return chunk;
}

Result<Bytes> SnapshotFileReader::read_chunk_record() {
  if (reader_.has_record<SnapshotChunk>(offset_)) {
    auto chunk = reader_.read_next_record<SnapshotChunk>(offset_);
    return chunk ? Result<Bytes>{std::move(chunk->bytes)} : chunk.error();
  }
  const auto chunk = reader_.read_next_record<CompressedSnapshotChunk>(offset_);
  return chunk ? decompress_bytes(chunk->zstd_frame, kMaxSnapshotPieceBytes) : chunk.error();
}

}  // namespace furrow::storage
