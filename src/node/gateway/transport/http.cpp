#include "gateway/transport/http.h"

#include <boost/url/grammar/hexdig_chars.hpp>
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

namespace {

// Browsers leave these characters, and a % without two hexadecimal digits, unescaped in a query. RFC 3986 does not.
std::string escape_browser_query(std::string_view target) {
  constexpr std::string_view kUnescaped = "[\\]^`{|}";
  const std::size_t query_offset = std::min(target.find('?'), target.size());
  std::string escaped{target.substr(0, query_offset)};
  for (std::string_view rest = target.substr(query_offset); !rest.empty(); rest.remove_prefix(1)) {
    const bool is_escape =
        rest.size() >= 3 && std::ranges::all_of(rest.substr(1, 2), boost::urls::grammar::hexdig_chars);
    if (rest[0] == '%' ? !is_escape : kUnescaped.find(rest[0]) != std::string_view::npos) {
      escaped += fmt::format("%{:02X}", static_cast<unsigned char>(rest[0]));
    } else {
      escaped += rest[0];
    }
  }
  return escaped;
}

}  // namespace

Result<Target> parse_target(std::string_view text) {
  const std::string escaped = escape_browser_query(text);
  const auto url =
      text.starts_with('/') ? boost::urls::parse_origin_form(escaped) : boost::urls::parse_absolute_uri(escaped);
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
