// What a validator sends, lists and serves while its batches queue in its uplink.
#include "mempool/entry/batch_sealer.h"
#include "mempool/entry/batch_sender.h"
#include "mempool_fixture.h"

namespace furrow::mempool {
namespace {

using namespace std::chrono_literals;

class SlowUplinkTest : public MempoolFixture {
 protected:
  SlowUplinkTest() : MempoolFixture{7, kDefaultMinBlockIntervalMs, {.relay_threshold_bytes_per_s = 0}} {
    drops_probes = true;
  }

  // Afterwards the first probe has been open for 100 ms.
  void delay_first_probe() {
    ASSERT_FALSE(submit_request());
    ASSERT_EQ(count_batches_after(430ms), 1U);
  }
  void saturate_uplink() {
    delay_first_probe();
    driver.advance_time(UplinkMonitor::kMaxQueueDelay);
  }
  void answer_probe(std::uint64_t probe_number) {
    for (const PeerIndex peer : {1, 2, 3}) receive_message(peer, UplinkProbeReply{probe_number});
  }
  void seal_large_batches(int count) {
    for (; count > 0; --count) {
      for (int index = 0; index < 5; ++index) ASSERT_FALSE(submit_request(14'000));
      ASSERT_EQ(count_batches_after(10ms), 0U);
    }
  }
};

TEST_F(SlowUplinkTest, SplitsOverdueRequestsIntoSmallBatchesInOrder) {
  for (int count = 0; count < 10; ++count) ASSERT_FALSE(submit_request(10'000));
  driver.advance_time(170ms);
  Hash previous_digest;
  std::size_t request_count = 0;
  for (const auto& sent : take_sent<BatchMessage>()) {
    const Batch& batch = sent.message.batch;
    EXPECT_LE(batch.get_encoded_size(), BatchSealer::kMaxOverdueBatchBytes);
    EXPECT_EQ(batch->previous_digest, std::exchange(previous_digest, batch.get_digest()));
    for_each_request(*batch, [&](ByteView) { ++request_count; });
  }
  EXPECT_EQ(request_count, 10U);
}

TEST_F(SlowUplinkTest, BatchesWaitForADelayedProbeAndAllFollowATimelyReply) {
  delay_first_probe();
  seal_large_batches(3);
  answer_probe(1);
  EXPECT_EQ(count_batches_after(0ms), 3U);
}

TEST_F(SlowUplinkTest, EachLateProbeReleasesLimitedBytesAndNoExpiredBatch) {
  delay_first_probe();
  seal_large_batches(3);
  for (const std::uint64_t probe_number : {1, 2}) {
    EXPECT_EQ(count_batches_after(600ms), 0U);
    answer_probe(probe_number);
    EXPECT_EQ(count_batches_after(0ms), 1U);
  }
  EXPECT_EQ(count_batches_after(10s), 0U);
  answer_probe(3);
  EXPECT_EQ(count_batches_after(1s), 0U);
}

TEST_F(SlowUplinkTest, TimeWithoutACoreDoesNotCountAgainstAProbe) {
  delay_first_probe();
  for (int count = 0; count < 3; ++count) {
    driver.now.monotonic += 400ms;
    EXPECT_FALSE(submit_request());
  }
}

TEST_F(SlowUplinkTest, LeaderListsOnlyBatchesThatAQuorumHolds) {
  const Batch batch = receive_batch(make_batch(1));
  saturate_uplink();
  for (const PeerIndex peer : {1, 2, 3}) {
    receive_message(peer, AvailabilityHint{{batch.get_digest().get_prefix()}});
    receive_message(peer, OverdueReport{list_references({batch})});
  }
  driver.advance_time(200ms);
  EXPECT_TRUE(select_batches().empty());
  receive_message(4, AvailabilityHint{{batch.get_digest().get_prefix()}});
  EXPECT_EQ(select_batches(), list_references({batch}));
}

TEST_F(SlowUplinkTest, ServesOnlyBatchesThatABlockLists) {
  const Batch batch = receive_batch(make_batch(1));
  saturate_uplink();
  EXPECT_FALSE(is_held(batch));
  const Block block = make_block(1, {batch});
  driver.deliver_message(FetchPayload{block});
  EXPECT_TRUE(is_held(batch));
  commit_block(block);
  EXPECT_TRUE(is_held(batch));
}

}  // namespace
}  // namespace furrow::mempool
