#pragma once

#include "messages/link_table.h"

namespace furrow::consensus {

// What recent QCs and votes show about each validator. Validators see different signers in the QC of one block, so it
// guides only local choices: relays, successors and suspicions.
class Participation {
 public:
  // While a validator is demoted, every validator sends its latest vote to all peers this often.
  static constexpr Duration kVoteBroadcastPeriod = std::chrono::seconds{1};
  // A validator is silent if none of its votes was seen while QCs formed, this many and for this long.
  static constexpr std::size_t kSilentCertificateCount = 16;
  static constexpr Duration kSilenceTimeout = 4 * kVoteBroadcastPeriod;

  explicit Participation(const Chain& chain);

  // Call it once for each certified height.
  void record_certificate(const QuorumCertificate& certificate, MonotonicTime now);
  // A vote of `validator` has arrived, or its link has just opened.
  void record_activity(PeerIndex validator, MonotonicTime now);

  // The share of the recent QCs that `validator` signed, relative to the average share. The fastest validators sign
  // most.
  [[nodiscard]] double get_relative_share(PeerIndex validator) const { return entries_[validator].relative_share; }
  // The connected peers that signed the latest QC, by descending share.
  [[nodiscard]] std::vector<PeerIndex> list_fastest_peers(const LinkTable& links) const;
  // True for at most f validators, because all others signed the latest QC.
  [[nodiscard]] bool is_silent(PeerIndex validator) const;

 private:
  struct Entry {
    double relative_share = 1;
    bool has_signed_latest = false;
    // Since the last vote that was seen.
    std::size_t certificate_count = 0;
    MonotonicTime activity_time;
  };

  const Chain& chain_;
  std::vector<Entry> entries_;
  // Of the latest QC.
  MonotonicTime certificate_time_;
  bool were_votes_broadcast_ = false;
};

}  // namespace furrow::consensus
