#include "execution/execution.h"
#include "execution/jobs.h"

namespace furrow::execution {
namespace {

class Hasher final : public Component<HasherInput> {
 public:
  Hasher(const ComponentContext& context, const Options& options)
      : outbox_{context.outbox}, runner_{options.hasher_runner} {}

  void handle_message(HasherInput message, Instant /*now*/) override {
    auto& job = std::get<std::shared_ptr<HashingJob>>(message);
    const auto hasher = std::exchange(job->hasher, nullptr);
    job->state_hash = hasher->apply_delta(std::exchange(job->delta, {}), *runner_);
    job->manifest = hasher->get_manifest();
    job->results = std::make_shared<const BlockResults>(*std::exchange(job->pages, nullptr));
    outbox_.send<ExecutionInput>(std::move(job));
  }

 private:
  Outbox& outbox_;
  std::shared_ptr<TaskRunner> runner_;
};

}  // namespace

std::unique_ptr<Component<HasherInput>> make_hasher(const ComponentContext& context, const Options& options) {
  return std::make_unique<Hasher>(context, options);
}

}  // namespace furrow::execution
