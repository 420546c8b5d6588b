#include "storage/archive_codec.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "storage/archive_columns.h"
#include "storage/compression.h"

namespace furrow::storage {
namespace {

constexpr std::size_t kEmptyBlockBytes = 256;
// A batch's reference and its invalid-signature indexes are each at most about as large as the batch.
constexpr std::size_t kMaxDecompressedBytes = 4 * kMaxArchivedRunBytes;

// Omits the digests of consecutive blocks, or restores them.
class DigestCodec {
 public:
  ArchivedBlock omit_digests(const CommittedBlock& committed) {
    ArchivedBlock archived{*committed.full_block.block, {}, committed.invalid_signature_indexes};
    for (BatchReference& reference : archived.block.batches) reference.digest = {};
    for (const Batch& batch : committed.full_block.batches) {
      mask_previous_digest(archived.batches.emplace_back(*batch));
      last_digests_[batch->author] = batch.get_digest();
    }
    return archived;
  }

  CommittedBlock restore_digests(ArchivedBlock archived) {
    archived.batches.resize(archived.block.batches.size());  // If the counts differ, so does the block id.
    std::vector<Batch> batches;
    for (BatchReference& reference : archived.block.batches) {
      BatchContent& content = archived.batches[batches.size()];
      mask_previous_digest(content);
      const Batch& batch = batches.emplace_back(std::move(content));
      reference.digest = last_digests_[batch->author] = batch.get_digest();
    }
    return {{Block{std::move(archived.block)}, std::move(batches)}, {}, std::move(archived.invalid_signature_indexes)};
  }

 private:
  // Its own inverse. An honest author's previous_digest becomes zero, which compresses.
  void mask_previous_digest(BatchContent& batch) {
    std::ranges::transform(batch.previous_digest.bytes, last_digests_[batch.author].bytes,
                           batch.previous_digest.bytes.begin(), std::bit_xor<std::uint8_t>{});
  }

  // The digest of each author's last batch in the run, or zero.
  boost::unordered_flat_map<PeerIndex, Hash> last_digests_;
};

std::vector<RequestId> list_request_ids(const Hash& chain_id, const FullBlock& block) {
  std::vector<RequestId> ids;
  for (const Batch& batch : block.batches) {
    for_each_request(*batch, [&](ByteView request) {
      const auto parts = split_request(request);
      if (parts) ids.push_back(make_request_id(compute_request_digest(chain_id, request), parts->expiry_ms));
    });
  }
  return ids;
}

// A reference is the request's position, counted from 1, minus that of the previous one, or 0 for no request. Returns
// nothing if a receipt cannot be expressed in that way.
std::optional<ArchivedResults> encode_results(const Hash& chain_id, const ExecutedBlock& block) {
  if (!block.results) return std::nullopt;
  boost::unordered_flat_map<RequestId, std::int64_t> positions;
  for (std::int64_t position = 0; const RequestId& id : list_request_ids(chain_id, block.committed.full_block)) {
    positions.try_emplace(id, ++position);
  }
  Writer references;
  Writer events;
  std::int64_t previous_position = 0;
  for (Reader reader{block.results->pages.bytes}; reader.get_remaining_size() > 0;) {
    Receipt receipt;
    read_value(reader, receipt);
    const std::int64_t position = receipt.request_id ? positions[*receipt.request_id] : previous_position;
    if (reader.has_failed() || (receipt.request_id && (position == 0 || position == previous_position)))
      return std::nullopt;
    write_value(references, position - previous_position);
    write_value(events, receipt.encoded_events);
    previous_position = position;
  }
  return ArchivedResults{references.take_bytes(), events.take_bytes(), block.results->pages.page_end_offsets};
}

// Returns false, and writes nothing, unless the results of all blocks can be encoded.
bool write_results(const Hash& chain_id, std::span<const ExecutedBlock> blocks, Writer& receipts, Writer& events) {
  for (const ExecutedBlock& block : blocks) {
    const auto results = encode_results(chain_id, block);
    if (!results) {
      receipts.clear();
      events.clear();
      return false;
    }
    write_value(receipts, results->request_references);
    write_value(receipts, results->page_end_offsets);
    write_value(events, results->events);
  }
  return true;
}

}  // namespace

std::size_t estimate_run_bytes(std::span<const ExecutedBlock> blocks) {
  std::size_t size_bytes = blocks.size() * kEmptyBlockBytes;
  for (const auto& [committed, results] : blocks) {
    for (const Batch& batch : committed.full_block.batches) size_bytes += batch.get_encoded_size();
    if (results) size_bytes += results->pages.bytes.size();
  }
  return size_bytes;
}

ArchivedRun encode_run(const Hash& chain_id, std::span<const ExecutedBlock> blocks) {
  ColumnWriter columns;
  DigestCodec digests;
  std::vector<ArchivedBlock> archived_blocks;
  for (const ExecutedBlock& block : blocks) {
    archived_blocks.push_back(digests.omit_digests(block.committed));
    for (BatchContent& batch : archived_blocks.back().batches) columns.extract_requests(batch.requests);
  }
  ArchivedRun record;
  if (write_results(chain_id, blocks, columns.get_column(receipt_column), columns.get_column(event_column))) {
    record.results = {get_heights(blocks), blocks.back().committed.header.time_ms};
  }
  write_value(columns.get_column(block_column), archived_blocks);
  record.zstd_frames = columns.compress_columns(kMaxDecompressedBytes);
  return record;
}

Result<DecodedRun> decode_run(const ArchivedRun& record) {
  if (record.zstd_frames.size() != kColumnCount)
    return make_error("an archived run has {} columns", record.zstd_frames.size());
  std::vector<Bytes> contents;
  for (const Bytes& frame : record.zstd_frames) {
    auto content = decompress_bytes(frame, kMaxDecompressedBytes);
    if (!content) return content.error();
    contents.push_back(std::move(*content));
  }
  ColumnReader columns{contents};
  std::vector<ArchivedBlock> archived_blocks;
  read_value(columns.get_column(block_column), archived_blocks);
  DecodedRun run;
  for (DigestCodec digests; ArchivedBlock & archived : archived_blocks) {
    for (BatchContent& batch : archived.batches) columns.restore_requests(batch.requests);
    run.blocks.push_back(digests.restore_digests(std::move(archived)));
    if (contents[event_column].empty()) continue;
    ArchivedResults& results = run.results.emplace_back();
    read_value(columns.get_column(receipt_column), results.request_references);
    read_value(columns.get_column(receipt_column), results.page_end_offsets);
    read_value(columns.get_column(event_column), results.events);
  }
  if (columns.has_failed()) return make_error("an archived run is malformed");
  return run;
}

Result<DecodedRun> decode_run(const ArchivedBlocks& record) {
  const auto content = decompress_bytes(record.zstd_frame, kMaxDecompressedBytes);
  if (!content) return content.error();
  auto archived_blocks = decode<std::vector<ArchivedBlock>>(*content);
  if (!archived_blocks) return make_error("an archived run is malformed");
  DecodedRun run;
  for (DigestCodec digests; ArchivedBlock & archived : *archived_blocks) {
    run.blocks.push_back(digests.restore_digests(std::move(archived)));
  }
  return run;
}

Result<ResultPages> decode_results(const Hash& chain_id, const DecodedRun& run, Height height) {
  const auto block = std::ranges::find(
      run.blocks, height, [](const CommittedBlock& committed) { return committed.full_block.block->height; });
  const auto index = static_cast<std::size_t>(block - run.blocks.begin());
  if (index >= run.results.size()) return make_error("an archived run lacks the results of height {}", height);
  const ArchivedResults& results = run.results[index];
  const std::vector<RequestId> ids = list_request_ids(chain_id, block->full_block);
  Reader events{results.events};
  Writer pages;
  std::uint64_t position = 0;
  for_each_encoded<std::int64_t>(results.request_references, [&](std::int64_t reference) {
    position += static_cast<std::uint64_t>(reference);
    Receipt receipt;
    if (reference != 0 && position - 1 < ids.size()) receipt.request_id = ids[position - 1];
    read_value(events, receipt.encoded_events);
    write_value(pages, receipt);
  });
  return ResultPages{pages.take_bytes(), results.page_end_offsets};
}

}  // namespace furrow::storage
