#pragma once

#include <boost/beast/http/error.hpp>
#include <boost/beast/websocket/error.hpp>

#include "client/endpoint_stream.h"

namespace furrow::client {

// The transport of a WebSocket client. Beast 1.81 reads a handshake's response without a limit on its header, and
// asserts on some splits of a chunked body. This stream passes on only a bounded response with the status 101, which
// has no body.
class UpgradeStream : public EndpointStream {
 public:
  using EndpointStream::EndpointStream;

  void finish_handshake() { is_upgraded_ = true; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    if (is_upgraded_) return EndpointStream::async_read_some(buffers, std::move(handler));
    EndpointStream::async_read_some(buffers, [this, buffers, handler = std::move(handler)](
                                                 boost::beast::error_code error, std::size_t size) mutable {
      boost::asio::buffer_copy(boost::asio::buffer(prefix_) + received_bytes_, buffers, size);
      received_bytes_ += size;
      if (prefix_ != kExpectedPrefix) error = boost::beast::websocket::error::upgrade_declined;
      if (received_bytes_ > kMaxResponseHeaderBytes) error = boost::beast::http::error::header_limit;
      handler(error, error ? 0 : size);
    });
  }

  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, UpgradeStream& stream, Handler&& handler) {
    boost::beast::async_teardown(role, stream.next_layer(), std::forward<Handler>(handler));
  }

 private:
  static constexpr std::string_view kExpectedPrefix = "HTTP/1.1 101";

  std::string prefix_{kExpectedPrefix};  // The received bytes overwrite it.
  std::size_t received_bytes_ = 0;
  bool is_upgraded_ = false;
};

}  // namespace furrow::client
