#pragma once

#include "client/client.h"

namespace furrow::client {

// It is short if `actions` contain an order, whose price must not execute long after it was chosen.
[[nodiscard]] Duration get_default_lifetime(const Chain& chain, std::span<const exchange::Action> actions);

// Each returns a session nonce, so a cancel also rejects the orders with an earlier nonce that it overtakes. The first
// session is this process's. The second is that of all processes on this machine that each sign a few requests.
[[nodiscard]] std::uint64_t allocate_process_nonce();
[[nodiscard]] std::uint64_t allocate_machine_nonce();
// The machine's session changes every 19 hours. Returns the last nonce of the previous one, if that ended within
// `max_age`.
[[nodiscard]] std::optional<std::uint64_t> find_previous_machine_nonce(Duration max_age);

// The request expires `lifetime` from now. `owner` is the account of a trade key.
[[nodiscard]] EncodedRequest sign_actions(const Chain& chain, const crypto::Signer& signer,
                                          std::vector<exchange::Action> actions, Duration lifetime,
                                          const std::optional<PublicKey>& owner = {},
                                          std::uint64_t nonce = allocate_process_nonce());

// Decodes the events of a receipt, up to the first malformed one.
[[nodiscard]] std::vector<exchange::Event> decode_events(ByteView encoded_events);

struct RequestSequence {
  std::size_t request_count = 0;
  // The most requests that await their outcome at once.
  std::size_t window_size = 1;
  // Optional. Whether a request is sent only once all earlier ones have committed.
  std::function<bool(std::size_t index)> needs_empty_window;
  // How long the first request waits for the other connections once one is open.
  Duration max_extra_connect_wait = std::chrono::milliseconds{100};
  // Called with the indexes in order, just before each request is sent. Sets every member but `tag`.
  std::function<Submission(std::size_t index)> make_submission;
  // Called for each committed request. An error ends the sequence.
  std::function<Result<void>(std::size_t index, const Outcome&)> on_committed;
};

// Connects, sends the requests and blocks until all have committed. Any other outcome is an error.
// `handlers.on_outcome` is replaced, and `options.confirms_refusal_by_expiry` is set.
[[nodiscard]] Result<void> commit_requests(ProofVerifier& verifier, ClientOptions options,
                                           const RequestSequence& sequence, ClientHandlers handlers = {});

}  // namespace furrow::client
