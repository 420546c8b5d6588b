#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "protocol/proof.h"

namespace furrow::client {

// Verifies finality proofs from the genesis alone. Thread-safe: one instance serves a process, so the signatures of a
// certificate are checked once, however many connections deliver it.
class ProofVerifier {
 public:
  // Each cache drops its lowest height when it is full.
  static constexpr std::size_t kMaxCachedHeights = 4096;

  explicit ProofVerifier(Chain chain);

  [[nodiscard]] const Chain& get_chain() const { return chain_; }
  // Returns the proven header.
  [[nodiscard]] Result<ExecutionHeader> verify_finality(const FinalityProof& proof);
  // The first height for which two different headers were proven, which means that the chain's safety has failed.
  [[nodiscard]] std::optional<Height> get_conflicting_height() const;
  [[nodiscard]] std::optional<ExecutionHeader> find_highest_proven_header() const;
  // Counts the malformed frames, invalid proofs and other wrong answers of all clients that share this verifier.
  void record_wrong_answer() { ++wrong_answer_count_; }
  [[nodiscard]] std::uint64_t get_wrong_answer_count() const { return wrong_answer_count_; }

 private:
  const Chain chain_;
  const std::unique_ptr<crypto::Verifier> signature_verifier_;
  std::atomic<std::uint64_t> wrong_answer_count_ = 0;
  mutable std::mutex mutex_;
  std::map<Height, VoteData> certified_votes_;
  std::map<Height, ExecutionHeader> proven_headers_;
  std::optional<Height> conflicting_height_;
};

}  // namespace furrow::client
