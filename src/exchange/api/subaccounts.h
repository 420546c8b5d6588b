#pragma once

// A subaccount is an ordinary account whose owner key is derived from its parent's:
//
//   index (2 bytes, little-endian) || bytes 2 to 25 of the parent's key || "subacc"
//
// Nobody can sign for that key, and finding another private key with the same 24 bytes is harder than breaking Ed25519.
// So a request alone shows whether its signer is the parent, before the subaccount exists and without a lookup.

#include <bit>

#include "exchange_api/actions.h"
#include "exchange_api/config.h"

namespace furrow::exchange {

using SubaccountIndex = std::uint16_t;

// By the clients' convention, this plus a market's index is the subaccount of an isolated position in that market.
inline constexpr SubaccountIndex kFirstIsolatedSubaccount = 1'000;
// It bounds the size of the parent's state proof.
inline constexpr SubaccountIndex kMaxSubaccountCount = kFirstIsolatedSubaccount + kMaxMarketCount;

namespace subaccount_layout {

static_assert(std::endian::native == std::endian::little);
using Words = std::array<std::uint64_t, 4>;
inline constexpr std::uint64_t kIndexMask = 0xFFFF;           // Of the first word.
inline constexpr std::uint64_t kTag = 0x6363'6162'7573'0000;  // Of the last word.

}  // namespace subaccount_layout

[[nodiscard]] inline PublicKey derive_subaccount_key(const PublicKey& parent_key, SubaccountIndex index) {
  using namespace subaccount_layout;
  auto words = std::bit_cast<Words>(parent_key);
  words.front() = (words.front() & ~kIndexMask) | index;
  words.back() = (words.back() & kIndexMask) | kTag;
  return std::bit_cast<PublicKey>(words);
}

[[nodiscard]] inline bool is_subaccount_key(const PublicKey& key) {
  using namespace subaccount_layout;
  return (std::bit_cast<Words>(key).back() & ~kIndexMask) == kTag;
}

// Requires is_subaccount_key().
[[nodiscard]] inline SubaccountIndex get_subaccount_index(const PublicKey& key) {
  return static_cast<SubaccountIndex>(key.get_prefix());
}

[[nodiscard]] inline bool is_parent_key(const PublicKey& parent_key, const PublicKey& key) {
  return is_subaccount_key(key) && !is_subaccount_key(parent_key) &&
         derive_subaccount_key(parent_key, get_subaccount_index(key)) == key;
}

// Returns whether the signer has all rights over the request's account: it is the owner key, or that of the parent.
[[nodiscard]] inline bool is_signed_by_owner(const RequestBody& request) {
  using subaccount_layout::Words;
  if (!request.owner) return true;
  // A trade key differs in this word, so its requests need no call of memcmp.
  if (std::bit_cast<Words>(*request.owner)[1] != std::bit_cast<Words>(request.signer)[1]) return false;
  return *request.owner == request.signer || is_parent_key(request.signer, *request.owner);
}

}  // namespace furrow::exchange
