#include "gateway/transport/request_parser.h"

namespace furrow::gateway {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

// Beast allocates a list and tree node for each field.
constexpr std::size_t kFieldOverheadBytes = 80;
// "0\r\n\r\n". Beast 1.81 consumes the last chunk only as a whole, and asserts if it is given less of it twice.
constexpr std::size_t kMinLastChunkBytes = 5;
// A chunk of one byte is encoded in this many.
constexpr std::size_t kMaxEncodedBytesPerBodyByte = 6;

}  // namespace

RequestParser::RequestParser() {
  parser_.header_limit(kMaxHttpHeaderBytes);
  parser_.body_limit(kMaxHttpBodyBytes);
}

beast::error_code RequestParser::parse_input(beast::flat_buffer& input) {
  if (!is_header_done_) return parse_header(input);
  beast::error_code error;
  while (!error && !is_done()) error = parse_body_part(input);
  if (is_done() && header_without_trailer_)
    get_request().base() = *std::exchange(header_without_trailer_, std::nullopt);
  return error;
}

beast::error_code RequestParser::parse_header(beast::flat_buffer& input) {
  // Beast's header_limit applies to the unparsed bytes of one call, not to the header.
  const std::size_t remaining_bytes = kMaxHttpHeaderBytes - header_bytes_;
  const auto prefix = boost::asio::buffer(input.cdata(), remaining_bytes);
  beast::error_code error;
  const std::string_view parsed{static_cast<const char*>(prefix.data()), parser_.put(prefix, error)};
  header_bytes_ += parsed.size();
  memory_bytes_ += parsed.size() + kFieldOverheadBytes * std::ranges::count(parsed, '\n');
  input.consume(parsed.size());
  if (error == http::error::need_more && prefix.size() == remaining_bytes) return http::error::header_limit;
  if (error) return error;
  // Beast would parse the body of another coding as the next request.
  if (!parser_.chunked() && get_request().count(http::field::transfer_encoding) != 0) {
    return http::error::bad_transfer_encoding;
  }
  is_header_done_ = true;
  if (parser_.chunked()) {
    header_without_trailer_ = get_request().base();
    memory_bytes_ *= 2;
  }
  if (!is_done()) memory_bytes_ += parser_.content_length().value_or(kMaxHttpBodyBytes);
  return {};
}

beast::error_code RequestParser::parse_body_part(beast::flat_buffer& input) {
  if (input.size() < (parser_.chunked() ? kMinLastChunkBytes : 1)) return http::error::need_more;
  const auto prefix = boost::asio::buffer(input.cdata(), kMaxHttpHeaderBytes);
  beast::error_code error;
  const std::size_t parsed_bytes = parser_.put(prefix, error);
  input.consume(parsed_bytes);
  encoded_body_bytes_ += parsed_bytes;
  if (error == http::error::need_more && prefix.size() == kMaxHttpHeaderBytes) return http::error::header_limit;
  if (encoded_body_bytes_ > kMaxHttpHeaderBytes + kMaxEncodedBytesPerBodyByte * get_request().body().size()) {
    return http::error::body_limit;
  }
  return error;
}

}  // namespace furrow::gateway
