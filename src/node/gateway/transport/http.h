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

[[nodiscard]] HttpResponse make_frame_response(const ServerFrame& frame);
[[nodiscard]] inline HttpResponse make_error_response(ErrorCode code, std::string message = {}) {
  return make_frame_response(make_refusal(code, std::move(message)));
}

template <typename T>
[[nodiscard]] HttpResponse make_json_response(const T& value) {
  return {.body = json::format_record(value)};
}

// Matches `target` against a pattern such as "/v1/blocks/{height}". Returns the values of the pattern's variables and
// of the query string, or nothing if the path does not match.
using TargetValues = std::vector<std::pair<std::string_view, std::string_view>>;
[[nodiscard]] std::optional<TargetValues> match_target(std::string_view pattern, std::string_view target);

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

}  // namespace furrow::gateway
