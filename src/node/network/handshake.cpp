#include "network/handshake.h"

namespace furrow::network {

using asio::ip::tcp;

Handshake::Handshake(Socket socket, const TlsContext& tls_context, const Hello& hello, Callback on_finished)
    : socket_{std::move(socket)},
      timer_{socket_.get_executor()},
      tls_context_{tls_context},
      hello_{hello},
      on_finished_{std::move(on_finished)} {}

void Handshake::start_dialing(const tcp::endpoint& endpoint, const PublicKey& expected_key, const SocketTuner& tuner,
                              Duration connect_timeout, std::function<void()> on_connected) {
  expected_key_ = expected_key;
  set_timeout(connect_timeout);
  tls_timeout_ = std::max(tls_timeout_, 2 * connect_timeout);  // The dialer needs two more round trips.
  SystemError open_error;  // async_connect() tries again to open a closed socket, and reports the error.
  if (!socket_.open(endpoint.protocol(), open_error)) tuner.tune_socket(socket_.native_handle());
  socket_.async_connect(endpoint,
                        [self = shared_from_this(), on_connected = std::move(on_connected)](const SystemError& error) {
                          if (error || !self->on_finished_) return self->fail({error.message()});
                          on_connected();
                          // An abandoned attempt is reset, so that a peer that resumes from a pause spends no handshake
                          // on it.
                          SystemError ignored;
                          std::ignore = self->socket_.set_option(Socket::linger{true, 0}, ignored);
                          self->start_tls(TlsRole::client);
                        });
}

void Handshake::start_tls(TlsRole role) {
  SystemError error;
  protocol_ = socket_.remote_endpoint(error).protocol();
  if (!error) std::ignore = socket_.non_blocking(true, error);
  if (!error) std::ignore = socket_.set_option(tcp::no_delay{true}, error);
  if (error) return fail({error.message()});
  role_ = role;
  tls_ = std::make_unique<TlsSession>(tls_context_, role, socket_.native_handle());
  if (allows_unknown_key_) tls_->allow_unknown_key();
  set_timeout(tls_timeout_);
  run_steps();
}

void Handshake::set_timeout(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this()](const SystemError& error) {
    // The second test ignores an expiry that was already queued when the timeout was replaced.
    if (!error && self->timer_.expiry() <= std::chrono::steady_clock::now()) self->fail({"timed out"});
  });
}

void Handshake::run_steps() {
  if (!on_finished_) return;
  TlsStatus status = TlsStatus::done;
  while (step_ != Step::check_hello && (status = run_step()) == TlsStatus::done) {
    if (step_ == Step::tls && expected_key_ && tls_->get_peer_key() != *expected_key_ && !tls_->is_peer_key_unknown()) {
      return fail({.reason = fmt::format("its key is {}; expected {}", tls_->get_peer_key(), *expected_key_),
                   .is_rejection = true});
    }
    step_ = static_cast<Step>(static_cast<int>(step_) + 1);
  }
  if (status == TlsStatus::done) return check_hello();
  if (status == TlsStatus::closed) return fail({"connection closed"});
  if (status == TlsStatus::rejected) return fail({.reason = tls_->get_rejection_reason(), .is_rejection = true});
  socket_.async_wait(status == TlsStatus::want_read ? Socket::wait_read : Socket::wait_write,
                     [self = shared_from_this()](const SystemError&) { self->run_steps(); });
}

TlsStatus Handshake::run_step() {
  if (step_ == Step::tls) return tls_->continue_handshake();
  if (step_ == Step::read_hello) return tls_->read_record(peer_hello_);
  // If the peer has closed, the read that follows finds the alert that gives its reason.
  const TlsStatus status = tls_->write_record(encode(hello_));
  return status == TlsStatus::closed ? TlsStatus::done : status;
}

void Handshake::check_hello() {
  const auto reject = [this](const Error& error) { fail({.reason = error.message, .is_rejection = true}); };
  const std::uint64_t version = Reader{peer_hello_}.read_varint();
  if (version != hello_.protocol_version) {
    return reject(make_error("its protocol version is {}; expected {}", version, hello_.protocol_version));
  }
  const auto peer_hello = decode<Hello>(peer_hello_);
  if (!peer_hello) return reject(make_error("malformed hello"));
  if (peer_hello->chain_id != hello_.chain_id) {
    return reject(make_error("its chain id is {}; expected {}", peer_hello->chain_id, hello_.chain_id));
  }
  finish(AuthenticatedStream{.socket = std::move(socket_),
                             .protocol = protocol_,
                             .tls = std::move(tls_),
                             .dialer_hello = role_ == TlsRole::client ? hello_ : *peer_hello});
}

void Handshake::fail(HandshakeFailure failure) {
  SystemError ignored;
  std::ignore = socket_.close(ignored);
  finish(std::move(failure));
}

void Handshake::finish(HandshakeResult result) {
  if (!on_finished_) return;
  timer_.cancel();
  std::exchange(on_finished_, nullptr)(std::move(result));
}

}  // namespace furrow::network
