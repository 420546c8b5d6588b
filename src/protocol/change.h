#pragma once

#include "exchange_api/changes.h"
#include "protocol/certificate.h"

// The records with which operators change a chain's configuration. docs/epochs.md states the rules.
namespace furrow {

// Sets the members that are present, for the validator at `index`.
struct UpdateValidator {
  static constexpr std::string_view kName = "update_validator";
  PeerIndex index = 0;
  std::optional<std::string> name;
  std::optional<PublicKey> public_key;
  std::optional<PublicKey> operator_key;
  std::optional<std::string> address;  // host:port
  FURROW_RECORD(UpdateValidator, index, name, public_key, operator_key, address)
};

// Starts the next rules version. It is the only operation of its change, so that every outdated node can decode that.
struct ActivateRules {
  static constexpr std::string_view kName = "activate_rules";
  RulesVersion rules_version = 0;
  // A leader proposes the change only while this many validators signal that they support the version.
  std::uint16_t min_signal_count = 0;
  FURROW_RECORD(ActivateRules, rules_version, min_signal_count)
};

// The alternatives are on the wire: append only.
using ChangeOperation = std::variant<UpdateValidator, exchange::UpdateExchange, ActivateRules>;

struct Change {
  // The validator whose operator alone authorizes the change. If absent, a quorum of operators does.
  std::optional<PeerIndex> sole_operator;
  // The number of earlier changes with the same `sole_operator`.
  std::uint64_t sequence = 0;
  // The latest time of the closing block.
  UnixTimeMs deadline_ms = 0;
  std::vector<ChangeOperation> operations;
  FURROW_RECORD(Change, sole_operator, sequence, deadline_ms, operations)
};

// A valid change has at most one.
[[nodiscard]] inline const exchange::UpdateExchange* find_exchange_update(const Change& change) {
  for (const ChangeOperation& operation : change.operations) {
    if (const auto* update = std::get_if<exchange::UpdateExchange>(&operation)) return update;
  }
  return nullptr;
}

[[nodiscard]] inline const ActivateRules* find_rules_activation(const Change& change) {
  return change.operations.empty() ? nullptr : std::get_if<ActivateRules>(&change.operations.front());
}

// `signature` is over hash_change.
struct ChangeSignature {
  PublicKey public_key;
  Signature signature;
  FURROW_RECORD(ChangeSignature, public_key, signature)
};

// Signed by the authorizing operators, and by every key that the change introduces.
struct SignedChange {
  Change change;
  std::vector<ChangeSignature> signatures;
  FURROW_RECORD(SignedChange, change, signatures)
};

// The content of a closing block, which is the last block of its epoch if it commits.
struct EpochEnd {
  SignedChange signed_change;
  // The next epoch starts with these: the parent's, without hand-overs and replaced validators.
  std::vector<Demotion> demotions;
  FURROW_RECORD(EpochEnd, signed_change, demotions)
};

}  // namespace furrow
