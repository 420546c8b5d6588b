// The input is the content of one batch, and also a list of actions, which three funded accounts sign in turn. The
// block must execute, and must have the same result when it executes again after a discard.

#include "common/assert.h"
#include "execution_harness/block_factory.h"
#include "execution_harness/harness.h"

namespace furrow::execution {
namespace {

struct FundedValidator {
  FundedValidator() { harness.commit_block(harness.execute_block(setup)); }

  StubVerifier verifier;
  BlockFactory factory{{}};
  Harness harness{factory.get_chain(), verifier};
  FullBlock setup = factory.make_block({}, factory.generate_setup(factory.get_child_time({})));
};

void execute_input(ByteView input) {
  static FundedValidator validator;
  BlockFactory& factory = validator.factory;
  const Block& parent = validator.setup.block;
  std::array<std::vector<exchange::Action>, 3> actions;
  std::size_t action_count = 0;
  for_each_encoded<exchange::Action>(
      input, [&](const exchange::Action& action) { actions[action_count++ % actions.size()].push_back(action); });
  std::vector<EncodedRequest> requests;
  requests.reserve(actions.size());
  for (workload::AccountIndex account = 0; account < actions.size(); ++account) {
    requests.push_back(
        factory.make_request(BlockFactory::get_account_key(account), actions[account], factory.get_child_time(parent)));
  }
  const FullBlock block = factory.make_block_of_batches(
      parent, {Batch{BatchContent{.requests = {input.begin(), input.end()}}}, make_batch(requests)});

  Harness& harness = validator.harness;
  const ExecutionHeader header = harness.execute_block(block);
  harness.process_message(DiscardShadowStates{parent.get_digest()});
  FURROW_ASSERT(harness.execute_block(block) == header, "block {} has two results", header.block_id);
  harness.sent.clear();
}

}  // namespace
}  // namespace furrow::execution

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  furrow::execution::execute_input({data, size});
  return 0;
}
