#pragma once

#include <list>
#include <map>

#include "common/metrics.h"
#include "network/handshake.h"

namespace furrow::network {

// Accepts connections and runs their handshakes. When more than `max_pending_count` are unfinished, it drops the
// oldest one of the source address that has the most, so that one host cannot lock the others out.
class Acceptor {
 public:
  using Callback = std::function<void(const asio::ip::address& source, HandshakeResult)>;

  Acceptor(asio::io_context& context, const TlsContext& tls_context, const Hello& hello, std::size_t max_pending_count,
           MetricRegistry& metrics, Callback on_finished);

  [[nodiscard]] Result<void> listen(const Address& address, const SocketTuner& tuner);
  [[nodiscard]] std::uint16_t get_port() const { return port_; }

 private:
  void accept_next();
  void start_handshake(Socket socket);

  asio::ip::tcp::acceptor acceptor_;
  std::uint16_t port_ = 0;
  asio::steady_timer retry_timer_;
  const TlsContext& tls_context_;
  Hello hello_;
  std::size_t max_pending_count_;
  Metric& evictions_;
  Callback on_finished_;
  std::map<asio::ip::address, std::list<std::shared_ptr<Handshake>>> pending_by_source_;
  std::size_t pending_count_ = 0;
};

}  // namespace furrow::network
