#include "sim/reference_executor.h"

#include "execution/execution.h"

namespace furrow::sim {

ReferenceExecutor::ReferenceExecutor(const Chain& chain, const crypto::Verifier& verifier)
    : context_{chain, 0, signer_, verifier, *this, metrics_, 0, kDefaultUplinkBytesPerS, kRulesVersion + 1},
      executor_{execution::make_executor(context_)},
      batch_checker_{execution::make_batch_checker(context_)},
      hasher_{execution::make_hasher(context_)} {
  executor_->start({});
  batch_checker_->start({});
  hasher_->start({});
  run_until_idle();
}

ExecutionHeader ReferenceExecutor::execute_block(const FullBlock& full_block,
                                                 std::shared_ptr<const QuorumCertificate> certificate) {
  send<ExecutionInput>(ExecuteBlock{full_block});
  run_until_idle();
  if (certificate) send<ExecutionInput>(CommitBlock{std::move(certificate)});
  run_until_idle();
  return header_;
}

void ReferenceExecutor::run_until_idle() {
  const auto handle_input =
      Overloaded{[&](ExecutionInput& input) { executor_->handle_message(std::move(input), {}); },
                 [&](BatchCheckerInput& input) { batch_checker_->handle_message(std::move(input), {}); },
                 [&](HasherInput& input) { hasher_->handle_message(std::move(input), {}); },
                 [&](ConsensusInput& input) {
                   if (const auto* executed = std::get_if<BlockExecuted>(&input)) header_ = executed->header;
                   if (const auto* committed = std::get_if<BlockCommitted>(&input)) header_ = committed->header;
                 },
                 [](auto&) {}};
  for (bool has_work = true; has_work || !queue_.empty();) {
    for (Envelope& envelope : std::exchange(queue_, {})) std::visit(handle_input, envelope);
    has_work = executor_->advance({}) == MonotonicTime{};
    batch_checker_->advance({});
    hasher_->advance({});
  }
}

}  // namespace furrow::sim
