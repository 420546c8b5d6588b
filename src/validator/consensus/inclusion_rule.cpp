#include "consensus/inclusion_rule.h"

#include <set>

namespace furrow::consensus {
namespace {

bool is_filled_with_attested_batches(const BlockContent& block, const RequiredBatches& required) {
  std::size_t batch_count = 0;
  std::size_t total_bytes = 0;
  for (const BatchReference& reference : block.batches) {
    if (!std::ranges::binary_search(required.attested_digests, reference.digest)) continue;
    ++batch_count;
    total_bytes += reference.size_bytes;
  }
  return batch_count >= RequiredBatches::kSufficientBatchCount || total_bytes >= RequiredBatches::kSufficientBytes;
}

}  // namespace

std::optional<Hash> find_omitted_batch(const Chain& chain, const RequiredBatches& required, const Proposal& proposal,
                                       const Ancestry& ancestry) {
  // A block that has committed since the mempool's report may list them.
  if (required.digests.empty() || required.known_height < ancestry.committed.height) return std::nullopt;
  const std::size_t ancestor_bytes = count_uncommitted_bytes(ancestry.uncommitted, proposal.certificates);
  if (ancestor_bytes + kMaxBatchBytes > chain.get_genesis().max_uncommitted_bytes ||
      is_filled_with_attested_batches(*proposal.block, required)) {
    return std::nullopt;
  }
  std::set<Hash> omitted_digests{required.digests.begin(), required.digests.end()};
  const auto erase_listed_digests = [&](const Block& block) {
    for (const BatchReference& reference : block->batches) omitted_digests.erase(reference.digest);
  };
  std::ranges::for_each(ancestry.uncommitted, erase_listed_digests);
  erase_listed_digests(proposal.block);
  if (omitted_digests.empty()) return std::nullopt;
  return *omitted_digests.begin();
}

}  // namespace furrow::consensus
