#include "sim/view_splitter.h"

#include "liar/timing_liar.h"

namespace furrow::sim {

namespace {

// The holder's timeouts carry the QC, and a view change may need them.
constexpr Duration kMaxHidingTime = 3s;

}  // namespace

ViewSplitter::ViewSplitter(Cluster& cluster) : cluster_{cluster} {
  cluster.get_network().set_filter([this](HostIndex sender, HostIndex /*receiver*/, const PeerMessage& message) {
    return should_deliver(sender, message);
  });
}

bool ViewSplitter::should_deliver(HostIndex sender, const PeerMessage& message) {
  if (cluster_.get_simulator().get_time() >= reveal_time_) hidden_certificate_.reset();
  if (const Certificates* certificates = liar::find_certificates(message)) {
    observe_certificate(certificates->highest_qc);
    if (hidden_certificate_ && certificates->highest_qc.data == hidden_certificate_->data) return false;
  }
  if (const auto* proposal = find_message<ConsensusPeerMessage, Proposal>(message)) {
    const auto [entry, is_new] = is_term_dropped_.try_emplace(chain_.get_term(proposal->block->height));
    if (is_new) entry->second = !hidden_certificate_ && cluster_.get_simulator().get_random().draw_chance(40);
    return !entry->second;
  }
  const auto* vote = find_message<ConsensusPeerMessage, Vote>(message);
  if (vote == nullptr || !hidden_certificate_ || vote->data.height <= hidden_certificate_->data.height) return true;
  // The voter learns of the hidden QC from its holder, and its vote is lost so that the height stays open.
  const PeerIndex voter = cluster_.get_host(sender).get_validator();
  if (!informed_hosts_.insert(sender).second || voter == hidden_certificate_->data.proposer) return true;
  cluster_.get_simulator().schedule_after(0us, [&network = cluster_.get_network(), voter, qc = *hidden_certificate_] {
    network.send_message(qc.data.proposer, {&voter, 1}, CertificateAnswer{0, {qc}});
  });
  return false;
}

void ViewSplitter::observe_certificate(const QuorumCertificate& certificate) {
  const VoteData& data = certificate.data;
  if (highest_known_ && data.height <= highest_known_->height) return;
  const Height next_height = chain_.get_first_height(chain_.get_term(data.height) + 1);
  hidden_certificate_.reset();
  informed_hosts_.clear();
  if (highest_known_ && schedule_.get_leader(next_height, data) != schedule_.get_leader(next_height, *highest_known_)) {
    cluster_.get_simulator().write_trace("hide the QC of height {}", data.height);
    hidden_certificate_ = certificate;
    reveal_time_ = cluster_.get_simulator().get_time() + kMaxHidingTime;
    ++cluster_.get_statistics().hidden_certificates;
  }
  highest_known_ = data;
}

}  // namespace furrow::sim
