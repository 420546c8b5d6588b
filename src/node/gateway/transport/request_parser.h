#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "common/bytes.h"

namespace furrow::gateway {

inline constexpr std::size_t kMaxHttpHeaderBytes = 8 * kKibibyte;
inline constexpr std::size_t kMaxHttpBodyBytes = 128 * kKibibyte;

// Parses one HTTP request. Whether it is accepted does not depend on how the input is split, which Beast's parser alone
// does not ensure.
class RequestParser {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;

  RequestParser();

  // Consumes `input` up to the end of the header, or up to the end of the request if the header is complete. Returns
  // http::error::need_more if `input` ends earlier. Must not be called after another error or once is_done().
  [[nodiscard]] boost::beast::error_code parse_input(boost::beast::flat_buffer& input);

  [[nodiscard]] bool is_header_done() const { return is_header_done_; }
  [[nodiscard]] bool is_done() const { return parser_.is_done(); }
  [[nodiscard]] Request& get_request() { return parser_.get(); }
  // The memory of the parsed fields, and of the whole body once the header is complete.
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  [[nodiscard]] boost::beast::error_code parse_header(boost::beast::flat_buffer& input);
  [[nodiscard]] boost::beast::error_code parse_body_part(boost::beast::flat_buffer& input);

  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  // Beast merges the trailer of a chunked body into the header, which RFC 9110 forbids.
  std::optional<Request::header_type> header_without_trailer_;
  bool is_header_done_ = false;
  std::size_t header_bytes_ = 0;
  std::size_t encoded_body_bytes_ = 0;  // Including the chunk headers and the trailer.
  std::size_t memory_bytes_ = 0;
};

}  // namespace furrow::gateway
