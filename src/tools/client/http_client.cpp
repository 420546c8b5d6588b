#include "client/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

namespace furrow::client {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Response = http::response<http::string_body>;

asio::awaitable<Response> exchange_messages(const Endpoint& endpoint, const std::string& path, Duration timeout) {
  const auto executor = co_await asio::this_coro::executor;
  const auto addresses = asio::ip::tcp::resolver{executor}.resolve(endpoint.host, endpoint.port);
  boost::beast::tcp_stream stream{executor};
  stream.expires_after(timeout);
  co_await stream.async_connect(addresses, asio::use_awaitable);
  constexpr unsigned kHttpVersion = 11;
  http::request<http::empty_body> request{http::verb::get, path, kHttpVersion};
  request.set(http::field::host, endpoint.get_authority());
  request.keep_alive(false);
  co_await http::async_write(stream, request, asio::use_awaitable);
  boost::beast::flat_buffer buffer;
  Response response;
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  co_return response;
}

}  // namespace

Result<json::Value> fetch_json(const Endpoint& endpoint, const std::string& path, Duration timeout) {
  auto document = find_json(endpoint, path, timeout);
  if (!document) return document.error();
  if (!*document) return make_error("GET {}{}: HTTP 404 not_found", endpoint.get_url(), path);
  return **std::move(document);
}

Result<std::optional<json::Value>> find_json(const Endpoint& endpoint, const std::string& path, Duration timeout) {
  asio::io_context io_context;
  auto future = asio::co_spawn(io_context, exchange_messages(endpoint, path, timeout), asio::use_future);
  io_context.run();
  const auto locate_error = [&](std::string_view cause) {
    return make_error("GET {}{}: {:.300}", endpoint.get_url(), path, cause);
  };
  try {
    Response response = future.get();
    if (response.result() == http::status::not_found) return std::optional<json::Value>{};
    if (response.result() != http::status::ok) {
      // The error can reach a terminal.
      std::ranges::replace_if(response.body(), [](unsigned char byte) { return std::isprint(byte) == 0; }, ' ');
      return locate_error(fmt::format("HTTP {} {}", response.result_int(), response.body()));
    }
    auto document = json::parse_text(response.body());
    if (!document) return locate_error(document.error().message);
    return std::optional{*std::move(document)};
  } catch (const boost::system::system_error& error) {
    return locate_error(error.code().message());
  }
}

}  // namespace furrow::client
