#include "storage/archive_codec.h"

#include <gtest/gtest.h>

#include "simulated_disk/random.h"

namespace furrow::storage {
namespace {

const Hash kChainId{{7}};

// Requests with repeated keys and extreme numbers, some of them corrupted, and receipts for some in any order.
ExecutedBlock make_random_block(sim::Random& random, Height height) {
  BlockContent content{.height = height, .parent_height = height - 1};
  std::vector<Batch> batches;
  std::map<std::uint64_t, Bytes> receipts{{random.draw_bits(), encode(Receipt{})}};
  while (random.draw_chance(70)) {
    Writer requests;
    while (random.draw_chance(90)) {
      const auto draw_key = [&] { return PublicKey{{static_cast<std::uint8_t>(random.draw_below(200))}}; };
      exchange::RequestBody body{draw_key(), {}, random.draw_bits(), random.draw_bits() >> random.draw_below(64)};
      if (random.draw_chance(30)) body.owner = draw_key();
      const Bytes request = encode(body, Signature{{static_cast<std::uint8_t>(random.draw_bits())}});
      write_value(requests, request);
      const RequestId id = make_request_id(compute_request_digest(kChainId, request), body.expiry_ms);
      if (random.draw_chance(80)) receipts[random.draw_bits()] = encode(Receipt{id, encode(random.draw_bits())});
    }
    Bytes corrupted = encode(encode(SignedRequest{}), encode(SignedRequest{}));
    corrupted.at(random.draw_below(40)) = static_cast<std::uint8_t>(random.draw_bits());
    requests.write_bytes(ByteView{corrupted}.first(random.draw_below(corrupted.size())));
    const Hash previous_digest = batches.empty() ? Hash{{1}} : batches.back().get_digest();
    const auto author = static_cast<PeerIndex>(random.draw_below(2));
    content.batches.push_back(
        make_batch_reference(batches.emplace_back(BatchContent{author, previous_digest, 0, requests.take_bytes()})));
  }
  ResultPages pages;
  for (const auto& [order, receipt] : receipts) {
    pages.bytes.insert(pages.bytes.end(), receipt.begin(), receipt.end());
    pages.page_end_offsets.push_back(static_cast<std::uint32_t>(pages.bytes.size()));
  }
  return {{{Block{content}, batches}, {height}, {3}}, std::make_shared<const BlockResults>(std::move(pages))};
}

TEST(ArchiveCodecTest, AnyBatchesAndReceiptsAreRestoredExactly) {
  sim::Random random{1};
  for (int trial = 0; trial < 300; ++trial) {
    const std::vector blocks{make_random_block(random, {1}), make_random_block(random, {2})};
    const DecodedRun run = *decode_run(encode_run(kChainId, blocks));
    for (const auto& [committed, results] : blocks) {
      const CommittedBlock& decoded = run.blocks.at(committed.header.height.value - 1);
      ASSERT_EQ(decoded.full_block, committed.full_block);
      ASSERT_EQ(decoded.invalid_signature_indexes, committed.invalid_signature_indexes);
      ASSERT_EQ(*decode_results(kChainId, run, committed.header.height), results->pages);
    }
  }
}

TEST(ArchiveCodecTest, RunOmitsItsResultsIfOneBlockLacksThemOrARequest) {
  sim::Random random{1};
  std::vector blocks{make_random_block(random, {1}), make_random_block(random, {2})};
  const ResultPages foreign_pages{encode(Receipt{RequestId{}})};
  for (const SharedResults& results : {SharedResults{}, std::make_shared<const BlockResults>(foreign_pages)}) {
    blocks[1].results = results;
    const ArchivedRun record = encode_run(kChainId, blocks);
    EXPECT_EQ(record.results.heights, HeightRange{});
    EXPECT_EQ(decode_run(record)->blocks.at(1).full_block, blocks[1].committed.full_block);
    EXPECT_FALSE(decode_results(kChainId, *decode_run(record), {1}));
  }
}

}  // namespace
}  // namespace furrow::storage
