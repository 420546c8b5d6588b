#pragma once

#include "messages/committed_state.h"
#include "protocol/certificate.h"

// How storage and sync obtain a snapshot of the committed state. Execution keeps the state, and sends copies of its
// pieces.
namespace furrow {

enum class SnapshotOwner : std::uint8_t { storage, sync };

// To the executor: pin the state of the latest commit if its time is at least `min_time_ms`, and otherwise that of the
// first such commit. It replaces the owner's waiting request, if there is one. Answered by SnapshotPinned.
struct PinSnapshot {
  SnapshotOwner owner{};
  UnixTimeMs min_time_ms = 0;
};

// To the log writer or sync, which later sends one ReleaseSnapshot for it.
struct SnapshotPinned {
  std::shared_ptr<const QuorumCertificate> certificate;
  Bytes manifest;
  std::uint32_t chunk_count = 0;

  [[nodiscard]] const ExecutionHeader& get_header() const { return *certificate->data.committed_header; }
};

// The snapshot must be pinned, and `index` below its chunk count. Answered by SnapshotChunkRead.
struct ReadSnapshotChunk {
  SnapshotOwner owner{};
  Height height;
  std::uint32_t index = 0;
  std::optional<Height> base_height;  // Asks for the changes since this snapshot, which must be pinned too.
};

// To the snapshot writer or sync.
struct SnapshotChunkRead {
  Bytes chunk;
  std::optional<std::uint32_t> base_index;  // See ChunkDelta.
};

struct ReleaseSnapshot {
  Height height;
};

// From the executor.
struct HoldSnapshot {
  SnapshotOwner owner{};
  std::shared_ptr<const QuorumCertificate> certificate;
  std::shared_ptr<const Snapshot> snapshot;
};

// Input of the snapshot reader, the worker of execution that encodes pinned states off the executor's thread.
using SnapshotReaderInput = std::variant<HoldSnapshot, ReadSnapshotChunk, ReleaseSnapshot>;

}  // namespace furrow
