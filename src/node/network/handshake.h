#pragma once

#include "network/address.h"
#include "network/event_loop.h"
#include "network/frame.h"
#include "network/socket_tuner.h"
#include "network/tls.h"

namespace furrow::network {

// A connection whose peer has proved a trusted key and stated this node's chain id and protocol version.
struct AuthenticatedStream {
  Socket socket;
  asio::ip::tcp protocol;
  std::unique_ptr<TlsSession> tls;
  Hello dialer_hello;
};

struct HandshakeFailure {
  std::string reason;
  // One side refused the other's key, chain or version, so a prompt retry would fail too.
  bool is_rejection = false;
};

using HandshakeResult = Result<AuthenticatedStream, HandshakeFailure>;

// Takes one connection through TCP, TLS and the exchange of Hello. Only the socket's event loop thread uses it.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  // Counted from the establishment of the TCP connection.
  static constexpr std::chrono::seconds kTimeout{3};
  using Callback = std::function<void(HandshakeResult)>;

  // `on_finished` is called once.
  Handshake(Socket socket, const TlsContext& tls_context, const Hello& hello, Callback on_finished);

  // For a closed socket. A listener with another key than `expected_key` gets no Hello, which it would take for a new
  // link that replaces the open one.
  void start_dialing(const asio::ip::tcp::endpoint& endpoint, const PublicKey& expected_key, const SocketTuner& tuner,
                     Duration connect_timeout, std::function<void()> on_connected);
  // Before start_dialing(): also accepts a key that no trusted peer has.
  void allow_unknown_key() { allows_unknown_key_ = true; }
  // For a connected socket.
  void start_tls(TlsRole role);
  void fail(HandshakeFailure failure);

 private:
  enum class Step : std::uint8_t { tls, write_hello, read_hello, check_hello };

  void set_timeout(Duration timeout);
  void run_steps();
  TlsStatus run_step();
  void check_hello();
  void finish(HandshakeResult result);

  Socket socket_;
  asio::ip::tcp protocol_ = asio::ip::tcp::v4();
  Duration tls_timeout_ = kTimeout;
  asio::steady_timer timer_;
  const TlsContext& tls_context_;
  Hello hello_;
  Callback on_finished_;
  std::optional<PublicKey> expected_key_;  // Only a dialer has one.
  bool allows_unknown_key_ = false;
  TlsRole role_ = TlsRole::client;
  std::unique_ptr<TlsSession> tls_;
  Step step_ = Step::tls;
  Bytes peer_hello_;
};

}  // namespace furrow::network
