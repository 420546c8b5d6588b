#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/record.h"
#include "common/result.h"
#include "common/types.h"
#include "exchange_api/config.h"

namespace furrow {

// A validator's position in Genesis::validators. As a peer address, values from the validator count upward denote
// non-voting followers.
using PeerIndex = std::uint16_t;

// A leader's run of Genesis::term_length consecutive heights. Term 0 starts at height 1.
using Term = StrongInteger<struct TermTag, std::uint64_t>;

// Identifies the rules that turn a block into state and results. Validators propose and vote for blocks of
// Epoch::rules_version only. docs/upgrading.md describes the mechanism.
using RulesVersion = std::uint32_t;
inline constexpr RulesVersion kFirstRulesVersion = 1;
// The first version with the present state layout. src/exchange executes this version and all later ones.
inline constexpr RulesVersion kLayoutRulesVersion = 5;
inline constexpr RulesVersion kRulesVersion = 6;

// The latest version that this program can execute. A test build replaces max_rules_version.cpp.
[[nodiscard]] RulesVersion get_max_rules_version();
// Fails, with the remedy, if the chain has reached `version` and that exceeds `max_version`.
[[nodiscard]] Result<void> check_rules_support(RulesVersion version, RulesVersion max_version);

// Both formats have the members of Genesis. Epoch 0 has kLayoutRulesVersion with the first, and version 6 with the
// second.
inline constexpr std::uint32_t kMinGenesisFormatVersion = 4;
inline constexpr std::uint32_t kGenesisFormatVersion = 5;
inline constexpr std::uint32_t kDefaultMinBlockIntervalMs = 5;
inline constexpr std::size_t kMinValidatorCount = 4;
inline constexpr std::size_t kMaxValidatorCount = 1000;

// two_chain is Jolteon's rule. It commits one block interval sooner, but leaves execution one interval of slack instead
// of two. It is off because three_chain is the specified rule; choose it where latency matters more than peak
// throughput. See journal/commit-rule.md.
BOOST_DEFINE_ENUM_CLASS(CommitRule, three_chain, two_chain)

struct GenesisValidator {
  std::string name;
  PublicKey public_key;
  std::optional<PublicKey> operator_key;  // Signs changes. If absent, `public_key` does.
  FURROW_RECORD(GenesisValidator, name, public_key, operator_key)

  [[nodiscard]] const PublicKey& get_operator_key() const { return operator_key ? *operator_key : public_key; }
};

// Everything that all validators must agree on. Network addresses are node configuration, so they can change.
// A chain whose genesis file predates a parameter runs with that parameter's default.
struct Genesis {
  std::uint32_t format_version = kGenesisFormatVersion;
  std::string chain_name;
  std::vector<GenesisValidator> validators;
  CommitRule commit_rule = CommitRule::three_chain;
  // The time after which a block is due even without requests.
  std::uint32_t block_interval_ms = 250;
  // The least time between blocks. Chain lowers the default to block_interval_ms if that is less.
  std::uint32_t min_block_interval_ms = kDefaultMinBlockIntervalMs;
  std::uint32_t term_length = 4;
  // The most that a block's time may differ from a voter's clock.
  std::uint32_t max_clock_skew_ms = 2'000;
  // The longest round trip between two honest validators. A peer outside the nearest quorum counts for no more, so it
  // is also the most to which faulty validators can inflate the timers.
  std::uint32_t max_round_trip_ms = 250;
  // A request executes only in a block with block time <= expiry_ms <= block time + max_request_lifetime_ms.
  std::uint32_t max_request_lifetime_ms = 60'000;
  // Limits on the encoded batches of one block, and of a block with its uncommitted ancestors.
  std::uint32_t max_block_bytes = 24 * kMebibyte;
  std::uint32_t max_uncommitted_bytes = 96 * kMebibyte;
  // Limit on the actions of one block. 2 million a second at 250 ms blocks, and a fifth more to clear a backlog.
  std::uint32_t max_block_actions = 600'000;
  exchange::ExchangeConfig exchange;
  FURROW_RECORD(Genesis, format_version, chain_name, validators, commit_rule, block_interval_ms, min_block_interval_ms,
                term_length, max_clock_skew_ms, max_round_trip_ms, max_request_lifetime_ms, max_block_bytes,
                max_uncommitted_bytes, max_block_actions, exchange)
};

[[nodiscard]] Result<void> validate_genesis(const Genesis& genesis);

// Hashes the canonical form of the JSON `document`, so that a client needs no schema of the parameters.
[[nodiscard]] Hash compute_chain_id(std::uint32_t format_version, std::string_view document);

// A validator that is left out of the leader schedule before `until_term`.
struct Demotion {
  PeerIndex validator = 0;
  Term until_term;
  FURROW_RECORD(Demotion, validator, until_term)
};

using EpochNumber = std::uint64_t;

// Where an epoch starts, and what the earlier changes have set besides the members of Genesis.
struct Epoch {
  struct SoleChanges {
    std::uint64_t count = 0;
    UnixTimeMs refill_time_ms = 0;  // From then on, the operator has its whole burst of changes again.
  };

  EpochNumber number = 0;
  // The id and height of the previous epoch's closing block. Epoch 0 has the chain id and height 0.
  Hash id;
  Height root_height;
  Term first_term;
  RulesVersion rules_version = kRulesVersion;  // Of the blocks that are proposed in it.
  std::vector<Demotion> demotions;
  std::uint64_t quorum_change_count = 0;
  std::map<PeerIndex, SoleChanges> sole_changes;
  std::map<PeerIndex, std::string> addresses;  // They override the peers file.
};

// A chain's configuration in one epoch: a valid genesis with all earlier changes applied, and the derived values.
class Chain {
 public:
  explicit Chain(Genesis genesis);
  // A chain that an earlier release created. `genesis` holds its parameters in their current form.
  Chain(Genesis genesis, const Hash& id, std::string document, RulesVersion initial_rules_version);
  // The chain of `earlier` in another epoch.
  Chain(const Chain& earlier, Genesis configuration, Epoch epoch);

  [[nodiscard]] const Epoch& get_epoch() const { return epoch_; }
  [[nodiscard]] const Genesis& get_genesis() const { return genesis_; }
  // The JSON text of the genesis file without "chain_id", in the format_version in which the chain was created.
  [[nodiscard]] const std::string& get_document() const { return *document_; }
  // The rules version of the state at height 0.
  [[nodiscard]] RulesVersion get_initial_rules_version() const { return initial_rules_version_; }
  // The digest of the document, as in docs/encoding.md. It is also the block id of height 0.
  [[nodiscard]] const Hash& get_id() const { return id_; }
  [[nodiscard]] std::size_t get_validator_count() const { return genesis_.validators.size(); }
  [[nodiscard]] std::size_t get_max_faulty_count() const { return (get_validator_count() - 1) / 3; }
  [[nodiscard]] std::size_t get_quorum_size() const { return get_validator_count() - get_max_faulty_count(); }
  [[nodiscard]] bool is_validator(PeerIndex index) const { return index < get_validator_count(); }
  [[nodiscard]] const PublicKey& get_public_key(PeerIndex index) const { return genesis_.validators[index].public_key; }
  [[nodiscard]] std::optional<PeerIndex> find_validator(const PublicKey& public_key) const;
  [[nodiscard]] Duration get_block_interval() const { return std::chrono::milliseconds{genesis_.block_interval_ms}; }
  [[nodiscard]] Duration get_min_block_interval() const {
    return std::chrono::milliseconds{genesis_.min_block_interval_ms};
  }

  // Height 0 counts as term 0.
  [[nodiscard]] Term get_term(Height height) const {
    return {height.value == 0 ? 0 : (height.value - 1) / genesis_.term_length};
  }
  [[nodiscard]] Height get_first_height(Term term) const { return {term.value * genesis_.term_length + 1}; }

 private:
  Genesis genesis_;
  Hash id_;
  std::shared_ptr<const std::string> document_;
  RulesVersion initial_rules_version_;
  Epoch epoch_;
};

}  // namespace furrow
