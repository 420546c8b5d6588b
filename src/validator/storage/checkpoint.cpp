#include "storage/checkpoint.h"

#include "common/log.h"

namespace furrow::storage {

bool Checkpoint::add_equivocation(const Equivocation& equivocation) {
  const auto count = std::ranges::count(equivocations, equivocation.validator, &Equivocation::validator);
  const bool is_duplicate = std::ranges::find(equivocations, equivocation) != equivocations.end();
  if (is_duplicate || std::cmp_greater_equal(count, kMaxEquivocationsPerValidator)) return false;
  equivocations.push_back(equivocation);
  return true;
}

void Checkpoint::remove_blocks_up_to(Height committed_height) {
  std::erase_if(uncommitted_blocks, [&](const auto& entry) { return entry.second.block->height <= committed_height; });
}

std::vector<FullBlock> Checkpoint::read_blocks_above(const History& history, Height committed_height) {
  remove_blocks_up_to(committed_height);
  std::vector<FullBlock> blocks;
  std::erase_if(uncommitted_blocks, [&](const auto& entry) {
    const BlockRecord& record = entry.second;
    auto batches = history.read_batches(record, 0, record.batch_locations.size());
    if (!batches) {
      log_message(LogLevel::warning, "dropping uncommitted height {}: {}", record.block->height,
                  batches.error().message);
      return true;
    }
    blocks.push_back({record.block, std::move(*batches)});
    return false;
  });
  std::ranges::sort(blocks, {},
                    [](const FullBlock& full) { return std::pair{full.block->height, full.block.get_digest()}; });
  return blocks;
}

}  // namespace furrow::storage
