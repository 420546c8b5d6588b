#include "crypto/test_signer.h"

#include <gtest/gtest.h>

namespace furrow::crypto {
namespace {

class TestSignerTest : public testing::TestWithParam<SigningKernel> {};

TEST_P(TestSignerTest, GivesTheKeysAndSignaturesOfLibsodium) {
  for (const std::size_t job_count : {0, 1, 3, 4, 7, 8, 9, 1'000}) {
    std::vector<PrivateKey> private_keys(job_count);
    std::ranges::generate(private_keys, generate_private_key);
    const std::vector<TestSigner> signers = TestSigner::derive_signers(private_keys, GetParam());
    std::vector<SigningJob> jobs;
    jobs.reserve(job_count);
    for (const TestSigner& signer : signers) jobs.push_back({&signer, Hash{generate_private_key().bytes}});
    sign_in_batch(jobs, GetParam());
    for (std::size_t index = 0; index < job_count; ++index) {
      const Ed25519Signer reference{private_keys[index]};
      const Signature expected = reference.sign_message(jobs[index].message.get_view());
      ASSERT_EQ(signers[index].get_public_key(), reference.get_public_key());
      ASSERT_EQ(jobs[index].signature, expected);
      ASSERT_EQ(signers[index].sign_message(jobs[index].message.get_view()), expected);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kernels, TestSignerTest,
                         testing::Values(SigningKernel::libsodium, SigningKernel::avx2, SigningKernel::avx512));

}  // namespace
}  // namespace furrow::crypto
