#include "sync/partial_results.h"

#include <gtest/gtest.h>

namespace furrow::sync {
namespace {

// Every page has the same content, so the test holds only one.
class PartialResultsTest : public ::testing::Test {
 protected:
  void make_results(std::size_t page_bytes, std::uint32_t page_count) {
    page = Bytes(page_bytes, 7);
    tree = crypto::MerkleTree{std::vector<ByteView>(page_count, page)};
    header = {.results_root = tree.get_root(), .result_page_count = page_count};
  }

  [[nodiscard]] ResultsResponse make_next_slice() const {
    const std::size_t page_index = results.get_page_count();
    const std::size_t remaining_bytes = (page_index + 1) * page.size() - results.get_received_bytes();
    ResultsResponse response{Bytes(std::min(remaining_bytes, kMaxSyncResponseBytes), 7)};
    if (remaining_bytes > kMaxSyncResponseBytes) return response;
    response.page_end_offsets = {static_cast<std::uint32_t>((page_index + 1) * page.size())};
    response.path = tree.get_path(page_index);
    return response;
  }

  ResponseQuality add_slice(PeerIndex peer, const ResultsResponse& response) {
    return results.add_slice(peer, header, {{}, results.get_received_bytes(), kMaxSyncResponseBytes}, response);
  }

  Bytes page;
  crypto::MerkleTree tree;
  ExecutionHeader header;
  PartialResults results;
};

TEST_F(PartialResultsTest, TotalMayExceedThePageLimitAndComeFromManyPeers) {
  make_results(kMaxSyncResponseBytes, PartialResults::kMaxPageBytes / kMaxSyncResponseBytes + 2);
  for (PeerIndex peer = 0; std::cmp_less(peer, header.result_page_count); ++peer) {
    ASSERT_EQ(add_slice(peer, make_next_slice()), ResponseQuality::useful);
  }
  EXPECT_EQ(results.get_verified_bytes(), header.result_page_count * page.size());
}

TEST_F(PartialResultsTest, WrongSliceIsRejectedAndVerifiedPagesAreKept) {
  make_results(1000, 3);
  ASSERT_EQ(add_slice(1, make_next_slice()), ResponseQuality::useful);
  std::vector<ResultsResponse> responses(5, make_next_slice());
  responses[0].bytes.front() ^= 1U;
  responses[1].path.pop_back();
  responses[2].page_end_offsets = {5, 2000};
  responses[3].page_end_offsets = {2001};
  responses[4].page_end_offsets.clear();
  for (const ResultsResponse& response : responses) {
    EXPECT_EQ(add_slice(2, response), ResponseQuality::invalid);
    EXPECT_EQ(results.get_received_bytes(), page.size());
  }
}

TEST_F(PartialResultsTest, PageLargerThanAResponseIsAcceptedOnceEnoughPeersHaveSentIt) {
  make_results(2 * kMaxSyncResponseBytes + 1, 1);
  PeerIndex peer = 0;
  while (results.get_page_count() == 0 && peer < 20) {
    if (add_slice(peer, make_next_slice()) == ResponseQuality::oversized) ++peer;
  }
  EXPECT_GT(peer, 0);
  EXPECT_TRUE(results.take_pages().bytes == page);
}

TEST(MerkleRangeTest, EveryRangeOfSmallTreesProvesOnlyItsOwnLeaves) {
  std::vector<Bytes> contents;
  while (contents.size() < 12) {
    contents.push_back(encode(contents.size()));
    const std::vector<ByteView> leaves(contents.begin(), contents.end());
    const crypto::MerkleTree tree{leaves};
    for (std::size_t first = 0; first < leaves.size(); ++first) {
      for (std::size_t last = first; last < leaves.size(); ++last) {
        const auto range = std::span{leaves}.first(last + 1).subspan(first);
        const std::vector<Hash> path = tree.get_range_path(first, last);
        EXPECT_EQ(crypto::compute_merkle_range_root(range, first, leaves.size(), path), tree.get_root());
        EXPECT_NE(crypto::compute_merkle_range_root(range, first + 1, leaves.size(), path), tree.get_root());
      }
    }
  }
}

}  // namespace
}  // namespace furrow::sync
