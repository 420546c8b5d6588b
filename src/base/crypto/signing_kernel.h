#pragma once

#include "crypto/test_signer.h"

// The vector kernels behind test_signer.h. Each function requires at least one element.
namespace furrow::crypto {

// Returns the encoding of [scalar mod L]B for each of the little-endian `scalars`.
using BasePointMultiplier = std::vector<PublicKey>(std::span<const Sha512Digest> scalars);
using BatchSigner = void(std::span<SigningJob> jobs);

namespace avx2 {
BasePointMultiplier multiply_base_point;
BatchSigner sign_jobs;
}  // namespace avx2

namespace avx512 {
BasePointMultiplier multiply_base_point;
BatchSigner sign_jobs;
}  // namespace avx512

}  // namespace furrow::crypto
