#include "storage_support/test_chain.h"

namespace furrow {

TestChain::TestChain(std::size_t validator_count) : network{validator_count} {
  execution_.run_until_idle();
  last_header_ = execution_.get_state()->get_header();
  genesis_state = {nullptr, last_header_};
}

FullBlock TestChain::make_block(const Shape& shape) {
  const Height height = last_header_.height + 1 + shape.skipped_height_count;
  BlockContent content{.height = height,
                       .time_ms = kStartTimeMs + height.value * network.chain.get_genesis().block_interval_ms,
                       .parent_height = last_header_.height,
                       .parent_id = last_header_.block_id};
  const crypto::Signer& bridge = network.signers.front();
  std::vector<Batch> batches;
  while (batches.size() < shape.batch_count) {
    const exchange::Deposit deposit{PublicKey{crypto::compute_sha256(encode(++next_nonce_)).bytes}, 1'000'000};
    const exchange::RequestBody body{bridge.get_public_key(), std::nullopt, next_nonce_, content.time_ms, {deposit}};
    Bytes request = sign_request(network.chain.get_id(), body, bridge).bytes;
    if (batches.size() == 1) request.back() ^= 1U;
    const Batch& batch =
        batches.emplace_back(BatchContent{.requests = encode(request, Bytes(shape.padding_bytes, 0xFF))});
    content.batches.push_back({batch.get_digest(), static_cast<std::uint32_t>(batch.get_encoded_size())});
  }
  return {Block{std::move(content)}, std::move(batches)};
}

const StoreCommit& TestChain::append_commit(const Shape& shape) {
  for (std::size_t index = 0; index < shape.block_count; ++index)
    last_header_ = execution_.execute_block(make_block(shape));
  const VoteData vote{.height = last_header_.height + 2, .committed_header = last_header_};
  execution_.process_message(CommitBlock{std::make_shared<const QuorumCertificate>(network.certify_vote(vote))});
  commits.push_back(execution_.list_messages<StorageInput, StoreCommit>().back());
  states[last_header_.height] = execution_.get_state();
  execution_.sent.clear();
  return commits.back();
}

void TestChain::append_commits(std::size_t commit_count, const Shape& shape) {
  for (std::size_t index = 0; index < commit_count; ++index) append_commit(shape);
}

void TestChain::append_varied_commits(std::size_t commit_count) {
  for (std::size_t index = 1; index <= commit_count; ++index) {
    append_commit({.block_count = index % 3 == 0 ? 3U : 1U,
                   .batch_count = index % 5 == 0 ? 0U : 2U,
                   .skipped_height_count = index % 4 == 0 ? 2U : 0U});
  }
}

std::vector<ExecutedBlock> TestChain::list_blocks() const {
  std::vector<ExecutedBlock> blocks;
  for (const StoreCommit& commit : commits) blocks.insert(blocks.end(), commit.blocks.begin(), commit.blocks.end());
  return blocks;
}

}  // namespace furrow
