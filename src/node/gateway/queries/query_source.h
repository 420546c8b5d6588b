#pragma once

#include "gateway/market_check.h"
#include "gateway/queries/results_reader.h"
#include "gateway/transport/http.h"
#include "gateway/transport/message_writer.h"
#include "messages/committed_state.h"

// The input and the result of a query that runs on a worker.
namespace furrow::gateway {

using QueryResult = RefusalOr<HttpResponse>;

BOOST_DEFINE_ENUM_CLASS(ResponseFormat, json, binary)

struct HeightField {
  Height height;
  FURROW_RECORD(HeightField, height)
};

// Labels an answer that is this node's word.
struct UnverifiedField {
  bool is_verified = false;
  FURROW_RECORD(UnverifiedField, is_verified)
};

struct QuerySource {
  const Chain& chain;
  SharedState state;
  std::shared_ptr<ResultsReader> results;

  [[nodiscard]] Height get_height() const { return state->get_header().height; }
  [[nodiscard]] const exchange::ExchangeReader& get_exchange() const { return state->get_exchange(); }
  [[nodiscard]] const exchange::ExchangeConfig& get_config() const {
    const exchange::ExchangeConfig* const config = get_exchange().find_config();
    return config != nullptr ? *config : chain.get_genesis().exchange;
  }
  [[nodiscard]] std::optional<RefusedFrame> check_market(std::optional<exchange::MarketId> market) const {
    return gateway::check_market(get_config(), market);
  }

  // Responds with the state's height and the fields of `records`.
  template <typename... Records>
  [[nodiscard]] QueryResult make_response(const Records&... records) const {
    return HttpResponse{.body = encode_json_message(HeightField{get_height()}, UnverifiedField{}, records...)};
  }

  [[nodiscard]] QueryResult report_missing(std::string_view subject) const {
    return make_refusal(ErrorCode::not_found, fmt::format("no {} at height {}", subject, get_height()));
  }
};

// Adapts a query of one account, so that it takes the account's key.
template <typename Parameters, QueryResult (*AnswerQuery)(const QuerySource&, exchange::AccountId, const Parameters&)>
QueryResult resolve_account(const QuerySource& source, const Parameters& parameters) {
  const auto account = source.get_exchange().find_account_id(parameters.key);
  if (!account) return source.report_missing(fmt::format("account with key {}", parameters.key));
  return AnswerQuery(source, *account, parameters);
}

[[nodiscard]] inline RefusedFrame report_unavailable(const Error& error) {
  return make_refusal(ErrorCode::history_unavailable, error.message);
}

// Returns run_query(), or a refusal if that throws. Stored events can break an assumption of a query, and any client
// could then end every node that has them.
[[nodiscard]] auto catch_query_exception(const auto& run_query) -> decltype(run_query()) {
  try {
    return run_query();
  } catch (const std::exception& error) {
    return report_unavailable(make_error("the query failed on this node: {}", error.what()));
  }
}

// Returns a refusal unless 1 <= value <= max_value.
[[nodiscard]] inline std::optional<RefusedFrame> check_count(std::string_view name, std::size_t value,
                                                             std::size_t max_value) {
  if (value >= 1 && value <= max_value) return std::nullopt;
  return make_refusal(ErrorCode::malformed, fmt::format("{} is {}; expected 1 to {}", name, value, max_value));
}

[[nodiscard]] inline std::optional<RefusedFrame> check_time_range(UnixTimeMs start_ms, UnixTimeMs end_ms) {
  if (start_ms <= end_ms) return std::nullopt;
  return make_refusal(ErrorCode::malformed, fmt::format("start_ms {} is after end_ms {}", start_ms, end_ms));
}

// Responds with `height` and the fields of `record`.
template <typename T>
[[nodiscard]] HttpResponse make_response_at(Height height, const T& record) {
  return {.body = encode_json_message(HeightField{height}, record)};
}

template <typename T>
[[nodiscard]] HttpResponse make_binary_response(const T& record) {
  BinaryMessageWriter writer;
  writer.write_value(record);
  return {.content_type = "application/octet-stream", .body = writer.take_message()};
}

}  // namespace furrow::gateway
