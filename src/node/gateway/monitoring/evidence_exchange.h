#pragma once

#include <set>

#include "common/token_bucket.h"
#include "messages/component.h"

namespace furrow::gateway {

// Keeps the evidence of equivocations, and passes that against current keys to every peer, so that each operator and
// follower has it. For the I/O thread only.
class EvidenceExchange {
 public:
  // For each key. Further evidence proves nothing new.
  static constexpr std::size_t kMaxCountPerKey = 4;

  // Both arguments outlive this object. `epochs` stays current.
  EvidenceExchange(const ComponentContext& context, const SharedEpochs& epochs) : context_{context}, epochs_{epochs} {}

  // From this node's consensus or storage.
  void add_own_evidence(const Equivocation& equivocation);
  void handle_report(PeerIndex peer, const EvidenceReport& report, MonotonicTime now);
  // Handles the reports that have arrived before the proof of their epoch.
  void start_epoch(MonotonicTime now);
  void handle_link_change(LinkChanged change);

  [[nodiscard]] std::vector<Equivocation> list_equivocations() const;
  // Whether there is evidence against the validator's current key.
  [[nodiscard]] bool has_equivocated(PeerIndex validator) const { return find_current_report(validator) != nullptr; }

 private:
  [[nodiscard]] std::size_t count_reports(const PublicKey& key) const;
  [[nodiscard]] const PublicKey& get_accused_key(const EvidenceReport& report) const;
  [[nodiscard]] const EvidenceReport* find_current_report(PeerIndex validator) const;
  void add_report(EvidenceReport report);

  const ComponentContext& context_;
  const SharedEpochs& epochs_;
  std::vector<EvidenceReport> reports_;
  std::set<PeerIndex> linked_peers_;
  // By peer and accused validator: the unverified reports of later epochs, which a peer sends only once on a link.
  std::map<PeerIndex, std::map<PeerIndex, EvidenceReport>> deferred_reports_;
  // By peer: the reports that need a verification.
  std::map<PeerIndex, TokenBucket> verification_buckets_;
};

}  // namespace furrow::gateway
