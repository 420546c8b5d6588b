#include "crypto/signing_kernel.h"

#include "crypto/challenge.h"
#include "crypto/scalar_lanes.h"

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {
namespace {

// Sets the second half of each signature to (nonce + challenge * scalar) mod L.
void compute_responses(std::span<SigningJob> jobs, const Sha512Digest* nonces, const Sha512Digest* challenges) {
  for (std::size_t first = 0; first < jobs.size(); first += kLaneCount) {
    LaneSources nonce_sources;
    LaneSources challenge_sources;
    LaneSources key_sources;
    LaneDestinations destinations;
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      const std::size_t index = std::min(first + lane, jobs.size() - 1);
      nonce_sources[lane] = nonces[index].data();
      challenge_sources[lane] = challenges[index].data();
      key_sources[lane] = jobs[index].signer->get_expanded_key().data();
      destinations[lane] = jobs[index].signature.data();
    }
    const Scalar nonce = reduce_scalar(load_words(nonce_sources), load_words(nonce_sources, 32));
    const Scalar challenge = reduce_scalar(load_words(challenge_sources), load_words(challenge_sources, 32));
    Limbs<10> sum = multiply_limbs<10>(challenge, convert_radix<64, 52, 5>(load_words(key_sources)));
    for (std::size_t index = 0; index < nonce.size(); ++index) sum[index] += nonce[index];
    const auto words = convert_radix<52, 64, 8>(normalize_limbs(sum));
    const Scalar response =
        reduce_scalar({words[0], words[1], words[2], words[3]}, {words[4], words[5], words[6], words[7]});
    store_words(convert_radix<52, 64, 4>(response), destinations, kPointBytes);
  }
}

}  // namespace
}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL

namespace furrow::crypto::FURROW_KERNEL {

void sign_jobs(std::span<SigningJob> jobs) {
  std::vector<PrefixedMessage> messages;
  messages.reserve(jobs.size());
  for (const SigningJob& job : jobs)
    messages.push_back({job.signer->get_expanded_key().get_view().subspan(PrivateKey::size()), job.message.get_view()});
  const std::vector<Sha512Digest> nonces = hash_messages(messages);
  const std::vector<PublicKey> commitments = multiply_base_point(nonces);
  std::vector<SignatureCheck> checks(jobs.size());
  std::vector<const SignatureCheck*> check_pointers(jobs.size());
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    SigningJob& job = jobs[index];
    std::ranges::copy(commitments[index].bytes, job.signature.data());
    checks[index] = {&job.signer->get_public_key(), &job.signature, job.message.get_view()};
    check_pointers[index] = &checks[index];
  }
  compute_responses(jobs, nonces.data(), hash_challenges(check_pointers).data());
}

}  // namespace furrow::crypto::FURROW_KERNEL
