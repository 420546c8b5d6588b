#include <thread>

#include "execution_fixture.h"

namespace furrow::execution {
namespace {

class RestoreTest : public ExecutionFixture {
 protected:
  RestoreTest() {
    commit_flow(50);
    snapshot_ = validator_.get_state()->create_snapshot();
    snapshot_header_ = validator_.get_state()->get_header();
  }

  std::optional<std::uint32_t> begin_restore(Bytes manifest) {
    peer_.process_message(BeginSnapshotRestore{make_certificate(snapshot_header_), std::move(manifest)});
    return peer_.list_messages<SyncInput, SnapshotManifestChecked>().back().chunk_count;
  }

  bool restore_chunk(std::uint32_t index, Bytes chunk) {
    peer_.process_message(RestoreSnapshotChunk{snapshot_header_.height, index, std::move(chunk)});
    return peer_.list_messages<SyncInput, SnapshotChunkChecked>().back().is_valid;
  }

  void restore_all_chunks() {
    for (std::uint32_t index = snapshot_->get_chunk_count(); index-- > 0;) {
      EXPECT_TRUE(restore_chunk(index, snapshot_->read_chunk(index))) << index;
    }
  }

  std::shared_ptr<const Snapshot> snapshot_;
  ExecutionHeader snapshot_header_;
  Harness peer_ = make_peer();
};

TEST_F(RestoreTest, RestoredValidatorContinuesWithTheSameResults) {
  const std::vector<Batch> executed_batches = get_history().blocks.back().full_block.batches;
  commit_child(factory_.make_block_of_batches(tip_, executed_batches));
  commit_flow(50);
  ASSERT_EQ(begin_restore(snapshot_->read_manifest()), snapshot_->get_chunk_count());
  restore_all_chunks();
  ASSERT_EQ(peer_.get_state()->get_header(), snapshot_header_);
  EXPECT_EQ((peer_.list_messages<ConsensusInput, BlockCommitted>().back().header), snapshot_header_);
  EXPECT_EQ(peer_.get_state()->create_snapshot()->read_manifest(), snapshot_->read_manifest());
  for (const CommittedBlock& block : get_history(snapshot_header_.height).blocks) {
    ASSERT_EQ(peer_.execute_block(block.full_block), block.header) << block.header.height.value;
    peer_.commit_block(block.header);
  }
}

// The second snapshot is the older one, so some pages of the first are zero in it.
TEST_F(RestoreTest, ReusesOnlyTheEqualChunksOfAnUnfinishedSnapshot) {
  commit_child(factory_.generate_flow_block(tip_, 5'000));
  const auto other_snapshot = validator_.get_state()->create_snapshot();
  const ExecutionHeader other_header = validator_.get_state()->get_header();
  peer_.process_message(BeginSnapshotRestore{make_certificate(other_header), other_snapshot->read_manifest()});
  for (std::uint32_t index = 1; index < other_snapshot->get_chunk_count(); ++index)
    peer_.process_message(RestoreSnapshotChunk{other_header.height, index, other_snapshot->read_chunk(index)});

  ASSERT_TRUE(begin_restore(snapshot_->read_manifest()));
  const auto reused_indexes = peer_.list_messages<SyncInput, SnapshotManifestChecked>().back().reused_indexes;
  EXPECT_GT(reused_indexes.size(), 0);
  EXPECT_LT(reused_indexes.size(), snapshot_->get_chunk_count() - 1);
  for (std::uint32_t index = 0; index < snapshot_->get_chunk_count(); ++index) {
    if (std::ranges::binary_search(reused_indexes, index)) continue;
    EXPECT_TRUE(restore_chunk(index, snapshot_->read_chunk(index)));
  }
  EXPECT_EQ(peer_.get_state()->get_header(), snapshot_header_);
}

TEST_F(RestoreTest, LargeStateIsReleasedOnlyOnceEveryChunkIsVerified) {
  Harness peer = make_peer({.min_released_state_bytes = 0});
  const auto send_chunks = [&](const Snapshot& snapshot, const ExecutionHeader& header, std::uint32_t first_index) {
    for (std::uint32_t index = first_index; index < snapshot.get_chunk_count(); ++index)
      peer.process_message(RestoreSnapshotChunk{header.height, index, snapshot.read_chunk(index)});
  };
  const CommittedBlock first_block = get_history().blocks.front();
  peer.execute_block(first_block.full_block);
  peer.commit_block(first_block.header);
  commit_child(factory_.generate_flow_block(tip_, 5'000));
  const SharedState other_state = validator_.get_state();
  const auto other_snapshot = other_state->create_snapshot();
  peer.process_message(
      BeginSnapshotRestore{make_certificate(other_state->get_header()), other_snapshot->read_manifest()});
  send_chunks(*other_snapshot, other_state->get_header(), 1);
  peer.process_message(BeginSnapshotRestore{make_certificate(snapshot_header_), snapshot_->read_manifest()});
  send_chunks(*snapshot_, snapshot_header_, 1);
  EXPECT_TRUE((peer.list_messages<GatewayInput, StateReleased>().empty()));

  send_chunks(*snapshot_, snapshot_header_, 0);
  EXPECT_EQ((peer.list_messages<GatewayInput, StateReleased>().size()), 1);
  const auto restored_snapshot = peer.get_state()->create_snapshot();
  ASSERT_EQ(restored_snapshot->read_manifest(), snapshot_->read_manifest());
  for (std::uint32_t index = 0; index < snapshot_->get_chunk_count(); ++index)
    EXPECT_EQ(restored_snapshot->read_chunk(index), snapshot_->read_chunk(index)) << index;
  const CommittedBlock block = get_history(snapshot_header_.height).blocks.front();
  EXPECT_EQ(peer.execute_block(block.full_block), block.header);
}

TEST_F(RestoreTest, RejectsBadPiecesAndStillFinishes) {
  commit_flow(1);
  EXPECT_EQ(begin_restore(validator_.get_state()->create_snapshot()->read_manifest()), std::nullopt);
  EXPECT_FALSE(restore_chunk(0, snapshot_->read_chunk(0)));
  ASSERT_TRUE(begin_restore(snapshot_->read_manifest()));
  Bytes corrupted = snapshot_->read_chunk(0);
  corrupted.back() ^= 1U;
  EXPECT_FALSE(restore_chunk(0, corrupted));
  EXPECT_FALSE(restore_chunk(0, snapshot_->read_chunk(1)));
  EXPECT_FALSE(restore_chunk(snapshot_->get_chunk_count(), {}));
  const std::uint32_t last_index = snapshot_->get_chunk_count() - 1;
  EXPECT_TRUE(restore_chunk(last_index, snapshot_->read_chunk(last_index)));
  restore_all_chunks();
  EXPECT_EQ(peer_.get_state()->get_header(), snapshot_header_);
}

TEST_F(RestoreTest, DiscardsShadowStatesAndIgnoresTheirHashingJobs) {
  peer_.is_hasher_paused = true;
  peer_.process_message(ExecuteBlock{get_history().blocks[0].full_block});
  ASSERT_TRUE(begin_restore(snapshot_->read_manifest()));
  restore_all_chunks();
  EXPECT_EQ((peer_.list_messages<GatewayInput, ShadowDiscarded>().size()), 1);
  peer_.is_hasher_paused = false;
  const FullBlock block = generate_branch(1)[0];
  EXPECT_EQ(peer_.execute_block(block), commit_child(block));
}

TEST_F(RestoreTest, DropsASnapshotThatCommitsOvertake) {
  ASSERT_TRUE(begin_restore(snapshot_->read_manifest()));
  commit_flow(1);
  peer_.process_message(get_history());
  restore_all_chunks();
  EXPECT_EQ(peer_.get_state()->get_header(), validator_.get_state()->get_header());
}

TEST_F(RestoreTest, AnotherThreadReadsAnUnchangingViewWhileBlocksExecute) {
  const std::vector requests{make_cancel_all(factory_.get_child_time(tip_) + 30'000)};
  const ExecutionHeader header = commit_child(factory_.make_block(tip_, requests));
  const SharedState state = validator_.get_state();
  const auto read_state = [&] {
    std::vector<Bytes> values{encode(state->get_exchange().find_book({0}, 50))};
    for (std::uint32_t index = 0; index < state->create_snapshot()->get_chunk_count(); ++index) {
      values.push_back(state->create_snapshot()->read_chunk(index));
    }
    return values;
  };
  const std::vector<Bytes> expected_values = read_state();
  const std::jthread reader{[&](const std::stop_token& stop) {
    do {
      ASSERT_EQ(read_state(), expected_values);
      ASSERT_EQ(state->find_request_height(requests[0].id), header.height);
    } while (!stop.stop_requested());
  }};
  for (int round = 0; round < 150; ++round) {
    validator_.sent.clear();
    validator_.execute_block(generate_branch(1)[0]);
    commit_flow(1);
  }
}

}  // namespace
}  // namespace furrow::execution
