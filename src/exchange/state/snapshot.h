#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/record.h"
#include "common/result.h"
#include "state/store.h"
#include "state/tree_digest.h"

// A snapshot is a manifest and one chunk for each of its entries. docs/execution.md specifies the format.
namespace furrow::state {

inline constexpr std::uint32_t kSnapshotFormatVersion = 1;

struct ChunkDescriptor {
  std::uint32_t position = 0;  // The index of the chunk's first page, divided by kPagesPerChunk.
  Hash digest;                 // The state tree's node that covers exactly these pages.
  FURROW_RECORD(ChunkDescriptor, position, digest)
};

// The chunks that are not all zero, in ascending position.
struct SnapshotManifest {
  std::uint32_t format_version = kSnapshotFormatVersion;
  std::vector<ChunkDescriptor> chunks;
  FURROW_RECORD(SnapshotManifest, format_version, chunks)
};

// Decodes untrusted bytes. Exactly one manifest is accepted for a state hash.
[[nodiscard]] Result<SnapshotManifest> verify_manifest(ByteView encoded_manifest, const Hash& state_hash);

// Thread-safe. With `base_pin`, it returns only the bytes that differ from that state. Appended to an encoding of the
// base's chunk, they give an encoding of this one.
[[nodiscard]] Bytes read_chunk(const PagePin& hashed_pin, std::uint32_t position, const PagePin* base_pin = nullptr);

// Verifies untrusted bytes against `descriptor` and writes the pages to the open layer of `store`, in which they must
// still be zero. After an error the store is unchanged.
[[nodiscard]] Result<void> restore_chunk(Store& store, const ChunkDescriptor& descriptor, ByteView encoded_chunk);

struct VerifiedChunk {
  Bytes pages;
  SubtreeDigests digests;

  [[nodiscard]] ChunkPages get_pages() const { return ChunkPages{std::as_bytes(std::span{pages})}; }
};

// The two halves of restore_chunk().
[[nodiscard]] Result<VerifiedChunk> verify_chunk(const ChunkDescriptor& descriptor, ByteView encoded_chunk);
void write_verified_chunk(Store& store, std::uint32_t position, ByteView encoded_chunk);

// Undoes restore_chunk().
void clear_chunk(Store& store, std::uint32_t position);

}  // namespace furrow::state
