#include "client/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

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
constexpr std::string_view kLookupTimeoutMessage = "the lookup of the host name timed out";

// Beast's own async_read limits neither the header nor its buffer.
asio::awaitable<Response> read_response(boost::beast::tcp_stream& stream, Duration timeout) {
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
      stream.expires_at(deadline + std::min(extension, kMaxExtensionFactor * timeout));
      if (error == asio::error::eof && parser.got_some()) parser.put_eof(error);
    }
    if (error) throw boost::system::system_error{error};
  }
  co_return parser.release();
}

asio::awaitable<Response> exchange_messages(const Endpoint& endpoint,
                                            std::future<asio::ip::tcp::resolver::results_type> lookup,
                                            const std::string& path, Duration timeout) {
  const auto executor = co_await asio::this_coro::executor;
  const auto addresses = lookup.get();
  boost::beast::tcp_stream stream{executor};
  stream.expires_after(timeout);
  co_await stream.async_connect(addresses, asio::use_awaitable);
  constexpr unsigned kHttpVersion = 11;
  http::request<http::empty_body> request{http::verb::get, endpoint.path_prefix + path, kHttpVersion};
  request.set(http::field::host, endpoint.get_authority());
  request.keep_alive(false);
  co_await http::async_write(stream, request, asio::use_awaitable);
  co_return co_await read_response(stream, timeout);
}

}  // namespace

Result<json::Value> fetch_json(const Endpoint& endpoint, const std::string& path, Duration timeout,
                               Duration lookup_timeout) {
  auto document = find_json(endpoint, path, timeout, lookup_timeout);
  if (!document) return document.error();
  if (!*document) return make_error("GET {}{}: HTTP 404 not_found", endpoint.get_url(), path);
  return **std::move(document);
}

Result<std::optional<json::Value>> find_json(const Endpoint& endpoint, const std::string& path, Duration timeout,
                                             Duration lookup_timeout) {
  const auto locate_error = [&](std::string_view cause) {
    return make_error("GET {}{}: {:.300}", endpoint.get_url(), path, cause);
  };
  auto lookup = start_host_lookup(endpoint);
  if (lookup.wait_for(lookup_timeout) != std::future_status::ready) return locate_error(kLookupTimeoutMessage);
  asio::io_context io_context;
  auto future =
      asio::co_spawn(io_context, exchange_messages(endpoint, std::move(lookup), path, timeout), asio::use_future);
  io_context.run();
  try {
    Response response = future.get();
    if (response.result() == http::status::not_found) return std::optional<json::Value>{};
    if (response.result() != http::status::ok) {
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
    return locate_error(error.code().message());
  }
}

bool is_lookup_timeout(const Error& error) { return error.message.ends_with(kLookupTimeoutMessage); }

}  // namespace furrow::client
