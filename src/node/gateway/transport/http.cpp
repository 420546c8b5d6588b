#include "gateway/transport/http.h"

#include "gateway/transport/frame_json.h"

namespace furrow::gateway {
namespace {

// Removes from `text` everything up to and including the first `separator`, and returns the part before it.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

}  // namespace

HttpResponse make_frame_response(const ServerFrame& frame) {
  HttpResponse response{.body = encode_json_frame(frame)};
  if (std::holds_alternative<AcceptedFrame>(frame)) response.status = 202;
  if (const auto* refusal = std::get_if<RefusedFrame>(&frame)) {
    response.status = describe_error(refusal->code).http_status;
    response.retry_after_ms = refusal->retry_after_ms;
  }
  return response;
}

std::optional<TargetValues> match_target(std::string_view pattern, std::string_view target) {
  TargetValues values;
  std::string_view path = take_until(target, '?');
  while (!pattern.empty() || !path.empty()) {
    const std::string_view expected = take_until(pattern, '/');
    const std::string_view actual = take_until(path, '/');
    if (expected.starts_with('{') && !actual.empty()) {
      values.emplace_back(expected.substr(1, expected.size() - 2), actual);
    } else if (expected != actual) {
      return std::nullopt;
    }
  }
  while (!target.empty()) {
    std::string_view parameter = take_until(target, '&');
    const std::string_view name = take_until(parameter, '=');
    values.emplace_back(name, parameter);
  }
  return values;
}

}  // namespace furrow::gateway
