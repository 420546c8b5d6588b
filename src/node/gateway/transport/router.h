#pragma once

#include "gateway/transport/http.h"

namespace furrow::gateway {

struct NoParameters {
  FURROW_RECORD(NoParameters)
};

// Dispatches HTTP requests by method and path.
class Router {
 public:
  using ValueHandler = std::function<void(TargetValues, const HttpRequest&, Responder)>;

  // Calls `handle` for requests that match `pattern`, a literal.
  void add_unparsed_route(std::string_view method, std::string_view pattern, ValueHandler handle) {
    routes_.push_back({method, pattern, std::move(handle)});
  }

  // The same with handle(Parameters, const HttpRequest&, Responder).
  template <typename Parameters, typename Handler>
  void add_route(std::string_view method, std::string_view pattern, Handler handle) {
    add_unparsed_route(method, pattern,
                       [handle](const TargetValues& values, const HttpRequest& request, Responder respond) {
                         Result<Parameters> parameters = parse_parameters<Parameters>(values);
                         if (!parameters)
                           return respond(make_error_response(ErrorCode::malformed, parameters.error().message));
                         handle(std::move(*parameters), request, std::move(respond));
                       });
  }

  // A GET route without parameters, which make_response() answers at once.
  void add_immediate_route(std::string_view pattern, std::function<HttpResponse()> make_response) {
    add_route<NoParameters>(
        "GET", pattern,
        [make_response](NoParameters, const HttpRequest&, const Responder& respond) { respond(make_response()); });
  }

  void route_request(const HttpRequest& request, Responder respond) const {
    const Result<Target> target = parse_target(request.target);
    if (!target) return respond(make_error_response(ErrorCode::malformed, target.error().message));
    for (const Route& route : routes_) {
      if (route.method != request.method) continue;
      if (auto values = match_target(route.pattern, *target)) {
        return route.handle(*std::move(values), request, std::move(respond));
      }
    }
    respond(make_error_response(ErrorCode::not_found, "no endpoint has this method and path"));
  }

 private:
  struct Route {
    std::string_view method;
    std::string_view pattern;
    ValueHandler handle;
  };
  std::vector<Route> routes_;
};

}  // namespace furrow::gateway
