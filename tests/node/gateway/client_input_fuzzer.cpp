#include "common/assert.h"
#include "gateway/requests/request_verifier.h"
#include "gateway/transport/frame_json.h"
#include "gateway/transport/http.h"

// Parses the input as each kind of client input: a binary frame, a JSON frame and an HTTP target.
namespace furrow::gateway {
namespace {

struct TargetParameters {
  PublicKey key;
  std::optional<Height> cursor;
  bool wait = false;
  ErrorCode code{};
  FURROW_RECORD(TargetParameters, key, cursor, wait, code)
};

// A refusal quotes the input, and must still be valid JSON and UTF-8.
void check_refusal(const RefusedFrame& refusal) {
  FURROW_ASSERT(json::parse_text(encode_json_frame(refusal).render_whole()), "the refusal is invalid JSON: {}",
                refusal.message);
}

void check_frame(std::string_view message, bool is_binary) {
  const RefusalOr<ClientFrame> frame = parse_client_frame(message, is_binary);
  if (!frame) return check_refusal(frame.error());
  FURROW_ASSERT(!is_binary || std::ranges::equal(encode(*frame), as_byte_view(message)), "the frame has two encodings");
  const auto reparsed = parse_client_frame(json::format_record(*frame), false);
  FURROW_ASSERT(reparsed && *reparsed == *frame, "the frame's JSON form parses to another value");
  if (const auto* submit = std::get_if<SubmitFrame>(&*frame)) {
    for (const Bytes& request : submit->requests) {
      if (const auto submission = parse_submission(Hash{}, request); !submission) check_refusal(submission.error());
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text{reinterpret_cast<const char*>(data), size};
  check_frame(text, true);
  check_frame(text, false);
  check_frame(fmt::format(R"({{"type":"submit","requests":[{{"body":{{"actions":[{{"type":{}}}]}}}}]}})", text), false);
  const Result<Target> target = parse_target(text);
  if (const auto values = target ? match_target("/{key}/a", *target) : std::nullopt) {
    const auto parameters = parse_parameters<TargetParameters>(*values);
    if (!parameters) check_refusal(make_refusal(ErrorCode::malformed, parameters.error().message));
  }
  return 0;
}

}  // namespace furrow::gateway
