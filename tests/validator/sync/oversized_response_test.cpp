#include "sync/block_download.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

// The parameter is the validator count.
class OversizedResponseTest : public SyncFixture, public ::testing::WithParamInterface<PeerIndex> {
 protected:
  OversizedResponseTest() : SyncFixture{GetParam()} {}

  // A third of the peers pass each response to a `Request` through `change_response`, which returns its delay.
  template <typename Request>
  void set_fault(const std::function<Duration(const Request&, SyncResponseBody&)>& change_response) {
    for (PeerIndex peer = 1; peer < GetParam(); peer += 3) {
      behaviors[peer] = [this, change_response](SyncPeerMessage& message) {
        auto* const response = std::get_if<SyncResponse>(&message);
        if (response == nullptr) return Duration{};
        const auto sent = std::ranges::find(requests, response->request_id, &SyncRequest::request_id);
        const auto* const request = std::get_if<Request>(&sent->body);
        return request == nullptr ? Duration{} : change_response(*request, response->body);
      };
    }
  }

  [[nodiscard]] std::int64_t count_oversized_responses() {
    return client->metrics.get_counter("sync_oversized_responses_total", "").get();
  }
};

TEST_P(OversizedResponseTest, LongProofIsIgnoredWhileOtherPeersHaveShortOnes) {
  chain.append_commits(30, {.block_count = 16, .batch_count = 0});
  server_options.sync.response_bytes = 1;
  set_fault<HeadersRequest>([this](const HeadersRequest& request, SyncResponseBody& body) {
    FinalityProof proof{.certificate = *chain.commits.back().certificate};
    for (const auto& [committed, results] : chain.list_blocks()) {
      const Height height = committed.header.height;
      if (height > request.heights.after && height < chain.get_height()) proof.headers.push_back(committed.header);
    }
    body.emplace<HeadersResponse>().proofs.push_back(std::move(proof));
    return 0ms;
  });
  EXPECT_LT(connect_and_catch_up(), 4s);
  EXPECT_GT(count_oversized_responses(), 0);
  for (const StoreCommit& commit : client->list_messages<GatewayInput, StoreCommit>()) {
    EXPECT_LE(commit.blocks.size(), BlockDownload::kExpectedProofBlocks);
  }
}

TEST_P(OversizedResponseTest, LongProofIsAcceptedIfNoPeerHasAShorterOne) {
  chain.append_commit({.block_count = 5 * BlockDownload::kExpectedProofBlocks, .batch_count = 0});
  EXPECT_LT(connect_and_catch_up(), 1s);
  EXPECT_EQ(count_restored_snapshots(), 0U);
  EXPECT_EQ(count_invalid_responses(), 0);
}

TEST_P(OversizedResponseTest, CommitOfMoreHeadersThanOneResponseHoldsIsDownloadedAndBackfilled) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "kMaxHeadersPerResponse blocks take minutes under a sanitizer";
#endif
  chain.append_commit({.block_count = kMaxHeadersPerResponse + 9, .batch_count = 0});
  set_fault<HeadersRequest>([](const HeadersRequest& /*request*/, SyncResponseBody& body) {
    auto* const response = std::get_if<HeadersResponse>(&body);
    if (response != nullptr && !response->preceding_headers.empty()) ++response->preceding_headers.front().time_ms;
    return 0ms;
  });
  options.sync.snapshot_sync_gap_bytes = 1024 * kMebibyte;
  for (const std::size_t snapshot_count : {0, 1}) {
    connect_and_catch_up();
    EXPECT_EQ(count_restored_snapshots(), snapshot_count);
    wait_until([this] { return !get_status().is_backfilling; });
    EXPECT_EQ(get_status().missing_height_count, 0);
    EXPECT_TRUE(client->get_history()->read_results(Height{1}));
    options.sync.snapshot_sync_gap_bytes = 1;
    disk.restore_image({});
  }
}

TEST_P(OversizedResponseTest, EndlessSlicesWithGrowingDelaysDoNotStallBackfill) {
  chain.append_commits(40, {.block_count = 16, .batch_count = 1});
  options.sync.snapshot_sync_gap_bytes = 1;
  options.sync.window_bytes = 1;
  Duration delay = 100ms;
  set_fault<ResultsRequest>([&](const ResultsRequest& request, SyncResponseBody& body) {
    body = ResultsResponse{Bytes(request.size)};
    delay = std::min<Duration>(delay * 11 / 10, 20s);
    return delay;
  });
  connect_and_catch_up();
  const MonotonicTime start_time = now;
  wait_for_backfill();
  EXPECT_LT(now - start_time, 15s);
  EXPECT_GT(count_oversized_responses(), 0);
}

TEST_P(OversizedResponseTest, BatchLargerThanAMessageIsDownloadedAndBackfilled) {
  chain.append_commit({});
  chain.append_commit({.batch_count = 1, .padding_bytes = kMaxBulkMessageBytes});
  chain.append_commit({.padding_bytes = kMaxSyncResponseBytes});
  set_fault<BatchSliceRequest>([](const BatchSliceRequest& /*request*/, SyncResponseBody& body) {
    std::get<BatchSliceResponse>(body).bytes.back() ^= 1U;
    return 0ms;
  });
  for (const std::size_t snapshot_count : {0, 1}) {
    connect_and_catch_up();
    EXPECT_EQ(count_restored_snapshots(), snapshot_count);
    wait_for_backfill();
    options.sync.snapshot_sync_gap_bytes = 1;
    disk.restore_image({});
  }
}

TEST_P(OversizedResponseTest, ProofThatEndsInAHiddenCommitCostsOneRetry) {
  chain.append_commits(40, {});
  start_server();
  const Height honest_height = chain.get_height();
  chain.append_commit({});
  for (const bool omits_headers : {false, true}) {
    std::optional<PeerIndex> liar;  // The first peer to be asked.
    for (PeerIndex peer = 1; peer < GetParam(); ++peer) {
      behaviors[peer] = [&, peer](SyncPeerMessage& message) {
        auto* const response = find_response_body<HeadersResponse>(message);
        if (response == nullptr || liar.value_or(peer) != peer) return 0ms;
        liar = peer;
        response->proofs = {{.certificate = *chain.commits.back().certificate}};
        for (std::size_t index = 0; !omits_headers && index + 1 < chain.commits.size(); ++index) {
          response->proofs[0].headers.push_back(chain.commits[index].get_header());
        }
        return 0ms;
      };
    }
    disk.restore_image({});
    restart_client();
    set_links(true);
    EXPECT_LT(wait_until([&] { return get_client_height() == honest_height; }),
              2 * BlockDownload::kHeaderRetryInterval);
  }
}

INSTANTIATE_TEST_SUITE_P(ValidatorCounts, OversizedResponseTest, ::testing::Values(4, 100));

}  // namespace
}  // namespace furrow::sync
