#include <boost/describe/enum_to_string.hpp>
#include <boost/describe/enumerators.hpp>

#include "sync/request_pool.h"
#include "sync_fixture.h"

namespace furrow::sync {
namespace {

using namespace std::chrono_literals;

BOOST_DEFINE_ENUM_CLASS(Fault, silent, trickling, unavailable, huge_heights, wrong_gap, wrong_type, forged_headers,
                        omitted_headers, wrong_signature_lists, wrong_batches, wrong_results, endless_results,
                        wrong_snapshot_pieces)

// A third of the peers have the same fault.
class FaultyPeerTest : public SyncFixture, public ::testing::WithParamInterface<Fault> {
 protected:
  explicit FaultyPeerTest(PeerIndex validator_count = 100) : SyncFixture{validator_count} {
    // Small responses, so that every stage takes many requests and meets the faulty peers.
    options.sync.response_bytes = 200;
    server_options.sync.response_bytes = 6000;
    chain.append_varied_commits(30);
    for (PeerIndex peer = 1; peer < validator_count; peer += 3) behaviors[peer] = apply_fault;
  }

  static std::optional<Duration> apply_fault(SyncPeerMessage& message) {
    auto* const response = std::get_if<SyncResponse>(&message);
    const Fault fault = GetParam();
    if (response == nullptr) {
      if (fault == Fault::huge_heights) raise_height(message);
      return 0ms;
    }
    if (fault == Fault::silent) return std::nullopt;
    if (fault == Fault::trickling) return 3s;
    if (fault == Fault::unavailable) response->body = UnavailableResponse{};
    if (fault == Fault::wrong_type) response->body = GapResponse{};
    std::visit([&](auto& body) { corrupt_body(fault, body); }, response->body);
    return 0ms;
  }

  static void raise_height(SyncPeerMessage& message) {
    auto* const announcement = std::get_if<CommitAnnouncement>(&message);
    QuorumCertificate& certificate =
        announcement ? *announcement->certificate : std::get<SnapshotOffer>(message).certificate;
    certificate.data.committed_header->height = {1'000'000'000};
  }

  static void corrupt_body(Fault /*fault*/, UnavailableResponse& /*body*/) {}
  static void corrupt_body(Fault fault, HistoryResponse& body) {
    if (fault == Fault::wrong_gap) body.ranges.clear();
  }
  static void corrupt_body(Fault fault, BatchSliceResponse& body) {
    if (fault == Fault::wrong_batches) body.bytes.back() ^= 1U;
  }
  static void corrupt_body(Fault fault, GapResponse& body) {
    if (fault == Fault::wrong_gap) body.gap_bytes = body.gap_bytes > 0 ? 0 : UINT64_MAX;
  }
  static void corrupt_body(Fault fault, HeadersResponse& body) {
    FinalityProof& proof = body.proofs.front();
    if (fault == Fault::forged_headers) proof.certificate.data.committed_header->state_hash = {};
    if (fault == Fault::omitted_headers) proof.headers.clear();
  }
  static void corrupt_body(Fault fault, SummariesResponse& body) {
    if (fault == Fault::wrong_signature_lists) body.summaries.back().invalid_signature_indexes.push_back(0);
  }
  static void corrupt_body(Fault fault, BatchesResponse& body) {
    if (fault == Fault::wrong_batches) body.batches.back() = Batch{BatchContent{}};
  }
  static void corrupt_body(Fault fault, ResultsResponse& body) {
    if (fault == Fault::wrong_results && !body.bytes.empty()) body.bytes[body.bytes.size() / 2] ^= 1U;
    if (fault == Fault::endless_results) body.bytes.resize(200);
  }
  static void corrupt_body(Fault fault, SnapshotPieceResponse& body) {
    if (fault == Fault::wrong_snapshot_pieces) body.bytes.back() ^= 1U;
  }
};

TEST_P(FaultyPeerTest, BlockDownloadFinishesOnTime) {
  EXPECT_LT(connect_and_catch_up(), 6s);
  EXPECT_EQ(count_restored_snapshots(), 0U);
  EXPECT_EQ(find_history_difference(*client->get_history(), chain.network, chain.list_blocks()), "");
}

TEST_P(FaultyPeerTest, SnapshotAndBackfillFinishOnTime) {
  options.sync.snapshot_sync_gap_bytes = 1;
  options.sync.window_bytes = 100'000;
  EXPECT_LT(connect_and_catch_up(), 6s);
  EXPECT_EQ(count_restored_snapshots(), 1U);
  wait_for_backfill();
  const std::array unprovable_faults{Fault::silent, Fault::trickling, Fault::unavailable, Fault::wrong_gap};
  EXPECT_TRUE(count_invalid_responses() == 0 || std::ranges::count(unprovable_faults, GetParam()) == 0);
}

class OnlyLiarsTest : public FaultyPeerTest {
 protected:
  OnlyLiarsTest() : FaultyPeerTest{4} { behaviors[2] = behaviors[3] = apply_fault; }
};

TEST_P(OnlyLiarsTest, LieIsDetectedAndCatchUpFinishesOncePeersAreHonest) {
  const bool is_snapshot_fault = GetParam() == Fault::wrong_snapshot_pieces || GetParam() == Fault::wrong_results;
  if (is_snapshot_fault) options.sync.snapshot_sync_gap_bytes = 1;
  start_server();
  restart_client();
  set_links(true);
  run_for(10s);
  EXPECT_GT(count_invalid_responses(), 0);
  behaviors.clear();
  run_for(RequestPool::kInvalidResponsePenalty);
  set_links(true);
  wait_for_backfill();
}

std::vector<Fault> list_faults() {
  std::vector<Fault> faults;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Fault>>(
      [&](auto fault) { faults.push_back(fault.value); });
  return faults;
}

std::string name_fault(const ::testing::TestParamInfo<Fault>& parameter) {
  return boost::describe::enum_to_string(parameter.param, "");
}

INSTANTIATE_TEST_SUITE_P(Lies, OnlyLiarsTest,
                         ::testing::Values(Fault::huge_heights, Fault::wrong_type, Fault::forged_headers,
                                           Fault::omitted_headers, Fault::wrong_signature_lists, Fault::wrong_batches,
                                           Fault::wrong_results, Fault::wrong_snapshot_pieces),
                         name_fault);
INSTANTIATE_TEST_SUITE_P(Faults, FaultyPeerTest, ::testing::ValuesIn(list_faults()), name_fault);

}  // namespace
}  // namespace furrow::sync
