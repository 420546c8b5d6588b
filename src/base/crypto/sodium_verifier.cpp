#include "crypto/sodium_verifier.h"

#include <sodium.h>

#include <optional>

namespace furrow::crypto {
namespace {

using Point = std::array<std::uint8_t, crypto_core_ed25519_BYTES>;
using Scalar = std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES>;
using WideScalar = std::array<std::uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES>;

constexpr Point kIdentity{1};
constexpr Scalar kCofactor{8};

// Returns [8]P if `encoding` is canonical and the order of P is above 8. libsodium's addition, unlike its
// multiplication, accepts every point on the curve, and its result is canonical.
std::optional<Point> multiply_by_cofactor(ByteView encoding) {
  Point point;
  if (crypto_core_ed25519_add(point.data(), encoding.data(), kIdentity.data()) != 0 ||
      !std::ranges::equal(point, encoding)) {
    return std::nullopt;
  }
  for (int count = 0; count < 3; ++count) crypto_core_ed25519_add(point.data(), point.data(), point.data());
  return point == kIdentity ? std::nullopt : std::optional{point};
}

Scalar reduce_scalar(ByteView bytes) {
  WideScalar padded{};
  std::ranges::copy(bytes, padded.begin());
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), padded.data());
  return scalar;
}

Scalar compute_challenge(ByteView commitment, const SignatureCheck& check) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : {commitment, check.public_key->get_view(), check.message})
    crypto_hash_sha512_update(&state, part.data(), part.size());
  WideScalar digest;
  crypto_hash_sha512_final(&state, digest.data());
  return reduce_scalar(digest);
}

// Tests [8 * S]B = [8]R + [h][8]A. A multiplication of a point of order L fails only if its result is the identity.
bool satisfies_cofactored_rule(const SignatureCheck& check) {
  const ByteView encoded_commitment = check.signature->get_view().first(sizeof(Point));
  const ByteView response = check.signature->get_view().last(sizeof(Scalar));
  if (!std::ranges::equal(reduce_scalar(response), response)) return false;
  const std::optional<Point> commitment = multiply_by_cofactor(encoded_commitment);
  const std::optional<Point> key = commitment ? multiply_by_cofactor(check.public_key->get_view()) : std::nullopt;
  if (!key) return false;

  Scalar scaled_response;
  crypto_core_ed25519_scalar_mul(scaled_response.data(), response.data(), kCofactor.data());
  Point left;
  if (crypto_scalarmult_ed25519_base_noclamp(left.data(), scaled_response.data()) != 0) left = kIdentity;
  const Scalar challenge = compute_challenge(encoded_commitment, check);
  Point right;
  if (crypto_scalarmult_ed25519_noclamp(right.data(), challenge.data(), key->data()) != 0) right = kIdentity;
  crypto_core_ed25519_add(right.data(), right.data(), commitment->data());
  return left == right;
}

class SodiumVerifier final : public Verifier {
 public:
  void verify_signatures(std::span<SignatureCheck> checks) const override {
    for (SignatureCheck& check : checks) {
      check.is_valid = crypto_sign_verify_detached(check.signature->data(), check.message.data(), check.message.size(),
                                                   check.public_key->data()) == 0 ||
                       (check.rule == SignatureRule::cofactored && satisfies_cofactored_rule(check));
    }
  }
};

}  // namespace

std::unique_ptr<Verifier> make_sodium_verifier() { return std::make_unique<SodiumVerifier>(); }

}  // namespace furrow::crypto
