#include "sync/header_link_download.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

class TrustedEpochTest : public SyncFixture {
 protected:
  // The trusted chain replaces validator 0's key at a height above all that the peers have.
  TrustedEpochTest() {
    chain.append_varied_commits(10);
    const Change change{
        .operations = {UpdateValidator{.index = 0,
                                       .public_key = crypto::Ed25519Signer{crypto::PrivateKey{{9}}}.get_public_key()}}};
    const Block block{BlockContent{.height = chain.get_height() + 100, .epoch_end = EpochEnd{{change}}}};
    const ExecutionHeader header{.height = block->height, .block_id = block.get_digest()};
    EpochHistory epochs{chain.network.chain};
    EXPECT_TRUE(epochs.add_certified_proof({block, {.data = {.committed_header = header}}}));
    options.sync.trusted_epochs = std::make_shared<const EpochHistory>(std::move(epochs));
  }
};

TEST_F(TrustedEpochTest, NeitherBlocksNorASnapshotOfRetiredKeysAreApplied) {
  start_server();
  restart_client();
  set_links(true);
  run_for(20s);
  EXPECT_GT(count_requests<HeadersRequest>(), 0U);
  EXPECT_EQ(get_client_height(), Height{});
  EXPECT_TRUE(is_syncing());
}

// A header chain whose heights are multiples of 3, and a peer that serves a part of it.
class HeaderLinkDownloadTest : public ::testing::Test {
 protected:
  static constexpr PeerIndex kSource = 2;
  static constexpr std::size_t kHeaderCount = 10'000;
  static constexpr std::size_t kMaxResponseHeaders = 500;

  HeaderLinkDownloadTest() {
    for (std::uint64_t index = 1; index <= kHeaderCount; ++index) {
      const Hash previous_hash = headers_.empty() ? Hash{} : hash_header(headers_.back());
      headers_.push_back({.height = {3 * index}, .previous_header_hash = previous_hash});
    }
    linked_headers_.add_checkpoint(headers_.back());
  }

  [[nodiscard]] std::optional<HeadersResponse> make_response(HeightRange heights) const {
    if (heights.after < pruned_height_) return std::nullopt;
    FinalityProof proof;
    for (auto header = std::ranges::upper_bound(headers_, heights.after, {}, &ExecutionHeader::height);
         header != headers_.end() && header->height <= heights.last && proof.headers.size() < kMaxResponseHeaders;
         ++header)
      proof.headers.push_back(*header);
    proof.certificate.data.committed_header = proof.headers.back();
    proof.headers.pop_back();
    return HeadersResponse{{proof}};
  }

  // Returns the faulty source.
  std::optional<PeerIndex> link_header(const ExecutionHeader& header) {
    HeaderLinkDownload download{linked_headers_, header, kSource};
    for (request_count_ = 0; !download.is_finished(); ++request_count_) {
      const std::optional<HeadersResponse> response = make_response(download.make_request().heights);
      EXPECT_NE(download.add_response(response ? &*response : nullptr), ResponseQuality::invalid);
    }
    return download.find_faulty_source();
  }

  std::vector<ExecutionHeader> headers_;
  LinkedHeaders linked_headers_;
  Height pruned_height_;
  std::size_t request_count_ = 0;
};

TEST_F(HeaderLinkDownloadTest, LinksTheOldestRetainedHeaderAndResumesAtCheckpoints) {
  pruned_height_ = headers_[99].height;
  EXPECT_EQ(link_header(headers_[100]), std::nullopt);
  EXPECT_TRUE(linked_headers_.contains(headers_[100]));
  EXPECT_FALSE(linked_headers_.contains(headers_[3000]));
  const std::size_t first_request_count = request_count_;
  EXPECT_EQ(link_header(headers_[3000]), std::nullopt);
  EXPECT_TRUE(linked_headers_.contains(headers_[3000]));
  EXPECT_LT(request_count_, first_request_count / 2);
}

TEST_F(HeaderLinkDownloadTest, NamesTheSourceOfAFalseHeader) {
  for (ExecutionHeader header : {headers_[5], ExecutionHeader{.height = {7}}, headers_.back()}) {
    ++header.time_ms;
    EXPECT_EQ(link_header(header), kSource);
    EXPECT_FALSE(linked_headers_.contains(header));
  }
}

TEST_F(HeaderLinkDownloadTest, EndsForAHeaderBelowTheFirstBlock) {
  const ExecutionHeader header{.height = {1}};
  EXPECT_EQ(link_header(header), std::nullopt);
  EXPECT_FALSE(linked_headers_.contains(header));
}

TEST_F(HeaderLinkDownloadTest, RejectsAChangedHeader) {
  HeaderLinkDownload download{linked_headers_, headers_.front(), kSource};
  HeadersResponse response = make_response(download.make_request().heights).value();
  ++response.proofs.front().headers.front().time_ms;
  EXPECT_EQ(download.add_response(&response), ResponseQuality::invalid);
}

}  // namespace
}  // namespace furrow::sync
