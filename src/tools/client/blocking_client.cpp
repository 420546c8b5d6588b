#include "client/blocking_client.h"

#include <boost/describe/enum_to_string.hpp>
#include <random>

#include "common/clock.h"

namespace furrow::client {
namespace {

Error describe_failure(const RequestId& id, const Outcome& outcome) {
  using boost::describe::enum_to_string;
  if (outcome.status == FinalStatus::refused) {
    return make_error("request {} was refused: {}", id, enum_to_string(outcome.refusal_code, ""));
  }
  if (outcome.status == FinalStatus::expired) {
    return make_error("request {} expired without executing, according to one validator", id);
  }
  return make_error("request {} has the status {}: it may have executed", id, enum_to_string(outcome.status, ""));
}

}  // namespace

EncodedRequest sign_actions(const Chain& chain, const crypto::Signer& signer, std::vector<exchange::Action> actions,
                            Duration lifetime) {
  // Each thread counts from a random start, so equal actions with equal expiry still get distinct request ids.
  thread_local std::uint32_t next_nonce = std::random_device{}();
  const UnixTimeMs expiry_ms = read_unix_time_ms() + lifetime / std::chrono::milliseconds{1};
  return sign_request(
      chain.get_id(),
      {.signer = signer.get_public_key(), .nonce = next_nonce++, .expiry_ms = expiry_ms, .actions = std::move(actions)},
      signer);
}

std::vector<exchange::Event> decode_events(ByteView encoded_events) {
  std::vector<exchange::Event> events;
  for_each_encoded<exchange::Event>(encoded_events, [&](const exchange::Event& event) { events.push_back(event); });
  return events;
}

Result<void> commit_requests(ProofVerifier& verifier, ClientOptions options, const RequestSequence& sequence,
                             ClientHandlers handlers) {
  Result<void> result;
  handlers.on_outcome = [&](const Submission& submission, const Outcome& outcome) {
    if (!result) return;
    result = outcome.status == FinalStatus::committed
                 ? sequence.on_committed(submission.tag, *outcome.header, outcome.encoded_events)
                 : describe_failure(submission.request.id, outcome);
  };
  Client client{verifier, std::move(options), std::move(handlers)};
  result = client.connect_endpoints();
  std::size_t next_index = 0;
  while (result && (next_index < sequence.request_count || client.get_open_request_count() > 0)) {
    if (next_index < sequence.request_count && client.get_open_request_count() < sequence.window_size) {
      Submission submission = sequence.make_submission(next_index);
      submission.tag = next_index++;
      client.submit_request(std::move(submission));
      client.get_io_context().poll();
    } else {
      client.get_io_context().run_one();
    }
  }
  return result;
}

}  // namespace furrow::client
