#include "common/bytes.h"

#include <boost/algorithm/hex.hpp>
#include <iterator>

namespace furrow {

std::string encode_hex(ByteView bytes) {
  std::string text(bytes.size() * 2, '\0');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), text.begin());
  return text;
}

std::optional<Bytes> decode_hex(std::string_view text) {
  Bytes bytes;
  bytes.reserve(text.size() / 2);
  try {
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace furrow
