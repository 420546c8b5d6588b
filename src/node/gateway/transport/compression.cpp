#include "gateway/transport/compression.h"

#define ZLIB_CONST
#include <zlib.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>

namespace furrow::gateway {
namespace {

constexpr int kGzipWindowBits = MAX_WBITS + 16;  // The addend selects the gzip format.
constexpr int kMemoryLevel = 8;

}  // namespace

HttpResponse add_gzip_body(HttpResponse response) {
  const std::string body = response.body.render_whole();
  z_stream stream{};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, kMemoryLevel, Z_DEFAULT_STRATEGY) != Z_OK) {
    return response;
  }
  std::string output(deflateBound(&stream, body.size()), '\0');
  stream.next_in = reinterpret_cast<const Bytef*>(body.data());
  stream.avail_in = static_cast<uInt>(body.size());
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = static_cast<uInt>(output.size());
  if (deflate(&stream, Z_FINISH) == Z_STREAM_END) response.gzip_body = output.substr(0, stream.total_out);
  deflateEnd(&stream);
  return response;
}

bool accepts_gzip(std::string_view accept_encoding) {
  for (const auto& [coding, parameters] : boost::beast::http::ext_list{accept_encoding}) {
    if (!boost::beast::iequals(coding, "gzip")) continue;
    for (const auto& [name, value] : parameters) {
      if (boost::beast::iequals(name, "q")) return value.find_first_not_of("0.") != std::string_view::npos;
    }
    return true;
  }
  return false;
}

}  // namespace furrow::gateway
