#include "gateway/transport/frame_json.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "gateway/queries/candles.h"
#include "gateway/transport/message_writer.h"

namespace furrow::gateway {
namespace {

template <typename Frame, typename... Candidates>
constexpr bool kIsOneOf = (std::same_as<Frame, Candidates> || ...);

// Returns the status that `Frame` reports, or an empty string if it reports none.
template <typename Frame>
constexpr std::string_view get_status_label() {
  if (kIsOneOf<Frame, AcceptedFrame, PendingFrame, PendingStreamFrame, SkippedFrame>) return "pending";
  if (kIsOneOf<Frame, CommittedFrame, StreamFrame>) return "committed";
  return kIsOneOf<Frame, RefusedFrame, ExpiredFrame, UnknownFrame> ? Frame::kName : "";
}

template <typename Frame>
void write_fields(JsonMessageWriter& writer, const Frame& frame) {
  writer.write_fields(frame);
}

void write_fields(JsonMessageWriter& writer, const PendingFrame& frame) {
  std::vector<DecodedReceipt> receipts;
  append_receipts(frame.receipts, receipts);
  writer.write_field("height", frame.height);
  writer.write_field("block_id", frame.block_id);
  writer.write_field("receipts", receipts);
}

void write_fields(JsonMessageWriter& writer, const CandleFrame& frame) {
  writer.write_field("is_verified", false);
  writer.write_fields(frame);
}

ExecutionHeader get_proven_header(const FinalityProof& finality) {
  if (!finality.headers.empty()) return finality.headers.front();
  return finality.certificate.data.committed_header.value_or(ExecutionHeader{});
}

template <typename Frame>
  requires kIsOneOf<Frame, FinalityFrame, StateFrame>
void write_fields(JsonMessageWriter& writer, const Frame& frame) {
  const ExecutionHeader header = get_proven_header(frame.finality);
  writer.write_field("height", header.height);
  writer.write_field("time_ms", header.time_ms);
  writer.write_fields(frame);
}

void write_fields(JsonMessageWriter& writer, const CommittedFrame& frame) {
  const boost::unordered_flat_set<RequestId> request_ids{frame.request_ids.begin(), frame.request_ids.end()};
  std::vector<DecodedReceipt> receipts;
  for (const PageProof& page : frame.pages) append_receipts(page.page, receipts);
  std::erase_if(receipts,
                [&](const auto& receipt) { return !receipt.request_id || !request_ids.contains(*receipt.request_id); });
  writer.write_field("height", get_proven_header(frame.finality).height);
  writer.write_field("receipts", receipts);
  writer.write_fields(frame);
}

// Replaces each request object of a submit frame by its hexadecimal encoding.
Result<void> encode_request_objects(json::Value& frame) {
  json::Value* requests = frame.is_object() ? frame.get_object().if_contains("requests") : nullptr;
  if (requests == nullptr || !requests->is_array()) return {};
  for (std::size_t index = 0; index < requests->get_array().size(); ++index) {
    json::Value& request = requests->get_array()[index];
    if (request.is_string()) continue;
    const Result<Bytes> encoded = parse_signed_request(request);
    if (!encoded) return make_error("requests[{}]: {}", index, encoded.error().message);
    request = encode_hex(*encoded);
  }
  return {};
}

Result<ClientFrame> parse_json_frame(std::string_view text) {
  Result<json::Value> value = json::parse_text(text);
  if (!value) return value.error();
  FURROW_RETURN_IF_ERROR(encode_request_objects(*value));
  return json::from_json<ClientFrame>(*value, json::MissingFields::keep_default);
}

Result<ClientFrame> decode_binary_frame(ByteView bytes) {
  auto frame = decode<ClientFrame>(bytes);
  if (!frame) return make_error("invalid binary frame: {}", boost::describe::enum_to_string(frame.error(), ""));
  return std::move(*frame);
}

}  // namespace

Message encode_json_frame(const ServerFrame& frame, std::optional<Height> state_height) {
  JsonMessageWriter writer;
  const auto write_frame = [&]<typename Frame>(const Frame& alternative) {
    writer.write_field("type", Frame::kName);
    if (!get_status_label<Frame>().empty()) writer.write_field("status", get_status_label<Frame>());
    write_fields(writer, alternative);
    if (state_height && kIsOneOf<Frame, AcceptedFrame, RefusedFrame, ExpiredFrame, UnknownFrame>)
      writer.write_field("height", *state_height);
  };
  writer.write_object([&] { std::visit(write_frame, frame); });
  return writer.take_message();
}

Result<Bytes> parse_signed_request(const json::Value& value) {
  if (value.is_string()) return json::from_json<Bytes>(value);
  // A default that the client did not intend cannot execute: the signature covers every field.
  const auto request = json::from_json<SignedRequest>(value, json::MissingFields::keep_default);
  if (!request) return request.error();
  return encode(*request);
}

RefusalOr<ClientFrame> parse_client_frame(std::string_view message, bool is_binary) {
  Result<ClientFrame> frame = is_binary ? decode_binary_frame(as_byte_view(message)) : parse_json_frame(message);
  if (!frame) return make_refusal(ErrorCode::malformed, frame.error().message);
  // The interval is a frame's only text. Answers repeat it, so it must not be arbitrary bytes.
  const CandleStream* candles = nullptr;
  if (const auto* subscribe = std::get_if<SubscribeFrame>(&*frame))
    candles = std::get_if<CandleStream>(&subscribe->stream);
  if (const auto* unsubscribe = std::get_if<UnsubscribeFrame>(&*frame))
    candles = std::get_if<CandleStream>(&unsubscribe->stream);
  if (candles != nullptr) {
    if (const auto interval_ms = parse_candle_interval(candles->interval); !interval_ms) return interval_ms.error();
  }
  return std::move(*frame);
}

}  // namespace furrow::gateway
