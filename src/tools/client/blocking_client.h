#pragma once

#include "client/client.h"

namespace furrow::client {

// Returns 63 random bits, because a gateway refuses some values of the top byte in an unordered request.
[[nodiscard]] std::uint64_t draw_nonce();

// It is short if `actions` contain an order, whose price must not execute long after it was chosen.
[[nodiscard]] Duration get_default_lifetime(const Chain& chain, std::span<const exchange::Action> actions);

// Returns an unordered request that expires `lifetime` from now. `owner` is the account of a trade key.
[[nodiscard]] EncodedRequest sign_actions(const Chain& chain, const crypto::Signer& signer,
                                          std::vector<exchange::Action> actions, Duration lifetime,
                                          const std::optional<PublicKey>& owner = {});

// Numbers and signs the requests of a new session. Submit them to one Client in that order; it sets their `after`.
class SessionSigner {
 public:
  SessionSigner(const Chain& chain, const crypto::Signer& signer, const std::optional<PublicKey>& owner = {});

  // The request expires `lifetime` from now, but its cancels are signed again until their deadline.
  [[nodiscard]] Submission sign_submission(std::vector<exchange::Action> actions, Duration lifetime);

 private:
  const Chain& chain_;
  const crypto::Signer& signer_;
  std::optional<PublicKey> owner_;
  std::uint64_t nonce_;
  std::uint64_t last_number_ = 0;
};

// Decodes the events of a receipt's actions, up to the first malformed one. It leaves out `session_advanced`.
[[nodiscard]] std::vector<exchange::Event> decode_events(ByteView encoded_events);

// Describes an outcome other than `committed`. An unknown one names the later versions of the request `id`.
[[nodiscard]] std::string describe_outcome(const RequestId& id, const Outcome& outcome);

struct RequestSequence {
  std::size_t request_count = 0;
  // The most requests that await their outcome at once.
  std::size_t window_size = 1;
  // Optional. Whether a request is sent only once all earlier ones have committed.
  std::function<bool(std::size_t index)> needs_empty_window;
  // Whether the first refusal ends the sequence, without the outcomes of the open requests.
  bool stops_at_refusal = false;
  // How long the first request waits for the other connections and a verified block time, once a connection is open.
  Duration max_extra_connect_wait = std::chrono::milliseconds{100};
  // Called with the indexes in order, just before each request is sent. Sets every member but `tag`.
  std::function<Submission(std::size_t index)> make_submission;
  // Called for each committed request. An error ends the sequence.
  std::function<Result<void>(std::size_t index, const Outcome&)> on_committed;
};

// Connects, sends the requests and blocks until all have committed. Any other outcome is an error.
// `handlers.on_outcome` is optional.
[[nodiscard]] Result<void> commit_requests(ProofVerifier& verifier, ClientOptions options,
                                           const RequestSequence& sequence, ClientHandlers handlers = {});

}  // namespace furrow::client
