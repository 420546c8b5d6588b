#pragma once

#include <stop_token>

#include "client/endpoint.h"
#include "json/json.h"

namespace furrow::client {

inline constexpr std::chrono::seconds kDefaultHttpTimeout{5};
// The system's resolver asks its third and last name server after 10 s.
inline constexpr std::chrono::seconds kDefaultLookupTimeout{12};

// Sends one GET and blocks until the response or the timeout, which a response that is still arriving extends. Any
// status but 200 is an error that quotes the body. The result is the validator's word: it carries no proof. No redirect
// is followed, and a body has at most 8 MiB. `timeout` starts once the host name is resolved. A stop request makes
// it fail at once.
[[nodiscard]] Result<json::Value> fetch_json(const Endpoint& endpoint, const std::string& path,
                                             Duration timeout = kDefaultHttpTimeout,
                                             Duration lookup_timeout = kDefaultLookupTimeout,
                                             const std::stop_token& stop_token = {});

// Sends one POST of JSON text. Any status but 202 is an error that quotes the body.
[[nodiscard]] Result<json::Value> post_json(const Endpoint& endpoint, const std::string& path, std::string body);

// Like fetch_json, but returns nothing for the status 404.
[[nodiscard]] Result<std::optional<json::Value>> find_json(const Endpoint& endpoint, const std::string& path,
                                                           Duration timeout = kDefaultHttpTimeout,
                                                           Duration lookup_timeout = kDefaultLookupTimeout,
                                                           const std::stop_token& stop_token = {});

// Decodes the value at a JSON pointer, such as "/committed_height".
template <typename T>
[[nodiscard]] Result<T> read_field(const Result<json::Value>& document, std::string_view pointer) {
  if (!document) return document.error();
  boost::json::error_code error;
  const json::Value* field = document->find_pointer(pointer, error);
  if (field == nullptr) return make_error("the JSON document has no field {}", pointer);
  return json::from_json<T>(*field);
}

// Decodes the members of T from a document that has further fields. An optional member may be missing.
template <Record T>
[[nodiscard]] Result<T> read_record(const Result<json::Value>& document) {
  Result<T> record;
  T value;
  for_each_member(value, [&]<typename Member>(const char* name, Member& member) {
    if constexpr (requires { member.has_value(); }) {
      if (document && document->is_object() && !document->get_object().contains(name)) return;
    }
    const auto field = read_field<Member>(document, fmt::format("/{}", name));
    if (field.has_value()) member = *field;
    if (field.has_error()) record = field.error();
  });
  return record ? value : record;
}

}  // namespace furrow::client
