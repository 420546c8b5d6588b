#pragma once

#include "gateway/environment.h"
#include "gateway/router.h"

// The HTTP endpoints. The arguments must outlive `router`.
namespace furrow::gateway {

class PipelineMonitor;
class RequestTracker;

void add_request_routes(Router& router, RequestTracker& tracker, boost::asio::io_context& io_context);
void add_state_routes(Router& router, Environment& environment);
void add_history_routes(Router& router, Environment& environment);
void add_status_routes(Router& router, const Environment& environment, const PipelineMonitor& monitor,
                       const RequestTracker& tracker);
void add_page_routes(Router& router);
// /livez and /readyz.
void add_health_routes(Router& router, const Environment& environment, const RequestTracker& tracker);
void add_metrics_route(Router& router, const Environment& environment, const PipelineMonitor& monitor,
                       const RequestTracker& tracker);

// What a query reads on a worker.
struct QuerySource {
  const Chain& chain;
  SharedState state;
  std::shared_ptr<ResultsReader> results;

  [[nodiscard]] Height get_height() const { return state->get_header().height; }
  [[nodiscard]] const exchange::ExchangeReader& get_exchange() const { return state->get_exchange(); }
};

// A query of the current state is refused while the validator recovers or syncs; a query of the history is not.
enum class QueryKind : std::uint8_t { current_state, history };

// Adds a GET route that `answer_query` serves on a worker.
template <typename Parameters>
void add_query_route(Router& router, Environment& environment, QueryKind kind, std::string_view pattern,
                     HttpResponse (*answer_query)(const QuerySource&, const Parameters&)) {
  router.add_route<Parameters>(
      "GET", pattern, [=, &environment](Parameters parameters, const HttpRequest&, Responder respond) {
        const std::optional<ErrorCode> refusal = environment.get_state_refusal();
        if (refusal && (kind == QueryKind::current_state || !environment.is_open())) {
          return respond(make_error_response(*refusal));
        }
        if (environment.is_queue_full(environment.queries)) return respond(make_error_response(ErrorCode::overloaded));
        const QuerySource source{environment.context.chain, environment.state, environment.results};
        environment.queries.run_job([=] { return answer_query(source, parameters); }, std::move(respond));
      });
}

// Returns an error response unless 1 <= value <= max_value.
[[nodiscard]] inline std::optional<HttpResponse> check_count(std::string_view name, std::size_t value,
                                                             std::size_t max_value) {
  if (value >= 1 && value <= max_value) return std::nullopt;
  return make_error_response(ErrorCode::malformed, fmt::format("{} is {}; expected 1 to {}", name, value, max_value));
}

struct HeightField {
  Height height;
  FURROW_RECORD(HeightField, height)
};

// Responds with `height` and the fields of `record`.
template <typename T>
[[nodiscard]] HttpResponse make_response_at(Height height, const T& record) {
  return {.body = json::format_merged(HeightField{height}, record)};
}

}  // namespace furrow::gateway
