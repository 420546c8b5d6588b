#pragma once

#include <set>

#include "protocol/change.h"

// Which changes are valid, and what they do.
namespace furrow {

inline constexpr std::size_t kMaxValidatorNameBytes = 64;
inline constexpr std::size_t kMaxValidatorAddressBytes = 260;
// Each change pauses the chain, so an operator alone may make a burst of this many, and then one per interval.
inline constexpr std::uint64_t kSoleChangeBurstCount = 4;
inline constexpr std::uint64_t kSoleChangeIntervalMs = 86'400'000;

// Fails unless `name` has 1 to kMaxValidatorNameBytes printable ASCII characters.
[[nodiscard]] Result<void> validate_validator_name(std::string_view name);

[[nodiscard]] Hash hash_change(const Hash& chain_id, const Change& change);

// The value that Change::sequence must have. `sole_operator` is absent or a validator.
[[nodiscard]] std::uint64_t get_next_sequence(const Chain& chain, std::optional<PeerIndex> sole_operator);

// The keys that `change` sets, without repetitions. Each must sign it.
[[nodiscard]] std::vector<PublicKey> list_new_keys(const Change& change);

// The keys whose signatures authorize `change`.
[[nodiscard]] std::set<PublicKey> list_operator_keys(const Chain& chain, const Change& change);

// Removes the signatures that verify_change() refuses for their keys, and returns those keys.
std::vector<PublicKey> remove_unauthorized_signatures(const Chain& chain, SignedChange& signed_change);

// Checks everything but the signatures, for a closing block with `time_ms`.
[[nodiscard]] Result<void> validate_change(const Chain& chain, const Change& change, UnixTimeMs time_ms);
// validate_change, and the signatures.
[[nodiscard]] Result<void> verify_change(const Chain& chain, const crypto::Verifier& verifier,
                                         const SignedChange& signed_change, UnixTimeMs time_ms);

// Returns `chain` with the configuration and counters after `change`. It keeps Epoch's members that the block decides.
[[nodiscard]] Result<Chain> apply_change(const Chain& chain, const Change& change, UnixTimeMs time_ms);

// The validators whose public_key differs between two epochs, in ascending order.
[[nodiscard]] std::vector<PeerIndex> list_replaced_validators(const Chain& earlier, const Chain& later);

// The validators to which `change` gives another key.
[[nodiscard]] std::vector<PeerIndex> list_replaced_indexes(const Change& change);

}  // namespace furrow
