#pragma once

#include "gateway/queries/query_barrier.h"
#include "gateway/queries/query_source.h"
#include "gateway/transport/router.h"

namespace furrow::gateway {

// The parameters that every query takes.
struct QueryOptions {
  Height min_height;
  bool latest = false;
  bool allow_stalled = false;
  FURROW_RECORD(QueryOptions, min_height, latest, allow_stalled)
};

// Adds the GET routes that read the chain. It is cheap to copy.
struct QueryRouter {
  using Query = std::function<QueryResult(const QuerySource&)>;

  Router& router;
  Environment& environment;
  QueryBarrier& barrier;

  // Calls handle(Parameters, MoreParameters..., QueryOptions, const HttpRequest&, Responder) on the I/O thread.
  template <typename Parameters, typename... MoreParameters, typename Handler>
  void add_route(std::string_view pattern, Handler handle) const {
    router.add_unparsed_route(
        "GET", pattern, [*this, handle](TargetValues values, const HttpRequest& request, Responder respond) {
          const auto handle_parsed = [&](const auto&... records) {
            for (const std::optional<Error>& error : {(records ? std::nullopt : std::optional{records.error()})...}) {
              if (error) return respond(make_response(make_refusal(ErrorCode::malformed, error->message)));
            }
            handle(*records..., request, std::move(respond));
          };
          const std::tuple others{take_parameters<MoreParameters>(values)..., take_parameters<QueryOptions>(values)};
          std::apply(std::bind_front(handle_parsed, parse_parameters<Parameters>(values)), others);
        });
  }

  // Adds a route that `answer_query` serves on a worker, from a recent state.
  template <typename Parameters>
  void add_state_route(std::string_view pattern,
                       QueryResult (*answer_query)(const QuerySource&, const Parameters&)) const {
    add_worker_route(pattern, answer_query, Freshness::recent);
  }

  // The same from any state, also while the node catches up. Of the state, `answer_query` may read only the header.
  template <typename Parameters>
  void add_history_route(std::string_view pattern,
                         QueryResult (*answer_query)(const QuerySource&, const Parameters&)) const {
    add_worker_route(pattern, answer_query, Freshness::any);
  }

  // Waits for a state that meets `options`. With `preferred`, it also waits for that freshness and for the results that
  // this node has reported, but passes no refusal for those.
  void wait_for_options(const SharePointer& share, const QueryOptions& options, std::optional<Freshness> preferred,
                        QueryBarrier::Continuation resume) const;

  // A refusal names the committed height.
  [[nodiscard]] HttpResponse make_response(QueryResult result) const;

 private:
  struct WorkerQuery {
    Query query;
    QueryOptions options;
    Freshness required_freshness{};
    SharePointer share;
    Responder respond;
  };

  template <typename Parameters>
  void add_worker_route(std::string_view pattern, QueryResult (*answer_query)(const QuerySource&, const Parameters&),
                        Freshness freshness) const {
    add_route<Parameters>(pattern, [=, *this](const Parameters& parameters, const QueryOptions& options,
                                              const HttpRequest& request, Responder respond) {
      Query query = [=](const QuerySource& source) { return answer_query(source, parameters); };
      run_query(std::make_shared<WorkerQuery>(
                    WorkerQuery{std::move(query), options, freshness, request.share, std::move(respond)}),
                options.latest ? Freshness::latest : freshness);
    });
  }

  // A query that finds nothing runs again on the latest state.
  void run_query(const std::shared_ptr<const WorkerQuery>& query, Freshness freshness) const;
};

}  // namespace furrow::gateway
