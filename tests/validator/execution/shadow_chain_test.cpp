#include <gmock/gmock.h>

#include <random>

#include "execution_fixture.h"

namespace furrow::execution {
namespace {

template <typename Input, typename Message>
std::vector<std::uint64_t> list_heights(const Harness& harness) {
  std::vector<std::uint64_t> heights;
  for (const Message& message : harness.list_messages<Input, Message>()) {
    if constexpr (requires { message.header; }) {
      heights.push_back(message.header.height.value);
    } else {
      heights.push_back(message.height.value);
    }
  }
  return heights;
}

std::vector<BlockRefused::Reason> list_refusal_reasons(const Harness& harness) {
  std::vector<BlockRefused::Reason> reasons;
  std::ranges::transform(harness.list_messages<ConsensusInput, BlockRefused>(), std::back_inserter(reasons),
                         &BlockRefused::reason);
  return reasons;
}

std::size_t count_grants(const Harness& harness) {
  return harness.list_messages<ConsensusInput, ExecutionResumed>().size();
}

using enum BlockRefused::Reason;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ShadowChainTest : public ExecutionFixture {
 protected:
  ShadowChainTest() : ExecutionFixture{{.actions_per_step = 1}} {}

  void queue_blocks(const std::vector<FullBlock>& blocks) {
    for (const FullBlock& block : blocks) validator_.deliver_message(ExecuteBlock{block});
  }

  // The headers of `blocks`, from a validator that has seen only the committed blocks and these.
  std::vector<ExecutionHeader> compute_headers(const std::vector<FullBlock>& blocks) {
    Harness peer = make_peer();
    peer.process_message(get_history());
    std::vector<ExecutionHeader> headers;
    headers.reserve(blocks.size());
    for (const FullBlock& block : blocks) headers.push_back(peer.execute_block(block));
    return headers;
  }
};

TEST_F(ShadowChainTest, AnnouncesHeightZeroAndChainsTheHeaders) {
  const auto commits = validator_.list_messages<MempoolInput, BlockCommitted>();
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(commits[0].header.block_id, factory_.get_chain().get_id());
  EXPECT_EQ(commits[1].header.previous_header_hash, hash_header(commits[0].header));
  EXPECT_NE(commits[1].header.state_hash, commits[0].header.state_hash);
  const SharedResults results = validator_.list_messages<StorageInput, StoreCommit>()[0].blocks[0].results;
  EXPECT_EQ(results->tree.get_root(), commits[1].header.results_root);
  EXPECT_EQ(results->pages.get_page_count(), commits[1].header.result_page_count);
  EXPECT_TRUE(validator_.get_state()->get_exchange().find_account_id(BlockFactory::get_account_key(7)));
}

TEST_F(ShadowChainTest, CommitsAncestorsOnceTheCertifiedBlockHasExecuted) {
  const auto blocks = generate_branch(3);
  const auto headers = compute_headers(blocks);
  validator_.sent.clear();
  queue_blocks(blocks);
  validator_.commit_block(headers[1]);
  EXPECT_THAT((list_heights<ConsensusInput, BlockExecuted>(validator_)), ElementsAre(2, 3, 4));
  const auto commits = validator_.list_messages<SyncInput, BlockCommitted>();
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(commits[0].certificate, nullptr);
  EXPECT_EQ(commits[1].certificate->data.committed_header, headers[1]);
  EXPECT_EQ((validator_.list_messages<StorageInput, StoreCommit>().at(0).blocks.size()), 2);
  EXPECT_EQ(validator_.get_state()->get_header(), headers[1]);
}

TEST_F(ShadowChainTest, RetractsDescendantsFirstWhenAnotherBranchArrives) {
  queue_blocks(generate_branch(3));
  validator_.run_until_idle();
  validator_.execute_block(generate_branch(1)[0]);
  EXPECT_THAT((list_heights<GatewayInput, ShadowDiscarded>(validator_)), ElementsAre(4, 3, 2));
  EXPECT_EQ(validator_.get_gauge("shadow_states"), 1);
}

TEST_F(ShadowChainTest, AnswersAgainForAKnownBlockAndRefusesAnUnknownParent) {
  const auto blocks = generate_branch(3);
  validator_.sent.clear();
  validator_.execute_block(blocks[0]);
  validator_.process_message(ExecuteBlock{blocks[2]});
  validator_.execute_block(blocks[0]);
  EXPECT_THAT((list_heights<ConsensusInput, BlockExecuted>(validator_)), ElementsAre(2, 2));
  EXPECT_THAT((list_heights<GatewayInput, ShadowExecuted>(validator_)), ElementsAre(2));
  ASSERT_THAT(list_refusal_reasons(validator_), ElementsAre(detached));
  EXPECT_EQ((validator_.list_messages<ConsensusInput, BlockRefused>()[0].block_id), blocks[2].block.get_digest());
  EXPECT_EQ(count_grants(validator_), 1);
}

TEST_F(ShadowChainTest, RefusesEachBlockThatIsDiscardedWithoutAHeader) {
  const auto blocks = generate_branch(3);
  validator_.execute_block(blocks[0]);
  validator_.is_hasher_paused = true;
  validator_.process_message(ExecuteBlock{blocks[1]});
  validator_.deliver_message(ExecuteBlock{blocks[2]});
  validator_.process_message(DiscardShadowStates{tip_.get_digest()});
  EXPECT_THAT(list_refusal_reasons(validator_), ElementsAre(discarded, discarded));
  EXPECT_EQ(count_grants(validator_), 1);
}

// Each fork is abandoned at a random point: queued, partly executed, being hashed or finished. Half of the committed
// blocks repeat the requests of the abandoned fork.
TEST_F(ShadowChainTest, AbandonedForksAreRolledBack) {
  std::mt19937_64 random{7};
  for (std::size_t round = 0; round < 60; ++round) {
    std::vector<FullBlock> fork{factory_.generate_flow_block(tip_, 1200)};
    while (fork.size() <= round % 4) fork.push_back(factory_.generate_flow_block(fork.back().block, 1200));
    queue_blocks(fork);
    validator_.is_hasher_paused = random() % 3 == 0;
    for (std::uint64_t step = random() % 25; step > 0; --step) validator_.run_step();
    if (random() % 2 == 0) validator_.deliver_message(DiscardShadowStates{tip_.get_digest()});
    validator_.is_hasher_paused = false;
    std::vector<Batch> batches = factory_.generate_flow_block(tip_, kActionsPerBlock).batches;
    if (random() % 2 == 0) batches.insert(batches.end(), fork[0].batches.begin(), fork[0].batches.end());
    commit_child(factory_.make_block_of_batches(tip_, batches));
  }
  ASSERT_THAT((list_heights<GatewayInput, ShadowDiscarded>(validator_)), testing::SizeIs(testing::Gt(20)));
  Harness peer = make_peer();
  for (const CommittedBlock& block : get_history().blocks) {
    ASSERT_EQ(peer.execute_block(block.full_block), block.header) << block.header.height.value;
    peer.commit_block(block.header);
  }
}

// Consensus has a block executed before its time is due, so a leader can choose any time above the parent's.
TEST_F(ShadowChainTest, BlockFromTheFarFutureExecutesAndIsRolledBack) {
  commit_flow(5);
  for (const UnixTimeMs time_ms :
       {tip_->time_ms + 100'000'000, UnixTimeMs{1} << 47U, UnixTimeMs{INT64_MAX}, UINT64_MAX}) {
    const exchange::PlaceOrder order{.price = {100'000}, .quantity = {1}, .client_order_id = {UINT64_MAX}};
    std::vector requests = factory_.generate_flow(tip_->time_ms, kActionsPerBlock);
    requests.push_back(factory_.make_request(BlockFactory::get_account_key(1),
                                             {order, exchange::CancelOrder{{UINT64_MAX - 1}}}, time_ms));
    FullBlock future_block = factory_.make_block(tip_, requests);
    BlockContent content = *future_block.block;
    content.time_ms = time_ms;
    future_block.block = Block{content};
    validator_.execute_block(future_block);
    const FullBlock block = factory_.make_block(tip_, requests);
    const ExecutionHeader expected_header = compute_headers({block})[0];
    EXPECT_EQ(commit_child(block), expected_header) << time_ms;
  }
}

TEST_F(ShadowChainTest, CommitsWhileALaterBlockIsPartlyExecuted) {
  const FullBlock first = generate_branch(1)[0];
  const FullBlock second = factory_.generate_flow_block(first.block, 20'000);
  const auto headers = compute_headers({first, second});
  validator_.execute_block(first);
  validator_.deliver_message(ExecuteBlock{second});
  while (validator_.get_gauge("execution_checking_bytes") > 0) validator_.run_step();
  validator_.deliver_message(CommitBlock{make_certificate(headers[0])});
  EXPECT_EQ(validator_.get_state()->get_header(), headers[0]);
  EXPECT_EQ(validator_.get_gauge("shadow_states"), 0);
  EXPECT_EQ(validator_.execute_block(second), headers[1]);
}

TEST_F(ShadowChainTest, StopsAndCommitsNothingWhenItsResultDiffersFromTheCertifiedOne) {
  const auto blocks = generate_branch(2);
  validator_.execute_block(blocks[0]);
  ExecutionHeader header = validator_.execute_block(blocks[1]);
  header.state_hash.bytes[0] ^= 1U;
  validator_.commit_block(header);
  ASSERT_TRUE(validator_.stop_error);
  EXPECT_THAT(validator_.stop_error->message, HasSubstr("at height 3 differs from the certified one"));
  EXPECT_THAT((list_heights<SyncInput, BlockCommitted>(validator_)), ElementsAre(0, 1));
}

TEST_F(ShadowChainTest, AppliesCertifiedBlocksWithoutSignatureChecksOverAConflictingShadowState) {
  Harness peer = make_peer();
  peer.process_message(get_history());
  peer.execute_block(generate_branch(1)[0]);
  commit_flow(5);
  verifier_.checked_count = 0;
  peer.process_message(get_history());
  EXPECT_EQ(verifier_.checked_count, 0);
  EXPECT_THAT((list_heights<GatewayInput, ShadowDiscarded>(peer)), ElementsAre(2));
  EXPECT_THAT((list_heights<SyncInput, BlockCommitted>(peer)), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_EQ(peer.get_state()->get_header(), validator_.get_state()->get_header());
}

TEST_F(ShadowChainTest, CatchUpCommitsARunOnlyIfItsLastStateHashMatches) {
  commit_flow(39);
  ApplyCommittedBlocks history = get_history();
  history.blocks.back().header.state_hash = {};
  history.certificate = make_certificate(history.blocks.back().header);
  Harness peer = make_peer();
  peer.process_message(history);
  ASSERT_TRUE(peer.stop_error);
  EXPECT_THAT(peer.stop_error->message, testing::HasSubstr("at height 40 differs"));
  EXPECT_EQ((list_heights<SyncInput, BlockCommitted>(peer).back()), 32);
}

TEST_F(ShadowChainTest, PromotesAnExistingShadowStateForACertifiedBlock) {
  Harness peer = make_peer();
  commit_flow(1);
  peer.execute_block(get_history().blocks[0].full_block);
  peer.process_message(get_history());
  EXPECT_THAT((list_heights<GatewayInput, ShadowExecuted>(peer)), ElementsAre(1, 2));
  EXPECT_EQ(peer.get_state()->get_header().height, Height{2});
}

TEST_F(ShadowChainTest, NeverDiscardsQueuedCertifiedBlocks) {
  const FullBlock stale_block = generate_branch(1)[0];
  commit_flow(2);
  Harness peer = make_peer();
  peer.deliver_message(get_history());
  peer.deliver_message(DiscardShadowStates{});
  peer.process_message(ExecuteBlock{stale_block});
  EXPECT_EQ(peer.get_state()->get_header().height, Height{3});
  EXPECT_THAT((list_heights<ConsensusInput, BlockExecuted>(peer)), IsEmpty());
  EXPECT_THAT(list_refusal_reasons(peer), ElementsAre(detached));
  EXPECT_EQ(count_grants(peer), 1);
}

TEST_F(ShadowChainTest, IgnoresCertifiedBlocksAfterAGap) {
  commit_flow(2);
  Harness peer = make_peer();
  peer.process_message(get_history(Height{1}));
  EXPECT_EQ(peer.get_state()->get_header().height, Height{0});
  EXPECT_FALSE(peer.stop_error);
}

TEST_F(ShadowChainTest, LimitsTheBacklogOnlyWhileACommitIsPending) {
  Genesis genesis = factory_.get_chain().get_genesis();
  genesis.max_uncommitted_bytes = 32 * kKibibyte;
  const Chain chain{genesis};
  Harness peer{chain, verifier_, {.max_backlog_bytes = 32 * kKibibyte}};
  std::vector<FullBlock> blocks{{Block{BlockContent{.height = {1}, .time_ms = 1, .parent_id = chain.get_id()}}}};
  while (blocks.size() < 10) blocks.push_back(factory_.make_block(blocks.back().block, {}));
  peer.is_hasher_paused = true;
  peer.process_message(ExecuteBlock{blocks[0]});
  peer.commit_block(Harness{chain, verifier_}.execute_block(blocks[0]));
  for (const FullBlock& block : blocks) peer.process_message(ExecuteBlock{block});
  EXPECT_THAT(list_refusal_reasons(peer), ElementsAre(backlog_full, detached, detached, detached, detached, detached));
  EXPECT_EQ(count_grants(peer), 0);
  peer.is_hasher_paused = false;
  peer.run_until_idle();
  EXPECT_EQ(count_grants(peer), 1);
  EXPECT_THAT((list_heights<ConsensusInput, BlockExecuted>(peer)), ElementsAre(1, 2, 3, 4));
  for (const FullBlock& block : std::span{blocks}.subspan(4))
    EXPECT_EQ(peer.execute_block(block).height, block.block->height);
}

TEST_F(ShadowChainTest, WaitsForASlowHasher) {
  validator_.is_hasher_paused = true;
  queue_blocks(generate_branch(7));
  validator_.run_until_idle();
  EXPECT_EQ(validator_.get_gauge("shadow_states"), Options{}.max_hashing_block_count);
  validator_.is_hasher_paused = false;
  validator_.run_until_idle();
  EXPECT_EQ(validator_.get_gauge("shadow_states"), 7);
}

TEST_F(ShadowChainTest, DiscardCancelsTheSignatureChecksOfItsBlock) {
  const FullBlock block = generate_branch(1).front();
  const ExecutionHeader expected_header = compute_headers({block}).front();
  const std::size_t checked_count = verifier_.checked_count;
  queue_blocks({block});
  validator_.process_message(DiscardShadowStates{tip_.get_digest()});
  EXPECT_EQ(verifier_.checked_count, checked_count);
  EXPECT_EQ(validator_.get_gauge("execution_checking_bytes"), 0);
  EXPECT_THAT((validator_.list_messages<MempoolInput, BatchesChecked>().back().valid_digests), IsEmpty());

  queue_blocks({block});
  validator_.deliver_message(DiscardShadowStates{tip_.get_digest()});
  EXPECT_EQ(validator_.execute_block(block), expected_header);
}

TEST_F(ShadowChainTest, ChecksOfBlocksStayWithinMaxCheckingBytes) {
  const std::vector<FullBlock> blocks = generate_branch(6);
  const std::size_t max_checking_bytes = 3 * blocks[0].block->get_payload_bytes();
  Harness peer = make_peer({.max_checking_bytes = max_checking_bytes});
  peer.process_message(get_history());
  for (const FullBlock& block : blocks) peer.deliver_message(ExecuteBlock{block});
  EXPECT_LE(peer.get_gauge("execution_checking_bytes"), max_checking_bytes);
  EXPECT_EQ(peer.execute_block(blocks.back()), compute_headers(blocks).back());
}

}  // namespace
}  // namespace furrow::execution
