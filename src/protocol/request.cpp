#include "protocol/request.h"

#include <boost/endian/conversion.hpp>

#include "protocol/domain.h"

namespace furrow {
namespace {

constexpr std::size_t kDigestPrefixSize = 16;

}  // namespace

RequestId make_request_id(const Hash& digest, UnixTimeMs expiry_ms) {
  RequestId request_id;
  std::memcpy(request_id.data(), digest.data(), kDigestPrefixSize);
  boost::endian::store_big_u64(request_id.data() + kDigestPrefixSize, expiry_ms);
  return request_id;
}

UnixTimeMs get_expiry_ms(const RequestId& request_id) {
  return boost::endian::load_big_u64(request_id.data() + kDigestPrefixSize);
}

std::optional<RequestDefect> check_request_form(ByteView encoded_request, SignedRequest& request) {
  if (encoded_request.size() > kMaxRequestBytes) return RequestDefect::too_many_bytes;
  Reader reader{encoded_request};
  read_value(reader, request);
  if (reader.has_failed() || reader.get_remaining_size() != 0) return RequestDefect::invalid_encoding;
  if (request.body.actions.empty()) return RequestDefect::no_actions;
  if (exchange::get_payload_actions(request.body).size() > exchange::kMaxActionsPerRequest)
    return RequestDefect::too_many_actions;
  if (exchange::has_invalid_sequence(request.body)) return RequestDefect::invalid_sequence;
  return std::nullopt;
}

bool is_system_key(const exchange::ExchangeConfig& config, const PublicKey& key) {
  return config.is_bridge_key(key) || std::ranges::find(config.oracle_keys, key) != config.oracle_keys.end();
}

Hash compute_request_digest(const Hash& chain_id, ByteView encoded_request) {
  const auto domain = static_cast<std::uint8_t>(Domain::request);
  return crypto::compute_sha256(
      {ByteView{&domain, 1}, chain_id.get_view(), encoded_request.first(encoded_request.size() - Signature::size())});
}

EncodedRequest sign_request(const Hash& chain_id, const exchange::RequestBody& body, const crypto::Signer& signer) {
  Bytes bytes = encode(body, Signature{});
  const Hash digest = compute_request_digest(chain_id, bytes);
  const Signature signature = signer.sign_message(digest.get_view());
  std::copy(signature.bytes.begin(), signature.bytes.end(), bytes.end() - Signature::size());
  return {make_request_id(digest, body.expiry_ms), std::move(bytes)};
}

}  // namespace furrow
