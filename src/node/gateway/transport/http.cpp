#include "gateway/transport/http.h"

#include <boost/url/parse.hpp>

#include "gateway/transport/frame_json.h"

namespace furrow::gateway {

HttpResponse make_frame_response(const ServerFrame& frame, std::optional<Height> state_height) {
  HttpResponse response{.body = encode_json_frame(frame, state_height)};
  if (std::holds_alternative<AcceptedFrame>(frame)) response.status = 202;
  if (const auto* refusal = std::get_if<RefusedFrame>(&frame)) {
    response.status = describe_error(refusal->code).http_status;
    response.retry_after_ms = refusal->retry_after_ms;
  }
  return response;
}

Result<Target> parse_target(std::string_view text) {
  const auto url = text.starts_with('/') ? boost::urls::parse_origin_form(text) : boost::urls::parse_absolute_uri(text);
  if (!url) return make_error("invalid request target; expected a percent-encoded path or absolute URL");
  Target target{{url->segments().begin(), url->segments().end()}};
  if (!target.segments.empty() && target.segments.back().empty()) target.segments.pop_back();
  for (const boost::urls::param& parameter : url->params()) {
    if (!parameter.key.empty() || parameter.has_value) target.query.emplace_back(parameter.key, parameter.value);
  }
  return target;
}

std::optional<TargetValues> match_target(std::string_view pattern, const Target& target) {
  TargetValues values;
  for (const std::string& actual : target.segments) {
    if (pattern.size() <= 1) return std::nullopt;
    pattern.remove_prefix(1);
    const std::string_view expected = pattern.substr(0, pattern.find('/'));
    pattern.remove_prefix(expected.size());
    if (expected.starts_with('{') && !actual.empty()) {
      values.emplace_back(expected.substr(1, expected.size() - 2), actual);
    } else if (expected != actual) {
      return std::nullopt;
    }
  }
  if (pattern.size() > 1) return std::nullopt;
  values.insert(values.end(), target.query.begin(), target.query.end());
  return values;
}

}  // namespace furrow::gateway
