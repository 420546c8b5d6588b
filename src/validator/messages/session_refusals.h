#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/error_code.h"
#include "protocol/request.h"

namespace furrow {

// The numbers that one stage of admission has just refused in each session. A request whose `after` is among them would
// only be skipped, so that stage refuses it too, with the same code.
//
// A session's record belongs to the *source* that sent the requests, such as a connection. So nobody gets another
// client's requests refused by forging or replaying those of its session.
class SessionRefusals {
 public:
  // A record ends this long after its last new number, which lets it cover the requests in flight however slowly they
  // arrive. It ends at the latest kMaxRecordLifetime after its last refusal for another cause, because the client may
  // have had that request executed through another node.
  static constexpr Duration kRecordLifetime = std::chrono::seconds{1};
  static constexpr Duration kMaxRecordLifetime = std::chrono::seconds{5};
  // Beyond this many records, a further session has none.
  static constexpr std::size_t kCapacity = 200'000;

  explicit SessionRefusals(std::uint64_t seed) : seed_{seed} {}

  // Returns the inherited refusal of `encoded_request`, or else records and returns the result of `find_refusal()`.
  // Without any record, it decodes only a refused request.
  template <typename FindRefusal>
  [[nodiscard]] std::optional<ErrorCode> decide_request(std::size_t source, ByteView encoded_request, MonotonicTime now,
                                                        FindRefusal find_refusal) {
    SignedRequest request;
    const bool is_decoded = !records_.empty() && !check_request_form(encoded_request, request);
    if (const auto code = is_decoded ? inherit_refusal(source, request.body, now) : std::nullopt) return code;
    const std::optional<ErrorCode> code = find_refusal();
    if (!code && is_decoded) record_acceptance(source, request.body);
    if (code && (is_decoded || !check_request_form(encoded_request, request)))
      record_refusal(source, request.body, *code, now);
    return code;
  }

  // Returns the refusal of the request for which `body` waits, and then counts `body` as refused.
  [[nodiscard]] std::optional<ErrorCode> inherit_refusal(std::size_t source, const exchange::RequestBody& body,
                                                         MonotonicTime now);
  // `code` must not be `superseded`, because the successors of such a request can execute.
  void record_refusal(std::size_t source, const exchange::RequestBody& body, ErrorCode code, MonotonicTime now);
  // Once `body` has executed, so can every request that waits for its number or a lower one.
  void record_acceptance(std::size_t source, const exchange::RequestBody& body);

 private:
  struct Record {
    std::uint64_t first_number = 0;
    std::uint64_t last_number = 0;
    ErrorCode code{};
    MonotonicTime end_time;
    MonotonicTime max_end_time;
  };

  [[nodiscard]] std::size_t hash_session(std::size_t source, const exchange::RequestBody& body) const;
  void remove_expired_records(MonotonicTime now);

  std::uint64_t seed_;
  boost::unordered_flat_map<std::size_t, Record> records_;
  MonotonicTime next_cleanup_time_;
};

}  // namespace furrow
