#include "state/snapshot.h"

#include <immintrin.h>

#include <array>
#include <bit>

#include "common/assert.h"
#include "common/codec.h"
#include "crypto/cpu_features.h"

namespace furrow::state {
namespace {

constexpr std::uint32_t kChunkPositionCount = kHashedPageCount / kPagesPerChunk;
constexpr std::size_t kGroupSize = 8;
constexpr std::size_t kGroupsPerPage = kPageSize / kGroupSize;

// Returns one bit for each byte of a cache line.
std::uint64_t find_changed_bytes(const std::byte* line, const std::byte* base_line) {
  std::uint64_t equal_mask = 0;
  for (std::size_t offset = 0; offset < kCacheLineSize; offset += sizeof(__m128i)) {
    const __m128i bytes = _mm_load_si128(reinterpret_cast<const __m128i*>(line + offset));
    const __m128i base_bytes = _mm_load_si128(reinterpret_cast<const __m128i*>(base_line + offset));
    equal_mask |= static_cast<std::uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, base_bytes))) << offset;
  }
  return ~equal_mask;
}

// Most bytes of a page are the zero high bytes of integers. A packed page is one mask byte for each group of 8 bytes,
// with a bit set for each byte that differs from `base_page`, followed by those bytes.
void write_packed_page(Writer& writer, const std::byte* page, const std::byte* base_page) {
  std::array<std::uint8_t, kGroupsPerPage + kPageSize> packed;
  std::size_t size = kGroupsPerPage;
  for (std::size_t line = 0; line < kPageSize; line += kCacheLineSize) {
    std::uint64_t mask = find_changed_bytes(page + line, base_page + line);
    std::memcpy(&packed[line / kGroupSize], &mask, sizeof mask);
    for (; mask != 0; mask &= mask - 1) packed[size++] = static_cast<std::uint8_t>(page[line + std::countr_zero(mask)]);
  }
  writer.write_bytes({packed.data(), size});
}

// Both overwrite the bytes of `line` that `mask` selects with the reader's next bytes.
void read_packed_line(Reader& reader, std::uint64_t mask, std::uint8_t* line) {
  for (const std::uint8_t byte : reader.read_bytes(static_cast<unsigned>(std::popcount(mask)))) {
    line[std::countr_zero(mask)] = byte;
    mask &= mask - 1;
  }
}

[[gnu::target("avx512bw,avx512vbmi2,popcnt")]] void expand_packed_line(Reader& reader, std::uint64_t mask,
                                                                       std::uint8_t* line) {
  const ByteView bytes = reader.read_bytes(static_cast<unsigned>(__builtin_popcountll(mask)));
  if (bytes.empty()) return;
  _mm512_storeu_si512(line, _mm512_mask_expandloadu_epi8(_mm512_loadu_si512(line), mask, bytes.data()));
}

void read_packed_page(Reader& reader, std::uint8_t* page) {
  static const auto read_line = crypto::has_avx512_vbmi2() ? expand_packed_line : read_packed_line;
  const ByteView masks = reader.read_bytes(kGroupsPerPage);
  if (reader.has_failed()) return;
  std::array<std::uint64_t, kGroupsPerPage / sizeof(std::uint64_t)> mask_words{};
  std::memcpy(mask_words.data(), masks.data(), kGroupsPerPage);
  for (const std::uint64_t mask : mask_words) {
    read_line(reader, mask, page);
    page += kCacheLineSize;
  }
}

Result<Bytes> unpack_chunk(std::uint32_t position, ByteView encoded_chunk) {
  Bytes pages(kPagesPerChunk * kPageSize);
  Reader reader{encoded_chunk};
  while (reader.get_remaining_size() > 0) {
    read_packed_page(reader, &pages[reader.read_varint(kPagesPerChunk - 1) * kPageSize]);
  }
  if (reader.has_failed()) return make_error("snapshot chunk at position={} is malformed", position);
  return pages;
}

}  // namespace

Result<SnapshotManifest> verify_manifest(ByteView encoded_manifest, const Hash& state_hash) {
  auto manifest = decode<SnapshotManifest>(encoded_manifest);
  if (!manifest) return make_error("snapshot manifest of {} bytes is malformed", encoded_manifest.size());
  if (manifest->format_version != kSnapshotFormatVersion) {
    return make_error("snapshot format_version={} is not {}", manifest->format_version, kSnapshotFormatVersion);
  }
  Bytes digests(kChunkPositionCount * Hash::size());
  std::uint32_t min_position = 0;
  for (const ChunkDescriptor& chunk : manifest->chunks) {
    if (chunk.position < min_position || chunk.position >= kChunkPositionCount || chunk.digest == Hash{}) {
      return make_error("snapshot chunk position={} is out of order, out of range or empty", chunk.position);
    }
    min_position = chunk.position + 1;
    std::memcpy(&digests[chunk.position * Hash::size()], chunk.digest.data(), Hash::size());
  }
  if (compute_subtree_digest(digests) != state_hash) {
    return make_error("snapshot manifest does not match state_hash={}", state_hash);
  }
  return std::move(*manifest);
}

Bytes read_chunk(const PagePin& hashed_pin, std::uint32_t position, const PagePin* base_pin) {
  constexpr std::size_t kPrefetchDistance = 8;
  const PageLog& log = hashed_pin.pages->log;
  const PageIndex first_page = position * kPagesPerChunk;
  // The links show which pages can differ, unless a restore has replaced the store since the base.
  const bool is_base_of_other_store = base_pin != nullptr && base_pin->pages != hashed_pin.pages;
  const LayerNumber common_layer = base_pin == nullptr ? 0 : std::min(base_pin->layer, hashed_pin.layer);
  std::vector<PageIndex> pages;
  for (PageIndex page = first_page; page < first_page + kPagesPerChunk; ++page) {
    if (is_base_of_other_store || log.is_written_after(page, common_layer)) pages.push_back(page);
  }
  alignas(kCacheLineSize) std::array<std::byte, kPageSize> content;
  alignas(kCacheLineSize) std::array<std::byte, kPageSize> base_content{};
  Writer writer;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    log.prefetch_page(pages[std::min(index + kPrefetchDistance, pages.size() - 1)]);
    hashed_pin.read_page(pages[index], content);
    if (base_pin != nullptr) base_pin->read_page(pages[index], base_content);
    if (std::memcmp(content.data(), base_content.data(), kPageSize) == 0) continue;
    writer.write_varint(pages[index] - first_page);
    write_packed_page(writer, content.data(), base_content.data());
  }
  return writer.take_bytes();
}

Result<void> restore_chunk(Store& store, const ChunkDescriptor& descriptor, ByteView encoded_chunk) {
  const Result<VerifiedChunk> chunk = verify_chunk(descriptor, encoded_chunk);
  FURROW_RETURN_IF_ERROR(chunk);
  store.write_chunk(descriptor.position, chunk->get_pages());
  return {};
}

Result<VerifiedChunk> verify_chunk(const ChunkDescriptor& descriptor, ByteView encoded_chunk) {
  Result<Bytes> pages = unpack_chunk(descriptor.position, encoded_chunk);
  FURROW_RETURN_IF_ERROR(pages);
  SubtreeDigests digests = compute_subtree_digests(*pages);
  if (digests.back().front() != descriptor.digest) {
    return make_error("snapshot chunk at position={} does not match digest={}", descriptor.position, descriptor.digest);
  }
  return VerifiedChunk{*std::move(pages), std::move(digests)};
}

void write_verified_chunk(Store& store, std::uint32_t position, ByteView encoded_chunk) {
  const Result<Bytes> pages = unpack_chunk(position, encoded_chunk);
  FURROW_ASSERT(pages, "{}", pages.error().message);
  store.write_chunk(position, ChunkPages{std::as_bytes(std::span{*pages})});
}

void clear_chunk(Store& store, std::uint32_t position) {
  const std::vector<std::byte> zero_pages(ChunkPages::extent);
  store.write_chunk(position, ChunkPages{zero_pages});
}

}  // namespace furrow::state
