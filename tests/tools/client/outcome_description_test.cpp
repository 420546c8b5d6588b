#include <gmock/gmock.h>

#include "client/blocking_client.h"
#include "crypto/ed25519.h"

namespace furrow::client {
namespace {

TEST(OutcomeDescriptionTest, UnknownOutcomeNamesTheIdAndExpiryOfARenewedCancel) {
  const crypto::Ed25519Signer signer{crypto::PrivateKey{}};
  const auto make_version = [&](UnixTimeMs expiry_ms, VersionKind kind) {
    return RequestVersion{
        sign_request(Hash{}, {signer.get_public_key(), {}, 0, expiry_ms, {exchange::CancelAll{}}}, signer), kind};
  };
  const UnixTimeMs expiry_ms = read_unix_time_ms() + 3'600'000;
  const std::vector versions{make_version(1, VersionKind::full), make_version(expiry_ms, VersionKind::full),
                             make_version(expiry_ms + 1, VersionKind::no_op)};
  EXPECT_THAT(
      describe_outcome(versions[0].request.id, {.status = FinalStatus::unanswered, .sent_versions = versions}),
      ::testing::EndsWith(fmt::format("until Unix time {} ms, or as request {}", expiry_ms, versions[1].request.id)));
}

}  // namespace
}  // namespace furrow::client
