#pragma once

#include <vector>

#include "crypto/kernel_target.h"
#include "crypto/sha2_kernel.h"
#include "crypto/signature.h"

namespace furrow::crypto::FURROW_KERNEL {

// A signature is the encoded point R, followed by the scalar S.
inline constexpr std::size_t kPointBytes = 32;

// Returns SHA-512(R || A || M) of each check.
[[nodiscard]] std::vector<Sha512Digest> hash_challenges(std::span<const SignatureCheck* const> checks);
[[nodiscard]] std::vector<Sha512Digest> hash_messages(std::span<const PrefixedMessage> messages);

}  // namespace furrow::crypto::FURROW_KERNEL
