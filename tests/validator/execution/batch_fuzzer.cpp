// The input is the content of one batch, and also a list of actions, which three funded accounts sign in turn. Each
// Sequence ends a request. The block must execute, and must have the same result when it executes again after a
// discard. Each executed request of a session must continue from that session's previous one.

#include <map>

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

constexpr std::uint64_t kSessionNonce = UINT64_MAX;
using SessionRequests = std::map<RequestId, std::pair<workload::AccountIndex, exchange::Sequence>>;

void check_session_order(const ResultPages& pages, const SessionRequests& requests) {
  std::vector<DecodedReceipt> receipts;
  append_receipts(pages.bytes, receipts);
  std::map<workload::AccountIndex, std::uint64_t> current_numbers;
  for (const auto& [request_id, events] : receipts) {
    if (!request_id || !requests.contains(*request_id)) continue;
    const auto [account, sequence] = requests.at(*request_id);
    const std::uint64_t previous_number = std::exchange(current_numbers[account], sequence.number);
    FURROW_ASSERT(sequence.after <= previous_number && previous_number < sequence.number &&
                      events.back() == exchange::Event{exchange::SessionAdvanced{previous_number}},
                  "number={} after={} executed after number {}", sequence.number, sequence.after, previous_number);
  }
}

void execute_input(ByteView input) {
  static FundedValidator validator;
  BlockFactory& factory = validator.factory;
  const Block& parent = validator.setup.block;
  std::array<std::vector<exchange::Action>, 3> actions;
  std::size_t action_count = 0;
  std::vector<EncodedRequest> requests;
  SessionRequests session_requests;
  for_each_encoded<exchange::Action>(input, [&](const exchange::Action& action) {
    const auto account = static_cast<workload::AccountIndex>(action_count++ % actions.size());
    actions[account].push_back(action);
    const auto* sequence = std::get_if<exchange::Sequence>(&action);
    if (sequence == nullptr) return;
    const UnixTimeMs expiry_ms = factory.get_child_time(parent);
    const Bytes bytes = encode(SignedRequest{
        {BlockFactory::get_account_key(account), {}, kSessionNonce, expiry_ms, std::exchange(actions[account], {})},
        {{1}}});
    requests.push_back(
        {make_request_id(compute_request_digest(factory.get_chain().get_id(), bytes), expiry_ms), bytes});
    session_requests[requests.back().id] = {account, *sequence};
  });
  for (workload::AccountIndex account = 0; account < actions.size(); ++account) {
    requests.push_back(
        factory.make_request(BlockFactory::get_account_key(account), actions[account], factory.get_child_time(parent)));
  }
  const FullBlock block = factory.make_block_of_batches(
      parent, {Batch{BatchContent{.requests = {input.begin(), input.end()}}}, make_batch(requests)});

  Harness& harness = validator.harness;
  const ExecutionHeader header = harness.execute_block(block);
  check_session_order(*harness.list_messages<GatewayInput, ShadowExecuted>().back().pages, session_requests);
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
