#include "consensus/inclusion_rule.h"

#include "consensus/certificates.h"
#include "consensus/closing_rules.h"
#include "consensus/leader_schedule.h"

namespace furrow::consensus {

std::optional<Hash> find_omitted_batch(const Chain& chain, const RequiredBatches& required, const Proposal& proposal,
                                       const BlockTree& tree) {
  if (required.digests.empty() || !may_have_payload(chain, proposal.block->height, proposal.block->parent_height))
    return std::nullopt;
  if (find_closing_height(*proposal.block, proposal.certificates.highest_qc.data)) return std::nullopt;
  // A block that has committed since the mempool's report may list them too.
  const Height base_height =
      std::min(required.committed_height, get_commit_certificate(proposal.certificates).get_committed_height());
  const std::vector<Block> blocks = tree.list_ancestry(proposal.block.get_digest(), base_height);
  if (blocks.empty() || blocks.back()->parent_height > base_height) return std::nullopt;
  const Genesis& genesis = chain.get_genesis();
  const std::size_t required_bytes = std::min<std::size_t>(RequiredBatches::kMaxBytes, genesis.max_block_bytes);
  const std::size_t ancestor_bytes = count_uncommitted_bytes(std::span{blocks}.subspan(1), proposal.certificates);
  if (ancestor_bytes + required_bytes > genesis.max_uncommitted_bytes) return std::nullopt;

  const std::vector<Hash> digests = list_sorted_batch_digests(blocks);
  for (const Hash& digest : required.digests) {
    if (!std::ranges::binary_search(digests, digest)) return digest;
  }
  return std::nullopt;
}

}  // namespace furrow::consensus
