#pragma once

#include "common/codec.h"
#include "crypto/signature.h"
#include "exchange_api/actions.h"
#include "exchange_api/config.h"

// A signed request is encode(RequestBody) followed by a 64-byte signature by RequestBody::signer over the request's
// digest, SHA-256(Domain::request || chain id || encode(RequestBody)).
namespace furrow {

inline constexpr std::size_t kMaxRequestBytes = 16 * kKibibyte;

// The first 16 bytes of the request's digest, then its expiry_ms as a big-endian 64-bit integer. The expiry lets a
// validator locate the blocks that could hold the request, and declare it expired, from the id alone.
using RequestId = FixedBytes<24, struct RequestIdTag>;

[[nodiscard]] RequestId make_request_id(const Hash& digest, UnixTimeMs expiry_ms);
[[nodiscard]] UnixTimeMs get_expiry_ms(const RequestId& request_id);

struct SignedRequest {
  exchange::RequestBody body;
  Signature signature;
  FURROW_RECORD(SignedRequest, body, signature)
};

// The rules of a request's validity that need no state. The gateway refuses what execution would skip.

BOOST_DEFINE_ENUM_CLASS(RequestDefect, too_many_bytes, invalid_encoding, no_actions, too_many_actions, invalid_sequence)

// Returns nothing if `encoded_request` is well-formed. Unless the defect is too_many_bytes or invalid_encoding,
// `request` receives the decoded value.
[[nodiscard]] std::optional<RequestDefect> check_request_form(ByteView encoded_request, SignedRequest& request);

// Returns whether a request that expires at `expiry_ms` may execute at `time_ms`.
[[nodiscard]] constexpr bool is_within_lifetime(UnixTimeMs expiry_ms, UnixTimeMs time_ms,
                                                std::uint32_t max_lifetime_ms) {
  return expiry_ms >= time_ms && expiry_ms - time_ms <= max_lifetime_ms;
}

// The bridge and the oracles sign without an account.
[[nodiscard]] bool is_system_key(const exchange::ExchangeConfig& config, const PublicKey& key);

// `encoded_request` is a whole encoded SignedRequest.
[[nodiscard]] Hash compute_request_digest(const Hash& chain_id, ByteView encoded_request);

// Returns the zero key if `encoded_request` is too short.
[[nodiscard]] inline PublicKey read_signer(ByteView encoded_request) {
  PublicKey signer;
  if (encoded_request.size() >= PublicKey::size())
    std::memcpy(signer.data(), encoded_request.data(), PublicKey::size());
  return signer;
}

struct EncodedRequest {
  RequestId id;
  Bytes bytes;
};

[[nodiscard]] EncodedRequest sign_request(const Hash& chain_id, const exchange::RequestBody& body,
                                          const crypto::Signer& signer);

}  // namespace furrow
