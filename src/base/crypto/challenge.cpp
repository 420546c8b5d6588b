#include "crypto/challenge.h"

// The EVP interface allocates memory for each message (journal/sha256.md).
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace furrow::crypto::FURROW_KERNEL {

std::vector<Sha512Digest> hash_challenges(std::span<const SignatureCheck* const> checks) {
  std::vector<std::array<std::uint8_t, 2 * kPointBytes>> prefixes(checks.size());
  std::vector<PrefixedMessage> messages;
  messages.reserve(checks.size());
  for (const SignatureCheck* check : checks) {
    auto& prefix = prefixes[messages.size()];
    std::memcpy(prefix.data(), check->signature->data(), kPointBytes);
    std::memcpy(prefix.data() + kPointBytes, check->public_key->data(), kPointBytes);
    messages.push_back({prefix, check->message});
  }
  return hash_messages(messages);
}

std::vector<Sha512Digest> hash_messages(std::span<const PrefixedMessage> messages) {
  std::vector<Sha512Digest> digests(messages.size());
#ifdef FURROW_KERNEL_AVX2
  for (std::size_t index = 0; index < messages.size(); ++index) {
    SHA512_CTX context;
    SHA512_Init(&context);
    for (const ByteView part : {messages[index].prefix, messages[index].body})
      SHA512_Update(&context, part.data(), part.size());
    SHA512_Final(digests[index].data(), &context);
  }
#else
  compute_sha512_in_lanes(messages, digests);
#endif
  return digests;
}

}  // namespace furrow::crypto::FURROW_KERNEL
