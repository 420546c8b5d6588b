#include "execution/offline_execution.h"

namespace furrow::execution {

OfflineExecution::OfflineExecution(const Chain& chain, const crypto::Verifier& verifier, std::uint64_t random_seed)
    : context_{chain, 0, signer_, verifier, *this, metrics_, random_seed} {
  executor_->start({});
}

bool OfflineExecution::run_step() {
  if (!status_) return false;
  const bool has_more_work = executor_->advance({}).has_value();
  if (queue_.empty()) return has_more_work;
  Envelope envelope = std::move(queue_.front());
  queue_.pop_front();
  std::visit(
      Overloaded{[&](ExecutionInput& input) { executor_->handle_message(std::move(input), {}); },
                 [&](BatchCheckerInput& input) { batch_checker_->handle_message(std::move(input), {}); },
                 [&](HasherInput& input) { hasher_->handle_message(std::move(input), {}); }, [](auto& /*input*/) {}},
      envelope);
  batch_checker_->advance({});
  hasher_->advance({});
  return true;
}

void OfflineExecution::send_envelope(Envelope envelope) {
  if (auto* const committed = std::get_if<StateCommitted>(std::get_if<GatewayInput>(&envelope))) {
    state_ = std::move(committed->state);
  } else if (auto* const commit = std::get_if<StoreCommit>(std::get_if<StorageInput>(&envelope))) {
    commits_.push_back(std::move(*commit));
  } else if (auto* const request = std::get_if<FindCertifiedResults>(std::get_if<HistoryReaderInput>(&envelope))) {
    results_request_ = *request;
  } else {
    queue_.push_back(std::move(envelope));
  }
}

}  // namespace furrow::execution
