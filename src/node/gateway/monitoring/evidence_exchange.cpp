#include "gateway/monitoring/evidence_exchange.h"

#include "common/log.h"
#include "protocol/evidence.h"

namespace furrow::gateway {
namespace {

// Evidence is kept in every log segment. Two votes with all the demotions of 1,000 validators fit.
constexpr std::size_t kMaxEvidenceBytes = 12 * kKibibyte;
constexpr double kVerificationsPerS = 1;

}  // namespace

const PublicKey& EvidenceExchange::get_accused_key(const EvidenceReport& report) const {
  return epochs_->get_chain(report.epoch).get_public_key(report.equivocation.validator);
}

std::size_t EvidenceExchange::count_reports(const PublicKey& key) const {
  return std::ranges::count(reports_, key, std::bind_front(&EvidenceExchange::get_accused_key, this));
}

const EvidenceReport* EvidenceExchange::find_current_report(PeerIndex validator) const {
  const auto report = std::ranges::find(reports_, epochs_->get_latest_chain().get_public_key(validator),
                                        std::bind_front(&EvidenceExchange::get_accused_key, this));
  return report == reports_.end() ? nullptr : &*report;
}

void EvidenceExchange::add_own_evidence(const Equivocation& equivocation) {
  if (std::ranges::count(reports_, equivocation, &EvidenceReport::equivocation) > 0) return;
  const Result<EpochNumber> epoch = find_equivocation_epoch(*epochs_, context_.verifier, equivocation);
  // Only after the loss of its epoch's proof is stored evidence invalid.
  add_report({epoch ? *epoch : epochs_->get_latest_number(), equivocation});
}

void EvidenceExchange::handle_report(PeerIndex peer, const EvidenceReport& report, MonotonicTime now) {
  const PeerIndex validator = report.equivocation.validator;
  if (!context_.chain.is_validator(validator) || encode(report).size() > kMaxEvidenceBytes) return;
  if (report.epoch > epochs_->get_latest_number()) {
    std::map<PeerIndex, EvidenceReport>& deferred = deferred_reports_[peer];
    if (deferred.size() <= context_.chain.get_max_faulty_count()) deferred.insert_or_assign(validator, report);
    return;
  }
  // Evidence against a retired key could displace that against the current one in storage.
  const PublicKey& key = get_accused_key(report);
  if (key != epochs_->get_latest_chain().get_public_key(validator) || count_reports(key) > 0) return;
  const auto burst_count = static_cast<double>(context_.chain.get_validator_count());
  if (!verification_buckets_.try_emplace(peer, kVerificationsPerS, burst_count).first->second.take_tokens(1, now) ||
      !verify_equivocation(epochs_->get_chain(report.epoch), context_.verifier, report.equivocation))
    return;
  log_message(LogLevel::warning, "peer {} proves that validator {} signed two conflicting statements at height {}",
              peer, validator, get_height(report.equivocation.first));
  context_.outbox.send<StorageInput>(StoreEquivocation{report.equivocation});
  add_report(report);
}

void EvidenceExchange::start_epoch(MonotonicTime now) {
  for (const auto& [peer, reports] : std::exchange(deferred_reports_, {})) {
    for (const auto& [validator, report] : reports) handle_report(peer, report, now);
  }
}

void EvidenceExchange::add_report(EvidenceReport report) {
  const std::size_t known_count = count_reports(get_accused_key(report));
  if (known_count == kMaxCountPerKey) return;
  reports_.push_back(std::move(report));
  if (find_current_report(reports_.back().equivocation.validator) == &reports_.back())
    context_.outbox.send_to_peers(std::vector(linked_peers_.begin(), linked_peers_.end()),
                                  GatewayPeerMessage{reports_.back()});
}

void EvidenceExchange::handle_link_change(LinkChanged change) {
  if (!change.is_up) return static_cast<void>(linked_peers_.erase(change.peer));
  linked_peers_.insert(change.peer);
  for (PeerIndex validator = 0; context_.chain.is_validator(validator); ++validator) {
    if (const EvidenceReport* const report = find_current_report(validator))
      context_.outbox.send_to_peer(change.peer, GatewayPeerMessage{*report});
  }
}

std::vector<Equivocation> EvidenceExchange::list_equivocations() const {
  std::vector<Equivocation> equivocations;
  std::ranges::transform(reports_, std::back_inserter(equivocations), &EvidenceReport::equivocation);
  return equivocations;
}

}  // namespace furrow::gateway
