#include "client_fixture/scripted_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/websocket/stream.hpp>

namespace furrow::client {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

ScriptedServer::ScriptedServer(Script script)
    : script_{std::move(script)},
      acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}},
      endpoint_{"127.0.0.1", std::to_string(acceptor_.local_endpoint().port())} {
  asio::co_spawn(io_context_, accept_connections(), asio::detached);
  thread_ = std::jthread{[this] { io_context_.run(); }};
}

ScriptedServer::~ScriptedServer() { io_context_.stop(); }

std::vector<Bytes> ScriptedServer::get_received_requests() const {
  const std::scoped_lock lock{mutex_};
  return received_requests_;
}

Reply ScriptedServer::answer_request(const Bytes& request) {
  const std::scoped_lock lock{mutex_};
  received_requests_.push_back(request);
  return script_(request);
}

asio::awaitable<void> ScriptedServer::accept_connections() {
  while (true) {
    tcp::socket socket = co_await acceptor_.async_accept(use_awaitable);
    asio::co_spawn(io_context_, serve_connection(std::move(socket)), asio::detached);
  }
}

asio::awaitable<void> ScriptedServer::serve_connection(tcp::socket socket) {
  boost::beast::websocket::stream<tcp::socket, false> stream{std::move(socket)};
  co_await stream.async_accept(use_awaitable);
  stream.binary(true);
  while (true) {
    Bytes message;
    auto buffer = asio::dynamic_buffer(message);
    co_await stream.async_read(buffer, use_awaitable);
    const ClientFrame frame = *decode<ClientFrame>(message);
    if (std::holds_alternative<ConfigureFrame>(frame)) continue;
    const auto* submission = std::get_if<SubmitFrame>(&frame);
    const std::vector<Bytes> requests = submission != nullptr ? submission->requests : std::vector<Bytes>(1);
    for (const Bytes& request : requests) {
      const Reply reply = answer_request(request);
      for (const Bytes& answer : reply.messages) co_await stream.async_write(asio::buffer(answer), use_awaitable);
      if (reply.closes_connection) co_return;
      if (!reply.stops_reading) continue;
      asio::steady_timer timer{io_context_, asio::steady_timer::time_point::max()};
      co_await timer.async_wait(use_awaitable);
    }
  }
}

}  // namespace furrow::client
