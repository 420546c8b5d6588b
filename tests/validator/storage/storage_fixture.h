#pragma once

#include <gmock/gmock.h>

#include "storage_support/test_node.h"

namespace furrow::storage {

// Plays consensus and execution towards one validator's storage.
class StorageFixture : public ::testing::Test {
 protected:
  // Most tests find records by their bytes, so compaction is off.
  explicit StorageFixture(std::size_t validator_count = 4) : chain{validator_count} {
    options.storage.min_compaction_gain_percent = 100;
  }

  // Starts a new process on the disk as it is.
  void restart_node() {
    node.reset();
    disk.crash_process();
    node.emplace(chain.network, 0, disk.open_file_system(), options, TestNode::Parts::storage);
    node->state_source = &chain;
    node->process_message<StorageInput>(chain.genesis_state);
  }

  void restart_from_image(const sim::SimulatedDisk::Image& image) {
    disk.restore_image(image);
    restart_node();
  }

  void vote_for_block(const FullBlock& full_block, const QuorumCertificate& highest_qc = {}) {
    const Block& block = full_block.block;
    const SafetyRecord record{.last_voted_height = block->height,
                              .certificates = {highest_qc},
                              .statement = Vote{{block->height, block.get_digest()}}};
    for (const Batch& batch : full_block.batches) node->process_message<StorageInput>(StoreBatch{batch});
    node->send<StorageInput>(StoreBlock{full_block});
    node->process_message<StorageInput>(PersistSafety{block->height.value, record});
  }

  // Each commit's blocks are voted for before the previous commit is stored, as in the pipeline.
  void store_commits(std::span<const StoreCommit> commits) {
    for (std::size_t index = 0; index <= commits.size(); ++index) {
      if (index < commits.size()) {
        for (const ExecutedBlock& block : commits[index].blocks) vote_for_block(block.committed.full_block);
      }
      if (index > 0) node->process_message<StorageInput>(commits[index - 1]);
      node->run_for(chain.network.chain.get_block_interval());
    }
  }

  [[nodiscard]] SafetyLoaded get_loaded_safety() const {
    return node->list_messages<ConsensusInput, SafetyLoaded>().at(0);
  }
  [[nodiscard]] StorageOpened get_opened() const { return node->list_messages<SyncInput, StorageOpened>().at(0); }
  [[nodiscard]] Height get_stored_height() const {
    return get_opened().certificate ? get_opened().certificate->get_committed_height() : Height{};
  }
  [[nodiscard]] std::string find_difference(std::span<const ExecutedBlock> blocks) const {
    return find_history_difference(*node->get_history(), chain.network, blocks);
  }

  TestChain chain;
  sim::SimulatedDisk disk;
  validator::Options options;
  std::optional<TestNode> node;
};

}  // namespace furrow::storage
