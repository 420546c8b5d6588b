#pragma once

#include "component_support/test_network.h"
#include "execution_harness/harness.h"

namespace furrow {

// A growing chain of executed and certified blocks. Each batch deposits into a new account, and each block has one
// request with an invalid signature.
class TestChain {
 public:
  static constexpr UnixTimeMs kStartTimeMs = 1'800'000'000'000;

  struct Shape {
    std::size_t block_count = 1;
    std::size_t batch_count = 2;
    std::size_t padding_bytes = 0;           // Of each batch.
    std::uint64_t skipped_height_count = 0;  // Before each block.
  };

  explicit TestChain(std::size_t validator_count = 4);

  // Appends one commit.
  const StoreCommit& append_commit(const Shape& shape);
  void append_commits(std::size_t commit_count, const Shape& shape);
  // Appends `commit_count` commits, some of several blocks, some empty and some after skipped heights.
  void append_varied_commits(std::size_t commit_count);

  [[nodiscard]] Height get_height() const { return last_header_.height; }
  [[nodiscard]] std::vector<ExecutedBlock> list_blocks() const;

  TestNetwork network;
  StoreRestoredState genesis_state;
  std::vector<StoreCommit> commits;
  std::map<Height, SharedState> states;  // After each commit.

 private:
  [[nodiscard]] FullBlock make_block(const Shape& shape);

  execution::Harness execution_{network.chain, *network.verifier};
  ExecutionHeader last_header_;
  std::uint64_t next_nonce_ = 0;
};

}  // namespace furrow
