#pragma once

#include "gateway/environment.h"
#include "gateway/transport/message_writer.h"
#include "gateway/transport/router.h"

// The HTTP endpoints. The arguments must outlive `router`.
namespace furrow::gateway {

class PipelineMonitor;
class RequestMetrics;
class RequestSubmitter;
class RequestTracker;

void add_request_routes(Router& router, Environment& environment, RequestSubmitter& submitter, RequestTracker& tracker);
void add_account_routes(Router& router, Environment& environment);
void add_order_routes(Router& router, Environment& environment);
void add_market_routes(Router& router, Environment& environment);
void add_history_routes(Router& router, Environment& environment);
void add_status_routes(Router& router, Environment& environment, const PipelineMonitor& monitor,
                       const RequestMetrics& metrics);
void add_page_routes(Router& router);
// /livez and /readyz.
void add_health_routes(Router& router, const Environment& environment, const RequestSubmitter& submitter);
void add_metrics_route(Router& router, const Environment& environment, const PipelineMonitor& monitor,
                       const RequestSubmitter& submitter);

struct HeightField {
  Height height;
  FURROW_RECORD(HeightField, height)
};

// What a query reads on a worker.
struct QuerySource {
  const Chain& chain;
  SharedState state;
  std::shared_ptr<ResultsReader> results;
  std::optional<ErrorCode> absence_refusal;
  bool is_isolated = false;

  [[nodiscard]] Height get_height() const { return state->get_header().height; }
  [[nodiscard]] const exchange::ExchangeReader& get_exchange() const { return state->get_exchange(); }

  // Responds with the state's height and the fields of `records`.
  template <typename... Records>
  [[nodiscard]] HttpResponse make_response(const Records&... records) const {
    return {.body = encode_json_message(HeightField{get_height()}, records...)};
  }

  [[nodiscard]] HttpResponse report_missing(std::string_view subject) const {
    return make_error_response(ErrorCode::not_found, fmt::format("no {} at height {}", subject, get_height()));
  }

  // For a subject that a block which this node lacks may have created. With `allow_stalled`, the client itself
  // checks whether the chain has halted.
  [[nodiscard]] HttpResponse report_never_created(std::string_view subject, bool allow_stalled) const {
    if (allow_stalled && !is_isolated && absence_refusal != ErrorCode::syncing) return report_missing(subject);
    return absence_refusal ? make_error_response(*absence_refusal) : report_missing(subject);
  }
};

// A query of the current state is refused while the validator recovers or syncs; a query of the history is not.
enum class QueryKind : std::uint8_t { current_state, history };

struct QueryRoutes {
  Router& router;
  Environment& environment;
  QueryKind kind;

  // Adds a GET route that `answer_query` serves on a worker.
  template <typename Parameters>
  void add_route(std::string_view pattern, HttpResponse (*answer_query)(const QuerySource&, const Parameters&)) const {
    router.add_route<Parameters>(
        "GET", pattern, [*this, answer_query](Parameters parameters, const HttpRequest& request, Responder respond) {
          bool allow_stalled = false;
          if constexpr (requires { parameters.allow_stalled; }) allow_stalled = parameters.allow_stalled;
          queue_query(
              request, [=](const QuerySource& source) { return answer_query(source, parameters); }, allow_stalled,
              std::move(respond));
        });
  }

  using Query = std::function<HttpResponse(const QuerySource&)>;
  void queue_query(const HttpRequest& request, const Query& query, bool allow_stalled, Responder respond) const;
};

// Adapts a query of one account, so that it takes the account's key.
template <typename Parameters, HttpResponse (*AnswerQuery)(const QuerySource&, exchange::AccountId, const Parameters&)>
HttpResponse resolve_account(const QuerySource& source, const Parameters& parameters) {
  const auto account = source.get_exchange().find_account_id(parameters.key);
  if (!account)
    return source.report_never_created(fmt::format("account with key {}", parameters.key), parameters.allow_stalled);
  return AnswerQuery(source, *account, parameters);
}

[[nodiscard]] inline HttpResponse report_unavailable(const Error& error) {
  return make_error_response(ErrorCode::history_unavailable, error.message);
}

// Returns an error response unless 1 <= value <= max_value.
[[nodiscard]] inline std::optional<HttpResponse> check_count(std::string_view name, std::size_t value,
                                                             std::size_t max_value) {
  if (value >= 1 && value <= max_value) return std::nullopt;
  return make_error_response(ErrorCode::malformed, fmt::format("{} is {}; expected 1 to {}", name, value, max_value));
}

// Responds with `height` and the fields of `record`.
template <typename T>
[[nodiscard]] HttpResponse make_response_at(Height height, const T& record) {
  return {.body = encode_json_message(HeightField{height}, record)};
}

}  // namespace furrow::gateway
