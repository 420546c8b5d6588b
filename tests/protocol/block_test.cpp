#include "protocol/block.h"

#include <gmock/gmock.h>

#include "protocol/request.h"

namespace furrow {
namespace {

using testing::HasSubstr;

const BlockContent kBlock{{5}, 1'800'000'000'000, 1, {4}, Hash{{7}}, {{Hash{{8}}, 300, 20}}};

std::string get_refusal(const BlockContent& block) {
  const Result<void> result = validate_proposed_block(Chain{Genesis{}}, block);
  return result ? "" : result.error().message;
}

TEST(BlockTest, CurrentBlockSurvivesARoundTrip) { EXPECT_EQ(*decode<BlockContent>(encode(kBlock)), kBlock); }

TEST(BlockTest, Version1BlockKeepsItsEncodingAndId) {
  const Bytes encoded = encode(5U, kBlock.time_ms, 1U, 4U, Hash{{7}}, 1U, Hash{{8}}, 300U);
  const Block block = *decode<Block>(encoded);
  BlockContent expected = kBlock;
  expected.rules_version = kFirstRulesVersion;
  expected.batches[0].action_count = 0;
  EXPECT_EQ(*block, expected);
  EXPECT_EQ(encode(block), encoded);
  EXPECT_EQ(Block{expected}.get_digest(), hash_in_domain(Domain::block, encoded));
  EXPECT_TRUE(is_declared_correctly(*block, block->batches[0], kBlock.batches[0]));
  EXPECT_FALSE(is_declared_correctly(kBlock, block->batches[0], kBlock.batches[0]));
}

TEST(BlockTest, Version2BlockKeepsItsEncodingAndId) {
  const Bytes encoded = encode(0U, 2U, 5U, kBlock.time_ms, 1U, 4U, Hash{{7}}, 1U, Hash{{8}}, 300U, 20U, 1'600U);
  BlockContent expected = kBlock;
  expected.rules_version = 2;
  expected.self_demotion_term_count = 1'600;
  EXPECT_EQ(*decode<BlockContent>(encoded), expected);
  EXPECT_EQ(Block{expected}.get_digest(), hash_in_domain(Domain::block, encoded));
}

TEST(BlockTest, SuccessorIsPartOfTheId) {
  BlockContent block = kBlock;
  block.successor = 0;
  EXPECT_EQ(*decode<BlockContent>(encode(block)), block);
  EXPECT_NE(Block{block}, Block{kBlock});
}

TEST(BlockTest, DecodesALaterVersionButRefusesItsProposal) {
  BlockContent block = kBlock;
  block.rules_version = kRulesVersion + 1;
  EXPECT_EQ(*decode<BlockContent>(encode(block)), block);
  EXPECT_THAT(get_refusal(block), HasSubstr(fmt::format("rules_version {}", kRulesVersion + 1)));
}

TEST(BlockTest, RejectsVersion0AndASecondEncodingOfVersion1) {
  for (const RulesVersion version : {RulesVersion{0}, kFirstRulesVersion}) {
    Bytes encoded = encode(kBlock);
    encoded[1] = static_cast<std::uint8_t>(version);
    EXPECT_EQ(decode<BlockContent>(encoded).error(), DecodeError::value_out_of_range);
  }
  EXPECT_EQ(decode<BlockContent>({}).error(), DecodeError::truncated);
}

TEST(BlockTest, ProposalNeedsTheCurrentVersionAndRespectsTheLimits) {
  const Genesis genesis;
  BlockContent largest{.batches = {genesis.max_block_bytes / kMaxBatchBytes, BatchReference{{}, kMaxBatchBytes}}};
  largest.batches[0].action_count = genesis.max_block_actions;
  EXPECT_EQ(get_refusal(largest), "");
  largest.batches.push_back({{}, 1});
  EXPECT_THAT(get_refusal(largest), HasSubstr("payload bytes"));
  EXPECT_THAT(get_refusal({.rules_version = kFirstRulesVersion}), HasSubstr("rules_version 1"));
  EXPECT_THAT(get_refusal({.batches = {{{}, kMaxBatchBytes + 1}}}), HasSubstr("bytes in one batch"));
  EXPECT_THAT(get_refusal({.batches = {{{}, 1, UINT32_MAX}, {{}, 1, 2}}}), HasSubstr("4294967297 actions"));
  EXPECT_THAT(get_refusal({.batches = std::vector<BatchReference>(kMaxBatchesPerBlock + 1)}), HasSubstr("batches"));
}

TEST(BlockTest, ReferenceCountsActionsAndOneForEachMalformedEntry) {
  const auto encode_request = [](std::size_t action_count) {
    return encode(SignedRequest{{.owner = PublicKey{}, .actions = {action_count, exchange::CancelAll{}}}});
  };
  const Batch batch{BatchContent{
      .requests = encode(encode_request(256), encode_request(3), encode_request(257), encode_request(0), Bytes{})}};
  EXPECT_EQ(make_batch_reference(batch).action_count, 256 + 3 + 1 + 1 + 1);
}

}  // namespace
}  // namespace furrow
