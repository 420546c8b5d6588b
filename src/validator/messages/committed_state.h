#pragma once

#include "exchange_api/queries.h"
#include "protocol/execution_header.h"
#include "protocol/request.h"
#include "protocol/state_proof.h"

namespace furrow {

// A chunk, or with `base_index` the bytes to append to that chunk of another snapshot.
struct ChunkDelta {
  Bytes bytes;
  std::optional<std::uint32_t> base_index;
};

// A manifest and its chunks, each at most kMaxSnapshotPieceBytes and equal on all honest validators. Thread-safe.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  [[nodiscard]] virtual Bytes read_manifest() const = 0;
  [[nodiscard]] virtual std::uint32_t get_chunk_count() const = 0;
  [[nodiscard]] virtual Bytes read_chunk(std::uint32_t index) const = 0;
  [[nodiscard]] virtual ChunkDelta read_chunk_delta(std::uint32_t index, const Snapshot& base) const = 0;
};

// The proof of one query at one height. Thread-safe. Like a Snapshot, it retains far less memory than a CommittedState.
class StateProver {
 public:
  virtual ~StateProver() = default;

  [[nodiscard]] virtual std::uint32_t get_part_count() const = 0;
  // `part_index` is below get_part_count().
  [[nodiscard]] virtual StateProof prove_part(std::uint32_t part_index) const = 0;
};
using SharedProver = std::shared_ptr<const StateProver>;
using exchange::ProofRefusal;

// An immutable view of the whole state after one committed block. Thread-safe, and reading never blocks execution.
// Only execution and the gateway hold one. Holding it retains the old page versions that it needs, so drop it promptly.
class CommittedState {
 public:
  virtual ~CommittedState() = default;

  [[nodiscard]] virtual const ExecutionHeader& get_header() const = 0;
  [[nodiscard]] virtual const exchange::ExchangeReader& get_exchange() const = 0;
  // The height at which a request executed. Exact for requests whose expiry is at least this state's block time.
  [[nodiscard]] virtual std::optional<Height> find_request_height(const RequestId& request_id) const = 0;
  // The snapshot retains far less memory than this object, so hold only the snapshot while writing it.
  [[nodiscard]] virtual std::shared_ptr<const Snapshot> create_snapshot() const = 0;
  [[nodiscard]] virtual Result<SharedProver, ProofRefusal> create_prover(const exchange::StateQuery& query) const = 0;
};
using SharedState = std::shared_ptr<const CommittedState>;

inline constexpr std::size_t kMaxSnapshotPieceBytes = 2 * kMebibyte;

}  // namespace furrow
