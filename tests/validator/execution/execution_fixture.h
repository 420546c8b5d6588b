#pragma once

#include <gtest/gtest.h>

#include "execution_harness/block_factory.h"
#include "execution_harness/harness.h"

namespace furrow::execution {

// A validator that has committed one block with deposits and resting orders.
class ExecutionFixture : public testing::Test {
 protected:
  static constexpr std::size_t kActionsPerBlock = 150;

  explicit ExecutionFixture(const Options& options = {}, const BlockFactory::Options& factory_options = {})
      : factory_{factory_options}, validator_{factory_.get_chain(), verifier_, options} {
    commit_child(factory_.make_block({}, factory_.generate_setup(factory_.get_child_time({}))));
  }

  ExecutionHeader commit_child(const FullBlock& full_block) {
    const ExecutionHeader header = validator_.execute_block(full_block);
    validator_.commit_block(header);
    tip_ = full_block.block;
    return header;
  }

  // Returns the ids of the executed requests, in execution order.
  std::vector<RequestId> commit_requests(const std::vector<EncodedRequest>& requests) {
    commit_child(factory_.make_block(tip_, requests));
    return list_executed_requests(validator_);
  }
  [[nodiscard]] UnixTimeMs get_next_time() const { return factory_.get_child_time(tip_); }

  void commit_flow(std::size_t block_count) {
    for (; block_count > 0; --block_count) commit_child(factory_.generate_flow_block(tip_, kActionsPerBlock));
  }

  // Returns a chain of blocks above the tip, without executing them.
  std::vector<FullBlock> generate_branch(std::size_t block_count) {
    std::vector<FullBlock> blocks;
    while (blocks.size() < block_count) {
      blocks.push_back(factory_.generate_flow_block(blocks.empty() ? tip_ : blocks.back().block, kActionsPerBlock));
    }
    return blocks;
  }

  // Returns everything that validator_ has sent to storage as committed, above `height`.
  [[nodiscard]] ApplyCommittedBlocks get_history(Height height = {}) const {
    ApplyCommittedBlocks history;
    for (const StoreCommit& commit : validator_.list_messages<StorageInput, StoreCommit>()) {
      for (const ExecutedBlock& block : commit.blocks) {
        if (block.committed.header.height > height) history.blocks.push_back(block.committed);
      }
      history.certificate = commit.certificate;
    }
    return history;
  }

  // Another validator of the chain, with other hash seeds.
  [[nodiscard]] Harness make_peer(const Options& options = {}) { return {factory_.get_chain(), verifier_, options, 2}; }

  EncodedRequest make_cancel_all(UnixTimeMs expiry_ms) {
    return factory_.make_request(BlockFactory::get_account_key(40), {exchange::CancelAll{}}, expiry_ms);
  }

  StubVerifier verifier_;
  BlockFactory factory_;
  Harness validator_;
  Block tip_;
};

}  // namespace furrow::execution
