#pragma once

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <optional>

#include "client/endpoint.h"

namespace furrow::client {

// A byte stream to an endpoint, with TLS if its URL says so. The certificate must be valid for the endpoint's host, and
// signed by an authority in OpenSSL's default store, which SSL_CERT_FILE and SSL_CERT_DIR select.
class EndpointStream {
 public:
  using executor_type = boost::beast::tcp_stream::executor_type;  // NOLINT(readability-identifier-naming): Asio's.

  EndpointStream(const executor_type& executor, const Endpoint& endpoint);
  EndpointStream(const EndpointStream&) = delete;
  EndpointStream& operator=(const EndpointStream&) = delete;
  ~EndpointStream() = default;

  [[nodiscard]] executor_type get_executor() { return tcp_stream_.get_executor(); }
  // Connects, closes and times out the stream.
  [[nodiscard]] boost::beast::tcp_stream& next_layer() { return tcp_stream_; }

  // Requires an endpoint with TLS, and a connected stream.
  template <typename Token>
  auto async_handshake(Token&& token) {
    return tls_stream_->async_handshake(boost::asio::ssl::stream_base::client, std::forward<Token>(token));
  }

  template <typename Buffers, typename Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    if (tls_stream_) return tls_stream_->async_read_some(buffers, std::forward<Token>(token));
    return tcp_stream_.async_read_some(buffers, std::forward<Token>(token));
  }

  template <typename Buffers, typename Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    if (tls_stream_) return tls_stream_->async_write_some(buffers, std::forward<Token>(token));
    return tcp_stream_.async_write_some(buffers, std::forward<Token>(token));
  }

  // Returns the message of `error`, or why the certificate was rejected.
  [[nodiscard]] std::string describe_error(boost::system::error_code error);

 private:
  boost::beast::tcp_stream tcp_stream_;
  std::optional<boost::asio::ssl::stream<boost::beast::tcp_stream&>> tls_stream_;
};

}  // namespace furrow::client
