#include "consensus/term_skipper.h"

#include "common/log.h"

namespace furrow::consensus {

void TermSkipper::handle_request(PeerIndex signer, const SkipRequest& request) {
  if (!may_skip_terms(replica_.chain) || request.term < replica_.safety.get_current_term()) return;
  if (const auto known = requests_.find(signer); known != requests_.end() && known->second.term >= request.term) return;
  requests_[signer] = request;
  has_new_request_ = true;
}

void TermSkipper::handle_new_link(PeerIndex peer) const {
  const auto own = requests_.find(replica_.context.self);
  if (own != requests_.end() && own->second.term >= replica_.safety.get_current_term())
    replica_.context.outbox.send_to_peer(peer, own->second);
}

void TermSkipper::advance(MonotonicTime now) {
  if (!may_skip_terms(replica_.chain)) return;
  if (const std::optional<Term> term = replica_.safety.find_skip_term()) request_skip(*term);
  if (!has_new_request_) return;
  // One of these is honest, so faulty validators cannot raise the term.
  if (const auto requests = list_highest_requests(replica_.chain.get_max_faulty_count() + 1); !requests.empty())
    request_skip(requests.back().second.term);
  has_new_request_ = false;

  const auto requests = list_highest_requests(replica_.chain.get_quorum_size());
  if (requests.empty() || requests.back().second.term < replica_.safety.get_current_term()) return;
  log_message(LogLevel::info, "skipping terms {} to {}, which the previous epoch has used",
              replica_.safety.get_current_term(), requests.back().second.term);
  TimeoutCertificate certificate;
  for (const auto& [signer, request] : requests)
    certificate.signatures.push_back({signer, Height{request.term.value}, request.signature});
  std::ranges::sort(certificate.signatures, {}, &TimeoutSignature::signer);
  replica_.adopt_certificates({replica_.safety.get_certificates().highest_qc, std::nullopt, std::move(certificate)},
                              now);
}

std::vector<std::pair<PeerIndex, SkipRequest>> TermSkipper::list_highest_requests(std::size_t count) const {
  if (requests_.size() < count) return {};
  std::vector<std::pair<PeerIndex, SkipRequest>> requests{requests_.begin(), requests_.end()};
  std::ranges::stable_sort(requests, std::greater{}, [](const auto& entry) { return entry.second.term; });
  requests.resize(count);
  return requests;
}

void TermSkipper::request_skip(Term term) {
  const auto own = requests_.find(replica_.context.self);
  if (!replica_.safety.is_member() || term < replica_.safety.get_current_term() ||
      (own != requests_.end() && own->second.term >= term))
    return;
  const SkipRequest request = replica_.safety.sign_skip_request(term);
  handle_request(replica_.context.self, request);
  replica_.broadcast_message(request);
}

}  // namespace furrow::consensus
