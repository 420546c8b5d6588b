#include "storage/history_server.h"

#include "storage_fixture.h"

namespace furrow::storage {
namespace {

using ::testing::SizeIs;

class HistoryServerTest : public StorageFixture {
 protected:
  SyncResponseBody serve_request(SyncRequestBody body, std::uint64_t max_bytes = kMebibyte) {
    node->process_message<HistoryReaderInput>(ServeHistory{std::move(body), max_bytes, chain.get_height()});
    return node->list_messages<SyncInput, HistoryServed>().back().response;
  }
};

TEST_F(HistoryServerTest, HeadersShareCertificatesUpToTheTargetLength) {
  chain.append_commits(2 * HistoryServer::kProofTargetBlocks + 1, {});
  restart_node();
  store_commits(chain.commits);
  const auto proofs = std::get<HeadersResponse>(serve_request(HeadersRequest{{{0}, {1000}}})).proofs;
  ASSERT_THAT(proofs, SizeIs(3));
  EXPECT_THAT(proofs[0].headers, SizeIs(HistoryServer::kProofTargetBlocks - 1));
  EXPECT_EQ(verify_header_chain(proofs[1])->height.value, HistoryServer::kProofTargetBlocks + 1);
  EXPECT_THAT(std::get<HeadersResponse>(serve_request(HeadersRequest{{{0}, {1000}}}, 1)).proofs, SizeIs(1));
  EXPECT_THAT(std::get<SummariesResponse>(serve_request(SummariesRequest{{{0}, {1000}}}, 1)).summaries, SizeIs(1));
}

TEST_F(HistoryServerTest, RequestsOutOfRangeOrOverTheLimitAreUnavailable) {
  constexpr std::uint64_t kMax = std::numeric_limits<std::uint64_t>::max();
  chain.append_commit({.batch_count = 10, .padding_bytes = 250'000, .skipped_height_count = 1});
  restart_node();
  store_commits(chain.commits);
  EXPECT_THAT(std::get<BatchesResponse>(serve_request(BatchesRequest{{{{2}, 1, 8}}})).batches, SizeIs(8));
  const std::vector<SyncRequestBody> requests{
      HeadersRequest{{{2}, {kMax}}},  HeadersRequest{{{kMax}, {kMax}}},   SummariesRequest{{{2}, {1}}},
      BatchesRequest{{{{2}, 0, 10}}}, BatchesRequest{{{{2}, 9, 2}}},      BatchesRequest{{{{2}, UINT32_MAX, 2}}},
      BatchesRequest{{{{1}, 0, 1}}},  BatchesRequest{{{{0}, 0, 1}}},      ResultsRequest{{1}, 0, 100},
      ResultsRequest{{2}, kMax, 100}, ResultsRequest{{2}, 0, UINT32_MAX}, ResultsRequest{{3}, 0, 100}};
  for (const SyncRequestBody& request : requests) {
    EXPECT_EQ(serve_request(request), SyncResponseBody{UnavailableResponse{}}) << encode_hex(encode(request));
  }
}

TEST_F(HistoryServerTest, DamagedBatchIsUnavailableAndMakesTheGapUnbounded) {
  options.storage.segment_bytes = 1;
  chain.append_commits(8, {});
  restart_node();
  store_commits(chain.commits);
  auto image = disk.copy_image();
  flip_bit_within(image, encode(chain.commits[1].blocks[0].committed.full_block.batches[0]));
  restart_from_image(image);
  EXPECT_LT(std::get<GapResponse>(serve_request(GapRequest{})).gap_bytes, disk.get_used_bytes());
  EXPECT_EQ(serve_request(BatchesRequest{{{{2}, 0, 1}}}), SyncResponseBody{UnavailableResponse{}});
  EXPECT_EQ(std::get<GapResponse>(serve_request(GapRequest{})).gap_bytes, std::numeric_limits<std::uint64_t>::max());
}

}  // namespace
}  // namespace furrow::storage
