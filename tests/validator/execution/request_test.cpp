#include <gmock/gmock.h>

#include "execution_fixture.h"

namespace furrow::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RequestTest : public ExecutionFixture {};

TEST_F(RequestTest, ExecutesARequestOnceAndReportsItsHeight) {
  const EncodedRequest request = make_cancel_all(get_next_time() + 5'000);
  const SharedState earlier_state = validator_.get_state();
  EXPECT_THAT(commit_requests({request, request}), ElementsAre(request.id));
  while (get_next_time() <= get_expiry_ms(request.id)) {
    ASSERT_THAT(commit_requests({request}), IsEmpty());
    ASSERT_EQ(validator_.get_state()->find_request_height(request.id), Height{2});
  }
  for (int count = 0; count < 10; ++count) ASSERT_THAT(commit_requests({request}), IsEmpty());
  EXPECT_EQ(earlier_state->find_request_height(request.id), std::nullopt);
}

TEST_F(RequestTest, ExecutesOnlyWithinTheLifetime) {
  const UnixTimeMs max_expiry_ms = get_next_time() + factory_.get_chain().get_genesis().max_request_lifetime_ms;
  const std::vector requests{make_cancel_all(get_next_time() - 1), make_cancel_all(get_next_time()),
                             make_cancel_all(max_expiry_ms), make_cancel_all(max_expiry_ms + 1),
                             make_cancel_all(UINT64_MAX)};
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[1].id, requests[2].id));
  EXPECT_THAT(commit_requests(requests), ElementsAre(requests[3].id));
}

TEST_F(RequestTest, ShadowStateDoesNotShowInTheCommittedView) {
  const std::vector requests{make_cancel_all(get_next_time() + 5'000)};
  const FullBlock empty_block = factory_.make_block(tip_, {});
  const ExecutionHeader header = validator_.execute_block(empty_block);
  validator_.execute_block(factory_.make_block(empty_block.block, requests));
  validator_.commit_block(header);
  EXPECT_EQ(validator_.get_state()->find_request_height(requests[0].id), std::nullopt);
}

TEST_F(RequestTest, SkipsMalformedAndForgedRequestsAndListsTheForgedOnes) {
  const PublicKey signer = BlockFactory::get_account_key(1);
  const EncodedRequest genuine = make_cancel_all(get_next_time());
  EncodedRequest forged = genuine;
  forged.bytes[forged.bytes.size() - Signature::size()] = 0;
  EncodedRequest padded = make_cancel_all(get_next_time());
  padded.bytes.push_back(0);
  const std::vector<exchange::Action> excess_actions(exchange::kMaxActionsPerRequest + 1, exchange::CancelAll{});
  const exchange::UpdateOraclePrices oversized_action{.prices = std::vector<exchange::OraclePrice>(kMaxRequestBytes)};
  const std::vector first_batch{EncodedRequest{},
                                forged,
                                padded,
                                factory_.make_request(signer, {}, get_next_time()),
                                factory_.make_request(signer, excess_actions, get_next_time()),
                                factory_.make_request(signer, {oversized_action}, get_next_time())};
  const Batch truncated_batch{BatchContent{.requests = {200, 1, 5}}};
  const ExecutionHeader header = commit_child(factory_.make_block_of_batches(
      tip_, {make_batch(first_batch), truncated_batch, make_batch(std::vector{forged, genuine})}));

  EXPECT_THAT(list_executed_requests(validator_), ElementsAre(genuine.id));
  EXPECT_THAT(get_history().blocks.back().invalid_signature_indexes, ElementsAre(1, 6));
  EXPECT_EQ(header.invalid_signatures_hash, hash_invalid_signatures({1, 6}));
  Harness peer = make_peer();
  peer.process_message(get_history());
  EXPECT_EQ(peer.get_state()->get_header(), header);
}

TEST_F(RequestTest, SenderWithoutAnAccountLeavesNoReceiptAndNoTraceInTheState) {
  const PublicKey stranger{{9}};
  const std::vector requests{
      factory_.make_request(stranger, {exchange::CancelAll{}}, get_next_time()),
      factory_.make_request(stranger, {exchange::CancelAll{}}, get_next_time(), BlockFactory::get_account_key(1))};
  const ExecutionHeader empty_header = validator_.execute_block(factory_.make_block(tip_, {}));
  const ExecutionHeader header = commit_child(factory_.make_block(tip_, requests));
  EXPECT_EQ(header.state_hash, empty_header.state_hash);
  EXPECT_EQ(header.results_root, empty_header.results_root);
}

TEST_F(RequestTest, TellsTheMempoolWhichEntriesDidNotExecute) {
  using enum RequestsSkipped::Outcome;
  const EncodedRequest request = make_cancel_all(get_next_time());
  EncodedRequest forged = make_cancel_all(get_next_time());
  forged.bytes[forged.bytes.size() - Signature::size()] = 0;
  const std::vector entries{
      request, EncodedRequest{},   make_cancel_all(get_next_time()),
      forged,  make_cancel_all(0), factory_.make_request(PublicKey{{9}}, {exchange::CancelAll{}}, get_next_time())};
  commit_child(factory_.make_block_of_batches(tip_, {make_batch(std::vector{request}), make_batch(entries)}));
  const auto reports = validator_.list_messages<MempoolInput, RequestsSkipped>();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].height, tip_->height);
  ASSERT_EQ(reports[0].batches.size(), 1);
  EXPECT_EQ(reports[0].batches[0].batch_index, 1);
  EXPECT_THAT(reports[0].batches[0].outcomes, ElementsAre(duplicate, invalid, executed, invalid, ignored, ignored));
  EXPECT_THAT(reports[0].batches[0].request_ids, ElementsAre(request.id, entries[4].id, entries[5].id));
  EXPECT_THAT((validator_.list_messages<GatewayInput, RequestsIgnored>().at(0).request_ids),
              ElementsAre(entries[4].id, entries[5].id));
}

class EventLimitTest : public ExecutionFixture {
 protected:
  static constexpr std::size_t kMaxEventCount = 400;
  EventLimitTest() : ExecutionFixture{{}, {.max_block_actions = kMaxEventCount / 4}} {}
};

TEST_F(EventLimitTest, RequestsPastTheLimitExecuteWhenALaterBlockListsThem) {
  constexpr std::size_t kExcessCount = 50;
  std::vector<EncodedRequest> requests;
  requests.reserve(kMaxEventCount + kExcessCount);
  for (workload::AccountIndex index = 0; index < kMaxEventCount + kExcessCount; ++index) {
    requests.push_back(factory_.make_request(BlockFactory::get_account_key(index % 50), {exchange::ScheduleCancelAll{}},
                                             get_next_time() + 5'000));
  }
  EXPECT_EQ(commit_requests(requests).size(), kMaxEventCount);
  EXPECT_EQ(commit_requests(requests).size(), kExcessCount);
}

TEST_F(RequestTest, SpreadsTheEventsOfAMassExpiryOverSmallPages) {
  std::vector<exchange::Action> orders;
  orders.reserve(200);
  for (std::uint64_t index = 0; index < 200; ++index) {
    orders.emplace_back(exchange::PlaceOrder{
        .price = {50'000}, .quantity = {200}, .client_order_id = {1'000 + index}, .good_till_ms = get_next_time() + 1});
  }
  commit_requests({factory_.make_request(BlockFactory::get_account_key(0), orders, get_next_time())});
  commit_requests({});
  const auto pages = validator_.list_messages<GatewayInput, ShadowExecuted>().back().pages;
  EXPECT_GT(pages->get_page_count(), 3);
  for (std::size_t index = 0; index < pages->get_page_count(); ++index) {
    EXPECT_LT(pages->get_page(index).size(), 2 * kResultPageTargetBytes);
  }
}

TEST_F(RequestTest, ChecksEd25519SignaturesOverTheChainId) {
  const auto verifier = crypto::make_ed25519_verifier();
  const crypto::Ed25519Signer signer{crypto::PrivateKey{{5}}};
  const exchange::RequestBody body{
      .signer = signer.get_public_key(), .expiry_ms = factory_.get_child_time({}), .actions = {exchange::CancelAll{}}};
  const std::vector requests{sign_request(Hash{}, body, signer),
                             sign_request(factory_.get_chain().get_id(), body, signer)};
  Harness peer{factory_.get_chain(), *verifier};
  EXPECT_EQ(peer.execute_block(factory_.make_block({}, requests)).invalid_signatures_hash,
            hash_invalid_signatures({0}));
}

TEST_F(RequestTest, AnInvalidSignatureExcludesOnlyItsAuthorFromBatchVerification) {
  // Author i sends i + 1 requests.
  const auto count_batched_checks = [&](bool has_invalid_signature) {
    std::vector<Batch> batches;
    for (PeerIndex author = 0; author < 4; ++author) {
      std::vector requests(author + 1, make_cancel_all(get_next_time()));
      if (has_invalid_signature && author == 2) requests[0].bytes.end()[-std::ssize(Signature{}.bytes)] = 0;
      batches.emplace_back(BatchContent{.author = author, .requests = make_batch(requests)->requests});
    }
    verifier_.batched_count = 0;
    commit_child(factory_.make_block_of_batches(tip_, batches));
    EXPECT_EQ(list_executed_requests(validator_).size(), 4);
    return verifier_.batched_count;
  };
  EXPECT_EQ(count_batched_checks(true), 10);
  EXPECT_EQ(count_batched_checks(true), 7);
  EXPECT_EQ(count_batched_checks(false), 7);
}

TEST_F(RequestTest, ChecksABlockOfAnEarlierRulesVersionByTheCofactorlessRule) {
  std::vector requests{make_cancel_all(get_next_time())};
  requests[0].bytes.end()[-std::ssize(Signature{}.bytes)] = 2;
  FullBlock block = factory_.make_block(tip_, requests);
  EXPECT_EQ(validator_.execute_block(block).invalid_signatures_hash, hash_invalid_signatures({}));
  BlockContent content = *block.block;
  content.rules_version = 2;
  block.block = Block{content};
  EXPECT_EQ(validator_.execute_block(block).invalid_signatures_hash, hash_invalid_signatures({0}));
}

TEST_F(RequestTest, ChecksAPreparedBatchOnceBeforeItsBlockAndEvictsItOnCommit) {
  const FullBlock block = factory_.generate_flow_block(tip_, 30'000);
  verifier_.checked_count = 0;
  for (const Batch& batch : block.batches) validator_.process_message(PrepareBatch{batch});
  EXPECT_GT(verifier_.checked_count, 8'000);
  commit_child(block);
  EXPECT_EQ(verifier_.checked_count, 10'001);
  EXPECT_EQ(validator_.get_gauge("execution_prepared_bytes"), 0);
}

TEST_F(RequestTest, ABlockThatWaitsForItsLastCheckGetsTheSameHeaderAndCanBeDiscarded) {
  const FullBlock block = factory_.generate_flow_block(tip_, 3'000);
  const FullBlock other_block = factory_.generate_flow_block(tip_, 3'000);
  ASSERT_GT(block.batches.size(), 1U);
  Harness peer = make_peer();
  peer.process_message(get_history());
  const ExecutionHeader expected_header = peer.execute_block(block);
  const auto count_headers = [&] { return validator_.list_messages<ConsensusInput, BlockExecuted>().size(); };
  const std::size_t header_count = count_headers();

  for (const FullBlock& waiting_block : {other_block, block}) {
    validator_.process_message(PrepareBatch{waiting_block.batches.back(), PrepareBatch::Mode::defer});
    validator_.process_message(ExecuteBlock{waiting_block});
  }
  EXPECT_EQ(count_headers(), header_count);
  validator_.process_message(PrepareBatch{block.batches.back(), PrepareBatch::Mode::trust});
  ASSERT_EQ(count_headers(), header_count + 1);
  EXPECT_EQ(validator_.execute_block(block), expected_header);
}

TEST_F(RequestTest, TrustedBatchDoesNotFlushAPartialJobOfSignatures) {
  const FullBlock block = factory_.generate_flow_block(tip_, 10);
  const Batch unlisted_batch = factory_.generate_flow_block(tip_, 10).batches.front();
  validator_.process_message(PrepareBatch{block.batches.back(), PrepareBatch::Mode::defer});
  validator_.process_message(ExecuteBlock{block});
  const std::int64_t checked_count = validator_.get_counter("request_signatures_checked_total");
  validator_.process_message(PrepareBatch{unlisted_batch});
  validator_.process_message(PrepareBatch{block.batches.back(), PrepareBatch::Mode::trust});
  EXPECT_EQ((validator_.list_messages<ConsensusInput, BlockExecuted>().back().header.height), block.block->height);
  EXPECT_EQ(validator_.get_counter("request_signatures_checked_total"), checked_count);
}

TEST_F(RequestTest, EvictsAPreparedBatchThatNoBlockListsAfterTheRequestLifetime) {
  validator_.process_message(PrepareBatch{factory_.generate_flow_block(tip_, 10).batches.front()});
  const UnixTimeMs expiry_ms = tip_->time_ms + factory_.get_chain().get_genesis().max_request_lifetime_ms;
  while (tip_->time_ms <= expiry_ms) {
    ASSERT_GT(validator_.get_gauge("execution_prepared_bytes"), 0);
    commit_child(factory_.make_block(tip_, {}));
  }
  EXPECT_EQ(validator_.get_gauge("execution_prepared_bytes"), 0);
}

TEST_F(RequestTest, LimitsPreparedBatchesWithoutChangingResults) {
  constexpr std::int64_t kLimitBytes = 300 * kKibibyte;
  Harness peer = make_peer({.max_prepared_bytes = kLimitBytes, .max_checking_bytes = kLimitBytes});
  peer.process_message(get_history());
  const FullBlock block = factory_.generate_flow_block(tip_, 60'000);
  peer.is_batch_checker_paused = true;
  for (const Batch& batch : block.batches) peer.process_message(PrepareBatch{batch});
  EXPECT_LE(peer.get_gauge("execution_prepared_bytes"), kLimitBytes);
  EXPECT_LE(peer.get_gauge("execution_checking_bytes"), 2 * kLimitBytes);
  peer.is_batch_checker_paused = false;
  EXPECT_EQ(peer.execute_block(block), commit_child(block));
}

}  // namespace
}  // namespace furrow::execution
