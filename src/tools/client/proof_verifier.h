#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "client/endpoint.h"
#include "crypto/ed25519.h"
#include "protocol/epoch_history.h"
#include "protocol/linked_headers.h"
#include "protocol/proof.h"

namespace furrow::client {

struct TrustedEpoch {
  Hash id;                          // The epoch's history id or its epoch id.
  std::vector<Endpoint> endpoints;  // The sources of the proofs that lead there.
};

// Verifies finality proofs from the genesis and the epoch proofs that it is given. Thread-safe: one instance serves a
// process, so the signatures of a certificate are checked once, however many connections deliver it.
class ProofVerifier {
 public:
  // Each cache drops its lowest height when it is full.
  static constexpr std::size_t kMaxCachedHeights = 4096;

  // With `trusted_epoch`, no certificate is valid before adopt_trusted_epochs().
  explicit ProofVerifier(Chain chain, std::optional<TrustedEpoch> trusted_epoch = std::nullopt,
                         std::unique_ptr<crypto::Verifier> signature_verifier = crypto::make_ed25519_verifier());

  // Of epoch 0.
  [[nodiscard]] const Chain& get_chain() const { return chain_; }
  [[nodiscard]] std::shared_ptr<const EpochHistory> get_epochs() const;
  // `proofs` end the epoch `first_number`, which is a known one, and the next ones.
  [[nodiscard]] Result<void> add_epoch_proofs(EpochNumber first_number, std::vector<EpochProof> proofs);
  // Null without a trusted epoch, and once the proofs lead there.
  [[nodiscard]] const TrustedEpoch* find_missing_epoch() const;
  // `epochs` end with the trusted epoch. Only the first call has an effect.
  void adopt_trusted_epochs(std::shared_ptr<const EpochHistory> epochs);
  [[nodiscard]] Result<void> check_trusted_epoch() const;
  // Held by a thread that downloads epoch proofs.
  [[nodiscard]] std::timed_mutex& get_download_mutex() { return download_mutex_; }
  [[nodiscard]] std::mutex& get_trusted_download_mutex() { return trusted_download_mutex_; }
  // It fails for a certificate of an unknown epoch too.
  [[nodiscard]] Result<void> verify_signatures(const QuorumCertificate& certificate);
  // The same, and the certified header must be among the linked ones if a signer's key was retired before the trusted
  // epoch, or if at most f signers still have their keys.
  [[nodiscard]] Result<void> verify_certificate(const QuorumCertificate& certificate);
  // Calls access(LinkedHeaders&) under the lock.
  auto access_linked_headers(const auto& access) {
    const std::scoped_lock lock{mutex_};
    return access(linked_headers_);
  }
  // Returns the proven header.
  [[nodiscard]] Result<ExecutionHeader> verify_finality(const FinalityProof& proof);
  // The first height for which two different headers were proven, which means that the chain's safety has failed.
  [[nodiscard]] std::optional<Height> get_conflicting_height() const;
  [[nodiscard]] std::optional<ExecutionHeader> find_highest_proven_header() const;
  // Of the larger cache.
  [[nodiscard]] std::size_t get_cached_height_count() const;
  // Counts the malformed frames, invalid proofs and other wrong answers of all clients that share this verifier.
  void record_wrong_answer() { ++wrong_answer_count_; }
  [[nodiscard]] std::uint64_t get_wrong_answer_count() const { return wrong_answer_count_; }

 private:
  const Chain chain_;
  const std::optional<TrustedEpoch> trusted_epoch_;
  const std::unique_ptr<crypto::Verifier> signature_verifier_;
  std::atomic<std::uint64_t> wrong_answer_count_ = 0;
  std::timed_mutex download_mutex_;
  std::mutex trusted_download_mutex_;
  mutable std::mutex mutex_;
  std::shared_ptr<const EpochHistory> epochs_ = std::make_shared<const EpochHistory>(chain_);
  std::shared_ptr<const EpochHistory> trusted_epochs_ = epochs_;
  bool is_trusted_epoch_missing_;
  LinkedHeaders linked_headers_;
  // By the vote's height, with every valid signature so far: each validator sends its own quorum of them.
  std::map<Height, QuorumCertificate> signed_votes_;
  std::map<Height, ExecutionHeader> proven_headers_;
  std::optional<Height> conflicting_height_;
};

}  // namespace furrow::client
