#include "client/blocking_client.h"

#include <boost/describe/enum_to_string.hpp>
#include <random>

#include "common/clock.h"
#include "exchange_api/queries.h"

namespace furrow::client {
namespace {

constexpr Duration kOrderLifetime = std::chrono::seconds{3};
constexpr Duration kRequestLifetime = std::chrono::seconds{20};
constexpr int kMinLifetimeIntervalCount = 4;

EncodedRequest sign_with_nonce(const Chain& chain, const crypto::Signer& signer, std::vector<exchange::Action> actions,
                               Duration lifetime, const std::optional<PublicKey>& owner, std::uint64_t nonce) {
  const UnixTimeMs expiry_ms = read_unix_time_ms() + lifetime / std::chrono::milliseconds{1};
  return sign_request(chain.get_id(), {signer.get_public_key(), owner, nonce, expiry_ms, std::move(actions)}, signer);
}

}  // namespace

std::string describe_outcome(const RequestId& id, const Outcome& outcome) {
  using boost::describe::enum_to_string;
  if (outcome.status == FinalStatus::refused) {
    if (outcome.retry_after_ms == exchange::kInfiniteWaitMs) {
      return fmt::format(
          "was refused: {}; the account's allowance will never cover it: deposit collateral, or send fewer actions",
          enum_to_string(outcome.refusal_code, ""));
    }
    return fmt::format("was refused: {}{}", enum_to_string(outcome.refusal_code, ""),
                       outcome.retry_after_ms > 0 ? fmt::format("; retry after {} ms", outcome.retry_after_ms) : "");
  }
  if (outcome.status == FinalStatus::skipped) return "was skipped without executing";
  if (outcome.status != FinalStatus::expired) {
    std::string text = fmt::format("has the status {}: it may have executed", enum_to_string(outcome.status, ""));
    const UnixTimeMs expiry_ms = std::max(get_expiry_ms(id), get_last_effect_time_ms(outcome.sent_versions));
    if (expiry_ms > read_unix_time_ms()) text += fmt::format(", or execute until Unix time {} ms", expiry_ms);
    for (const RequestVersion& version : outcome.sent_versions) {
      if (version.kind != VersionKind::no_op && version.request.id != id)
        text += fmt::format(", or as request {}", version.request.id);
    }
    return text;
  }
  constexpr UnixTimeMs kMinReportedSkewMs = 2'000;
  return get_expiry_ms(id) > read_unix_time_ms() + kMinReportedSkewMs
             ? "expired without executing, because this machine's clock is behind the chain's"
             : "expired without executing";
}

std::uint64_t draw_nonce() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{0, INT64_MAX}(device);
}

Duration get_default_lifetime(const Chain& chain, std::span<const exchange::Action> actions) {
  const Duration order_lifetime =
      std::max<Duration>(kOrderLifetime, kMinLifetimeIntervalCount * chain.get_block_interval());
  // Half of the chain's limit allows for the difference between the clocks.
  const Duration max_lifetime = std::chrono::milliseconds{chain.get_genesis().max_request_lifetime_ms / 2};
  return std::min(contains_order(actions) ? order_lifetime : std::max(order_lifetime, kRequestLifetime), max_lifetime);
}

EncodedRequest sign_actions(const Chain& chain, const crypto::Signer& signer, std::vector<exchange::Action> actions,
                            Duration lifetime, const std::optional<PublicKey>& owner) {
  return sign_with_nonce(chain, signer, std::move(actions), lifetime, owner, draw_nonce());
}

SessionSigner::SessionSigner(const Chain& chain, const crypto::Signer& signer, const std::optional<PublicKey>& owner)
    : chain_{chain}, signer_{signer}, owner_{owner}, nonce_{draw_nonce()} {}

Submission SessionSigner::sign_submission(std::vector<exchange::Action> actions, Duration lifetime) {
  actions.emplace_back(exchange::Sequence{++last_number_, 0});
  return {.request = sign_with_nonce(chain_, signer_, std::move(actions), lifetime, owner_, nonce_),
          .session_signer = &signer_};
}

std::vector<exchange::Event> decode_events(ByteView encoded_events) {
  std::vector<exchange::Event> events;
  for_each_encoded<exchange::Event>(encoded_events, [&](const exchange::Event& event) {
    if (!std::holds_alternative<exchange::SessionAdvanced>(event)) events.push_back(event);
  });
  return events;
}

Result<void> commit_requests(ProofVerifier& verifier, ClientOptions options, const RequestSequence& sequence,
                             ClientHandlers handlers) {
  Result<void> result;
  std::string last_refusal;
  handlers.on_refusal = [&, on_refusal = handlers.on_refusal](const Endpoint& endpoint, const RefusedFrame& frame) {
    if (on_refusal) on_refusal(endpoint, frame);
    constexpr std::size_t kMaxMessageLength = 300;
    if (!last_refusal.empty() && frame.code == ErrorCode::expiry_too_soon) return;
    last_refusal =
        fmt::format("; the last refusal was {} from {}: {:?}", boost::describe::enum_to_string(frame.code, ""),
                    endpoint.get_url(), frame.message.substr(0, kMaxMessageLength));
    if (result && sequence.stops_at_refusal)
      result = make_error("stopped at a refusal, and the open requests may have executed{}", last_refusal);
  };
  handlers.on_outcome = [&, on_outcome = handlers.on_outcome](const Submission& submission, const Outcome& outcome) {
    if (on_outcome) on_outcome(submission, outcome);
    if (!result) return;
    result = outcome.status == FinalStatus::committed
                 ? sequence.on_committed(submission.tag, outcome)
                 : make_error("request {} {}{}", submission.request.id,
                              describe_outcome(submission.request.id, outcome), last_refusal);
  };
  Client client{verifier, std::move(options), std::move(handlers)};
  result = client.connect_endpoints(sequence.max_extra_connect_wait);
  std::size_t next_index = 0;
  const auto get_window_size = [&] {
    return sequence.needs_empty_window && sequence.needs_empty_window(next_index) ? 1 : sequence.window_size;
  };
  while (result && (next_index < sequence.request_count || client.get_open_request_count() > 0)) {
    if (next_index < sequence.request_count && client.get_open_request_count() < get_window_size()) {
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
