#pragma once

#include <functional>
#include <map>

#include "gateway/refusal.h"
#include "gateway/transport/client.h"
#include "json/json.h"

// HTTP requests and responses, independent of the library that carries them.
namespace furrow::gateway {

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type = "application/json";  // Refers to a literal.
  Message body;
  std::uint32_t retry_after_ms = 0;
  std::string gzip_body;                     // Unless empty, it replaces `body` for a client that accepts gzip.
  std::string_view content_security_policy;  // Refers to a literal.
};

// Must be called exactly once, on the I/O thread.
using Responder = std::function<void(HttpResponse)>;

struct HttpRequest {
  std::string method;
  std::string target;
  std::string body;
  SharePointer share;  // Of the connection.
  Instant time;
};

// `state_height` is as in encode_json_frame().
[[nodiscard]] HttpResponse make_frame_response(const ServerFrame& frame, std::optional<Height> state_height = {});
[[nodiscard]] inline HttpResponse make_error_response(ErrorCode code, std::string message = {}) {
  return make_frame_response(make_refusal(code, std::move(message)));
}

template <typename T>
[[nodiscard]] HttpResponse make_json_response(const T& value) {
  return {.body = json::format_record(value)};
}

using TargetValues = std::vector<std::pair<std::string, std::string>>;

// A request target, without percent-encoding.
struct Target {
  std::vector<std::string> segments;
  TargetValues query;
};

// Accepts the origin form and the absolute form.
[[nodiscard]] Result<Target> parse_target(std::string_view text);

// Matches `target` against a pattern such as "/v1/blocks/{height}". Returns the values of the pattern's variables and
// of the query string, or nothing if the path does not match.
[[nodiscard]] std::optional<TargetValues> match_target(std::string_view pattern, const Target& target);

// Parses `values` as the members of the record T. An error names an unknown or invalid parameter.
template <typename T>
[[nodiscard]] Result<T> parse_parameters(const TargetValues& values) {
  json::Object object;
  for (const auto& [name, text] : values) {
    if (object.contains(name)) return make_error("a parameter is given more than once");
    object[name] = text == "true" || text == "false" ? json::Value(text == "true") : json::Value(text);
  }
  return json::from_json<T>(object, json::MissingFields::keep_default);
}

// The same for those of `values` that name a member of T, which it removes.
template <typename T>
[[nodiscard]] Result<T> take_parameters(TargetValues& values) {
  const auto members = std::ranges::stable_partition(values, [](const auto& value) {
    bool is_member = false;
    const T defaults;
    for_each_member(defaults, [&](const char* name, const auto& /*member*/) { is_member |= value.first == name; });
    return !is_member;
  });
  Result<T> parameters = parse_parameters<T>({members.begin(), members.end()});
  values.erase(members.begin(), members.end());
  return parameters;
}

}  // namespace furrow::gateway
