#include "common/clock.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

// Each request of this fixture fails a check of new requests.
class ResendTest : public GatewayTest {
 protected:
  EncodedRequest make_tagged_request() const {
    const crypto::Signer& signer = get_test_signer(FakeValidator::kTraderIndex);
    const exchange::RequestBody body{
        trader_key, {}, std::uint64_t{0xC6} << 56U, read_unix_time_ms() + 30'000, {exchange::Withdraw{1}}};
    return sign_request(validator.get_chain().get_id(), body, signer);
  }

  EncodedRequest make_forged_request() {
    EncodedRequest request = validator.make_request();
    request.bytes.back() ^= 1U;
    return request;
  }

  void expect_committed(const EncodedRequest& request) {
    client.send_frame(SubmitFrame{{request.bytes}});
    EXPECT_THAT(client.receive_frame<CommittedFrame>().request_ids, ElementsAre(request.id));
  }
};

TEST_F(ResendTest, ReturnsTheResultBeforeAnyOtherCheck) {
  const std::vector requests{make_tagged_request(), make_forged_request(),
                             validator.make_request(30'000, FakeValidator::kStrangerIndex)};
  for (const EncodedRequest& request : requests) validator.commit_block({{request.id}});
  for (const EncodedRequest& request : requests) expect_committed(request);

  validator.advance_block_time(50'000);
  validator.commit_block({});
  for (const EncodedRequest& request : requests) expect_committed(request);
  EXPECT_TRUE(validator.list_submitted_ids().empty());
}

TEST_F(ResendTest, StaleStateGivesNoPermanentRefusal) {
  const std::vector requests{make_tagged_request(), validator.make_request(600'000)};
  validator.deliver_message(SyncStatus{.is_syncing = true});
  for (const EncodedRequest& request : requests) validator.append_block({{request.id}});
  for (const EncodedRequest& request : requests) EXPECT_EQ(submit_refused_request(request.bytes), ErrorCode::syncing);

  validator.announce_commit();
  for (const EncodedRequest& request : requests) expect_committed(request);
  EXPECT_TRUE(validator.list_submitted_ids().empty());
}

}  // namespace
}  // namespace furrow::gateway
