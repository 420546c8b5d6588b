#include "client/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "client/endpoint_stream.h"
#include "client/host_lookup.h"

namespace furrow::client {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Response = http::response<http::string_body>;

// "0\r\n\r\n". Beast 1.81 asserts if it is given an incomplete last chunk twice.
constexpr std::size_t kMinLastChunkBytes = 5;
constexpr std::size_t kReadBytes = 16 * kKibibyte;
// Received bytes extend the timeout, as far as a link of 160 kbit/s needs and up to a limit.
constexpr Duration kExtensionPerByte = std::chrono::microseconds{50};
constexpr int kMaxExtensionFactor = 5;
constexpr Duration kStopPollInterval = std::chrono::milliseconds{20};

// Beast's own async_read limits neither the header nor its buffer.
asio::awaitable<Response> read_response(EndpointStream& stream, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  http::response_parser<http::string_body> parser;
  boost::beast::flat_buffer input;
  for (std::size_t received_bytes = 0; !parser.is_done();) {
    boost::beast::error_code error = http::error::need_more;
    if (input.size() >= (parser.is_header_done() && parser.chunked() ? kMinLastChunkBytes : 1))
      input.consume(parser.put(input.data(), error = {}));
    if (error == http::error::need_more) {
      if ((parser.is_header_done() ? input.size() : received_bytes) > kMaxResponseHeaderBytes)
        throw boost::system::system_error{http::error::header_limit};
      const std::size_t size =
          co_await stream.async_read_some(input.prepare(kReadBytes), asio::redirect_error(asio::use_awaitable, error));
      input.commit(size);
      received_bytes += size;
      const Duration extension = kExtensionPerByte * static_cast<Duration::rep>(received_bytes);
      stream.next_layer().expires_at(deadline + std::min(extension, kMaxExtensionFactor * timeout));
      if (error == asio::error::eof && parser.got_some()) parser.put_eof(error);
    }
    if (error) throw boost::system::system_error{error};
  }
  co_return parser.release();
}

asio::awaitable<Response> exchange_messages(EndpointStream& stream, const Endpoint& endpoint,
                                            std::future<asio::ip::tcp::resolver::results_type> lookup,
                                            const std::string& path, const std::optional<std::string>& body,
                                            Duration timeout) {
  const auto addresses = lookup.get();
  stream.next_layer().expires_after(timeout);
  co_await stream.next_layer().async_connect(addresses, asio::use_awaitable);
  if (endpoint.uses_tls) co_await stream.async_handshake(asio::use_awaitable);
  constexpr unsigned kHttpVersion = 11;
  http::request<http::string_body> request{body ? http::verb::post : http::verb::get, endpoint.path_prefix + path,
                                           kHttpVersion};
  request.set(http::field::host, endpoint.get_authority());
  request.keep_alive(false);
  if (body) {
    request.set(http::field::content_type, "application/json");
    request.body() = *body;
    request.prepare_payload();
  }
  co_await http::async_write(stream, request, asio::use_awaitable);
  co_return co_await read_response(stream, timeout);
}

// A request with a `body` is a POST.
Result<std::optional<json::Value>> send_request(const Endpoint& endpoint, const std::string& path,
                                                const std::optional<std::string>& body, Duration timeout,
                                                Duration lookup_timeout, const std::stop_token& stop_token) {
  const auto locate_error = [&](std::string_view cause) {
    return make_error("{} {}{}: {:.300}", body ? "POST" : "GET", endpoint.get_url(), path, cause);
  };
  auto lookup = start_host_lookup(endpoint);
  const auto lookup_deadline = std::chrono::steady_clock::now() + lookup_timeout;
  while (lookup.wait_for(std::min(lookup_timeout, kStopPollInterval)) != std::future_status::ready) {
    if (stop_token.stop_requested() || std::chrono::steady_clock::now() >= lookup_deadline)
      return locate_error("the lookup of the host name timed out");
  }
  asio::io_context io_context;
  EndpointStream stream{io_context.get_executor(), endpoint};
  auto future = asio::co_spawn(io_context, exchange_messages(stream, endpoint, std::move(lookup), path, body, timeout),
                               asio::use_future);
  const std::stop_callback stop_callback{stop_token, [&] { io_context.stop(); }};
  io_context.run();
  if (stop_token.stop_requested()) return locate_error("the request was cancelled");
  try {
    Response response = future.get();
    if (response.result() == http::status::not_found && !body) return std::optional<json::Value>{};
    if (response.result() != (body ? http::status::accepted : http::status::ok)) {
      // The error can reach a terminal.
      std::ranges::replace_if(response.body(), [](unsigned char byte) { return std::isprint(byte) == 0; }, ' ');
      if (response.result() == http::status::bad_request &&
          response.body().find("unknown field") != std::string::npos) {
        response.body() += "; upgrade the node if its release is older than this client's";
      }
      return locate_error(fmt::format("HTTP {} {}", response.result_int(), response.body()));
    }
    auto document = json::parse_text(response.body());
    if (!document) return locate_error(document.error().message);
    return std::optional{*std::move(document)};
  } catch (const boost::system::system_error& error) {
    return locate_error(stream.describe_error(error.code()));
  }
}

}  // namespace

Result<json::Value> fetch_json(const Endpoint& endpoint, const std::string& path, Duration timeout,
                               Duration lookup_timeout, const std::stop_token& stop_token) {
  auto document = find_json(endpoint, path, timeout, lookup_timeout, stop_token);
  if (!document) return document.error();
  if (!*document) return make_error("GET {}{}: HTTP 404 not_found", endpoint.get_url(), path);
  return **std::move(document);
}

Result<std::optional<json::Value>> find_json(const Endpoint& endpoint, const std::string& path, Duration timeout,
                                             Duration lookup_timeout, const std::stop_token& stop_token) {
  return send_request(endpoint, path, std::nullopt, timeout, lookup_timeout, stop_token);
}

Result<json::Value> post_json(const Endpoint& endpoint, const std::string& path, std::string body) {
  auto document = send_request(endpoint, path, std::move(body), kDefaultHttpTimeout, kDefaultLookupTimeout, {});
  if (!document) return document.error();
  return **std::move(document);
}

}  // namespace furrow::client
