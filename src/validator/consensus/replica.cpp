#include "consensus/replica.h"

namespace furrow::consensus {

Replica::Replica(const ComponentContext& component_context)
    : context{component_context},
      view_change_count{context.metrics.get_counter("consensus_view_changes_total",
                                                    "Timeout certificates that advanced this validator's height.")} {}

void Replica::adopt_certificates(const Certificates& certificates, MonotonicTime now) {
  const Height previous_height = safety.get_current_height();
  const Height previous_commit_height = get_commit_certificate(safety.get_certificates()).get_committed_height();
  safety.adopt_certificates(certificates);

  const QuorumCertificate& commit_certificate = get_commit_certificate(safety.get_certificates());
  if (commit_certificate.get_committed_height() > previous_commit_height) {
    const auto shared_certificate = std::make_shared<const QuorumCertificate>(commit_certificate);
    pipeline.add_commit_certificate(shared_certificate);
    context.outbox.send<SyncInput>(CommitCertified{shared_certificate});
    timer.restart_after_commit(now, chain.get_term(commit_certificate.data.height) < chain.get_term(previous_height));
  }
  if (safety.get_current_height() == previous_height) return;
  height_start_time = now;
  timer.end_local_wait(now);
  if (safety.get_certificates().highest_tc) {
    view_change_count.add();
    timer.restart_after_view_change(now);
  }
  if (safety.get_current_term() == chain.get_term(previous_height)) return;
  term_start_time = now;
  // Otherwise a faulty leader could hide the last QC of its term from its successor, and get that one demoted.
  if (const PeerIndex leader = get_current_leader(); links.is_up(leader)) {
    context.outbox.send_to_peer(leader, safety.get_certificates());
  }
}

std::size_t Replica::count_uncommitted_bytes(const BlockTree::Branch& branch) const {
  const Height commit_height = get_commit_certificate(safety.get_certificates()).get_committed_height();
  std::size_t total_bytes = 0;
  for (const BlockTree::Node* node : branch.nodes) {
    if (node->block->height > commit_height) total_bytes += node->block->get_payload_bytes();
  }
  return total_bytes;
}

void Replica::broadcast_message(ConsensusPeerMessage message) const {
  context.outbox.send_to_peers(links.get_connected_peers(), std::move(message));
}

}  // namespace furrow::consensus
