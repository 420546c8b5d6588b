#pragma once

#include "protocol/epoch_history.h"

namespace furrow {

struct EpochValidator {
  PeerIndex index = 0;
  std::string name;
  PublicKey public_key;
  PublicKey operator_key;
  std::optional<std::string> address;  // Absent unless a change has set it.
  std::uint64_t next_sequence = 0;     // Of a change that its operator alone signs.
  FURROW_RECORD(EpochValidator, index, name, public_key, operator_key, address, next_sequence)
};

// The answer to GET /v1/epochs. The members before `from` describe the latest epoch, and are not proven.
struct EpochPage {
  static constexpr std::size_t kTargetBytes = 256 * kKibibyte;

  EpochNumber epoch = 0;
  Hash epoch_id;
  Height root_height;
  std::uint64_t next_sequence = 0;
  RulesVersion rules_version = 0;
  // The linked validators, this one included, that support a later version. It is 0 on a follower.
  std::uint16_t signal_count = 0;
  std::vector<EpochValidator> validators;
  EpochNumber from = 0;  // The epoch that the first proof ends.
  std::vector<EpochProof> proofs;
  std::vector<Bytes> encoded_blocks;  // Of `proofs`, for clients that have no encoder of blocks.
  Hash history_id;                    // Of the latest epoch, and not proven either.
  FURROW_RECORD(EpochPage, epoch, epoch_id, root_height, next_sequence, rules_version, signal_count, validators, from,
                proofs, encoded_blocks, history_id)
};

}  // namespace furrow
