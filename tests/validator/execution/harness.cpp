#include "execution_harness/harness.h"

#include <ctime>

#include "common/assert.h"

namespace furrow::execution {
namespace {

std::chrono::nanoseconds read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

template <typename Function>
void add_duration(Harness::Duration& total, const Function& function) {
  total.process_cpu -= read_clock(CLOCK_PROCESS_CPUTIME_ID);
  total.thread_cpu -= read_clock(CLOCK_THREAD_CPUTIME_ID);
  total.elapsed -= read_clock(CLOCK_MONOTONIC);
  function();
  total.elapsed += read_clock(CLOCK_MONOTONIC);
  total.thread_cpu += read_clock(CLOCK_THREAD_CPUTIME_ID);
  total.process_cpu += read_clock(CLOCK_PROCESS_CPUTIME_ID);
}

template <typename Input>
bool deliver_oldest(std::deque<Input>& queue, Component<Input>& component, Harness::Duration& duration) {
  if (queue.empty()) return false;
  Input message = std::move(queue.front());
  queue.pop_front();
  add_duration(duration, [&] { component.handle_message(std::move(message), {}); });
  return true;
}

}  // namespace

std::shared_ptr<const QuorumCertificate> make_certificate(const ExecutionHeader& committed_header) {
  return std::make_shared<const QuorumCertificate>(QuorumCertificate{.data = {.committed_header = committed_header}});
}

Harness::Harness(const Chain& chain, const crypto::Verifier& verifier, const Options& options, std::uint64_t seed) {
  const ComponentContext context{chain, 0, signer_, verifier, *this, metrics_, seed};
  executor_ = make_executor(context, options);
  batch_checker_ = make_batch_checker(context);
  hasher_ = make_hasher(context, options);
  executor_->start({});
}

void Harness::deliver_message(ExecutionInput message) {
  add_duration(durations.executor, [&] { executor_->handle_message(std::move(message), {}); });
}

bool Harness::run_step() {
  bool is_busy = false;
  while (deliver_oldest(executor_queue_, *executor_, durations.executor)) is_busy = true;
  add_duration(durations.executor, [&] { is_busy |= executor_->advance({}).has_value(); });
  while (!is_batch_checker_paused && deliver_oldest(batch_checker_queue_, *batch_checker_, durations.batch_checker))
    is_busy = true;
  is_busy |= !is_hasher_paused && deliver_oldest(hasher_queue_, *hasher_, durations.hasher);
  return is_busy && !stop_error;
}

void Harness::run_until_idle() {
  while (run_step()) {
  }
}

void Harness::process_message(ExecutionInput message) {
  deliver_message(std::move(message));
  run_until_idle();
}

ExecutionHeader Harness::execute_block(const FullBlock& full_block) {
  process_message(ExecuteBlock{full_block});
  const auto answers = list_messages<ConsensusInput, BlockExecuted>();
  FURROW_ASSERT(!answers.empty() && answers.back().header.block_id == full_block.block.get_digest(),
                "the block at height {} did not execute", full_block.block->height);
  return answers.back().header;
}

void Harness::send_envelope(Envelope envelope) {
  if (auto* input = std::get_if<ExecutionInput>(&envelope)) return executor_queue_.push_back(std::move(*input));
  if (auto* job = std::get_if<BatchCheckerInput>(&envelope)) return batch_checker_queue_.push_back(std::move(*job));
  if (auto* job = std::get_if<HasherInput>(&envelope)) return hasher_queue_.push_back(std::move(*job));
  if (const auto* committed = std::get_if<StateCommitted>(std::get_if<GatewayInput>(&envelope))) {
    state_ = committed->state;
  }
  sent.push_back(std::move(envelope));
}

void Harness::send_to_peers(std::span<const PeerIndex> peers, PeerMessage /*message*/) {
  FURROW_ASSERT(peers.empty(), "execution sent a message to {} peers", peers.size());
}

void Harness::stop_validator(StopReason /*reason*/, Error error) { stop_error = std::move(error); }

std::vector<RequestId> list_executed_requests(const Harness& harness) {
  std::vector<RequestId> request_ids;
  const auto pages = harness.list_messages<GatewayInput, ShadowExecuted>().back().pages;
  for (std::size_t index = 0; index < pages->get_page_count(); ++index) {
    const bool is_well_formed = for_each_encoded<Receipt>(pages->get_page(index), [&](const Receipt& receipt) {
      if (receipt.request_id) request_ids.push_back(*receipt.request_id);
    });
    FURROW_ASSERT(is_well_formed, "result page {} is malformed", index);
  }
  return request_ids;
}

}  // namespace furrow::execution
