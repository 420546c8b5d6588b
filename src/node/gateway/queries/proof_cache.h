#pragma once

#include <deque>
#include <list>

#include "gateway/queries/state_frames.h"
#include "gateway/transport/share.h"

namespace furrow::gateway {

// Retains what proves further queries against a header that a client has verified: the states that have been used, and
// the provers of answers with several parts. Their memory grows with the later actions, which the size of the later
// results measures. For the I/O thread only.
class ProofCache {
 public:
  static constexpr Duration kMaxStateAge = std::chrono::seconds{1};
  // About 80,000 actions, for which a state retains 80 MB.
  static constexpr std::uint64_t kMaxStateResultBytes = 4 * kMebibyte;
  // Clients share this many as Resource::provers.
  static constexpr std::size_t kMaxProverCount = 32;
  static constexpr Duration kMaxProverIdleTime = std::chrono::seconds{10};
  // Summed over the provers. Beyond it, the address with the largest sum loses its oldest.
  static constexpr std::uint64_t kMaxProverResultBytes = 64 * kMebibyte;

  // `source` is the committed state.
  void add_state(const CertifiedState& source, MonotonicTime now);
  [[nodiscard]] const CertifiedState* find_state(Height height) const;
  // Each address that uses a prover has its own entry. Adds none if `share` has used up its part of the limit.
  void add_prover(const CertifiedProver& prover, const SharePointer& share, MonotonicTime now);
  [[nodiscard]] const CertifiedProver* use_prover(const exchange::StateQuery& query, Height height, MonotonicTime now);

  void handle_commit(std::size_t result_bytes, MonotonicTime now);
  // The committed state has advanced by an unknown amount.
  void clear_entries();

 private:
  struct StateEntry {
    CertifiedState source;
    MonotonicTime add_time;
    std::uint64_t result_offset = 0;
  };
  struct ProverEntry {
    CertifiedProver prover;
    MonotonicTime use_time;
    std::uint64_t result_offset = 0;
    std::size_t address_hash = 0;
    Reservation reservation;
  };

  // The address that must lose a prover, if those exceed kMaxProverResultBytes.
  [[nodiscard]] std::optional<std::size_t> find_excess_address() const;

  std::deque<StateEntry> states_;
  std::list<ProverEntry> provers_;
  std::uint64_t result_offset_ = 0;  // The size of all committed results so far.
};

}  // namespace furrow::gateway
