#include "storage/history_server.h"

#include <numeric>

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

  void restart_with_damaged_batch(std::size_t commit_count, std::size_t damaged_index) {
    chain.append_commits(commit_count, {});
    restart_node();
    store_commits(chain.commits);
    auto image = disk.copy_image();
    flip_bit_within(image, encode(chain.commits[damaged_index].blocks[0].committed.full_block.batches[0]));
    restart_from_image(image);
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

TEST_F(HistoryServerTest, SummaryOfTheLargestBlockOfForgedRequestsFitsAMessage) {
  constexpr std::size_t kMaxRequestCount = 128 * kMebibyte / (PublicKey::size() + Signature::size());
  chain.append_commit({});
  std::vector<std::uint32_t>& indexes = chain.commits[0].blocks[0].committed.invalid_signature_indexes;
  indexes.resize(kMaxRequestCount);
  std::iota(indexes.begin(), indexes.end(), 1U << 21U);
  restart_node();
  store_commits(chain.commits);
  const auto response = std::get<SummariesResponse>(serve_request(SummariesRequest{{{0}, {1}}}));
  EXPECT_LE(encode(response).size(), kMaxSyncResponseBytes);
}

TEST_F(HistoryServerTest, CommitOfMoreBlocksThanOneResponseHoldsIsServed) {
  StoreCommit commit = chain.append_commit({.batch_count = 0});
  while (commit.blocks.size() <= kMaxHeadersPerResponse) {
    ExecutedBlock next = commit.blocks.back();
    auto& [full_block, header, invalid_signature_indexes] = next.committed;
    full_block.block =
        Block{BlockContent{.height = header.height + 1, .parent_height = header.height, .parent_id = header.block_id}};
    header = {.height = header.height + 1,
              .block_id = full_block.block.get_digest(),
              .previous_header_hash = hash_header(header)};
    commit.blocks.push_back(std::move(next));
  }
  const Height height = commit.get_header().height;
  commit.certificate = std::make_shared<const QuorumCertificate>(
      chain.network.certify_vote({.height = height + 2, .committed_header = commit.get_header()}));
  restart_node();
  node->state_source = nullptr;
  node->process_message<StorageInput>(std::move(commit));
  ASSERT_TRUE(std::holds_alternative<HeadersResponse>(serve_request(HeadersRequest{{{1}, height}})));
  const auto response = std::get<HeadersResponse>(serve_request(HeadersRequest{{{0}, height}}));
  EXPECT_EQ(verify_header_chain(response.proofs.at(0))->height, Height{2});
  const auto headers = std::get<HeadersResponse>(serve_request(HeadersRequest{{{0}, height}, {2}})).preceding_headers;
  ASSERT_EQ(headers.size(), 2);
  EXPECT_EQ(headers[0].height, Height{1});
}

TEST_F(HistoryServerTest, RequestWaitsForTheScrubOfFewBlocks) {
  options.storage = {.segment_bytes = 1, .min_compaction_gain_percent = 100, .scrub_bytes_per_s = 20'000};
  restart_with_damaged_batch(40, 10);
  node->process_message<HistoryReaderInput>(FindMissingHistory{chain.commits.back().get_header()});
  const auto is_damage_found = [this] {
    return std::get<GapResponse>(serve_request(GapRequest{})).gap_bytes == UINT64_MAX;
  };
  EXPECT_FALSE(is_damage_found());
  node->run_for(std::chrono::seconds{5});
  EXPECT_TRUE(is_damage_found());
}

TEST_F(HistoryServerTest, CommitThatIsExecutedAgainReplacesItsDamagedCopy) {
  options.storage = {.segment_bytes = 1, .min_compaction_gain_percent = 100};
  restart_with_damaged_batch(8, 1);
  store_commits(chain.commits);
  EXPECT_TRUE(std::holds_alternative<BatchesResponse>(serve_request(BatchesRequest{{{{2}, 0, 1}}})));
}

TEST_F(HistoryServerTest, DamagedBatchIsUnavailableAndMakesTheGapUnbounded) {
  options.storage.segment_bytes = 1;
  restart_with_damaged_batch(8, 1);
  EXPECT_LT(std::get<GapResponse>(serve_request(GapRequest{})).gap_bytes, disk.get_used_bytes());
  EXPECT_EQ(serve_request(BatchesRequest{{{{2}, 0, 1}}}), SyncResponseBody{UnavailableResponse{}});
  EXPECT_EQ(std::get<GapResponse>(serve_request(GapRequest{})).gap_bytes, std::numeric_limits<std::uint64_t>::max());
}

}  // namespace
}  // namespace furrow::storage
