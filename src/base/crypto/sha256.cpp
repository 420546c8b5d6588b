#include "crypto/sha256.h"

// The EVP interface that supersedes SHA256_Init allocates memory for each message (journal/sha256.md).
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include "common/assert.h"
#include "crypto/cpu_features.h"
#include "crypto/sha2_kernel.h"

namespace furrow::crypto {
namespace {

// Below this count too many of the 16 lanes are idle for the kernel to be faster than OpenSSL.
constexpr std::size_t kMinKernelMessageCount = 6;

}  // namespace

Hash compute_sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
  Hash digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

void compute_sha256_many(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests) {
  FURROW_ASSERT(messages.size() == digests.size(), "{} messages but {} digests", messages.size(), digests.size());
  if (messages.size() >= kMinKernelMessageCount && has_avx512_ifma()) {
    compute_sha256_in_lanes(prefix, messages, digests);
    return;
  }
  if (messages.size() > 1 && has_sha_extensions()) return compute_sha256_in_pairs(prefix, messages, digests);
  for (std::size_t index = 0; index < messages.size(); ++index) {
    digests[index] = compute_sha256({prefix, messages[index]});
  }
}

}  // namespace furrow::crypto
