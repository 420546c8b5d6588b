#include "storage/archive_codec.h"

#include <zstd.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/assert.h"

namespace furrow::storage {
namespace {

// See journal/log-compaction.md.
constexpr int kCompressionLevel = 1;
constexpr std::size_t kEmptyBlockBytes = 256;
// A batch's reference and its invalid-signature indexes are each at most about as large as the batch.
constexpr std::size_t kMaxDecompressedBytes = 4 * kMaxArchivedRunBytes;

// The digest of each author's last batch in the run, or zero.
using LastDigests = boost::unordered_flat_map<PeerIndex, Hash>;

// Its own inverse. An honest author's previous_digest becomes zero, which compresses.
void mask_previous_digest(BatchContent& batch, const Hash& last_digest) {
  std::ranges::transform(batch.previous_digest.bytes, last_digest.bytes, batch.previous_digest.bytes.begin(),
                         std::bit_xor<std::uint8_t>{});
}

Result<std::vector<ArchivedBlock>> decode_frame(ByteView frame) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Errors are the two highest values.
  if (size > kMaxDecompressedBytes) return make_error("the archived blocks have no valid size");
  Bytes encoded(size);
  if (ZSTD_decompress(encoded.data(), encoded.size(), frame.data(), frame.size()) == size) {
    if (auto blocks = decode<std::vector<ArchivedBlock>>(encoded)) return std::move(*blocks);
  }
  return make_error("the archived blocks are malformed");
}

}  // namespace

std::size_t estimate_run_bytes(std::span<const CommittedBlock> blocks) {
  std::size_t size_bytes = blocks.size() * kEmptyBlockBytes;
  for (const CommittedBlock& block : blocks) {
    for (const Batch& batch : block.full_block.batches) size_bytes += batch.get_encoded_size();
  }
  return size_bytes;
}

ArchivedBlocks compress_blocks(std::span<const CommittedBlock> blocks) {
  LastDigests last_digests;
  std::vector<ArchivedBlock> archived_blocks;
  for (const auto& [full_block, header, invalid_signature_indexes] : blocks) {
    ArchivedBlock& archived =
        archived_blocks.emplace_back(ArchivedBlock{*full_block.block, {}, invalid_signature_indexes});
    for (BatchReference& reference : archived.block.batches) reference.digest = {};
    for (const Batch& batch : full_block.batches) {
      Hash& last_digest = last_digests[batch->author];
      mask_previous_digest(archived.batches.emplace_back(*batch), last_digest);
      last_digest = batch.get_digest();
    }
  }
  const Bytes encoded = encode(archived_blocks);
  FURROW_ASSERT(encoded.size() <= kMaxDecompressedBytes, "{} blocks take {} bytes", blocks.size(), encoded.size());
  Bytes frame(ZSTD_compressBound(encoded.size()));
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), encoded.data(), encoded.size(), kCompressionLevel);
  FURROW_ASSERT(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return {std::move(frame)};
}

Result<std::vector<CommittedBlock>> decompress_blocks(const ArchivedBlocks& record,
                                                      std::span<const ExecutionHeader> headers) {
  auto archived_blocks = decode_frame(record.zstd_frame);
  if (!archived_blocks) return archived_blocks.error();
  if (archived_blocks->size() != headers.size()) {
    return make_error("{} blocks are archived; expected {}", archived_blocks->size(), headers.size());
  }
  LastDigests last_digests;
  std::vector<CommittedBlock> blocks;
  for (auto& [content, batch_contents, invalid_signature_indexes] : *archived_blocks) {
    const ExecutionHeader& header = headers[blocks.size()];
    batch_contents.resize(content.batches.size());  // If the counts differ, so does the block id.
    std::vector<Batch> batches;
    for (BatchReference& reference : content.batches) {
      BatchContent& batch = batch_contents[batches.size()];
      Hash& last_digest = last_digests[batch.author];
      mask_previous_digest(batch, last_digest);
      last_digest = batches.emplace_back(std::move(batch)).get_digest();
      reference.digest = last_digest;
    }
    Block block{std::move(content)};
    if (block.get_digest() != header.block_id) {
      return make_error("the archived block of height {} has another block id", header.height);
    }
    blocks.push_back({{std::move(block), std::move(batches)}, header, std::move(invalid_signature_indexes)});
  }
  return blocks;
}

}  // namespace furrow::storage
