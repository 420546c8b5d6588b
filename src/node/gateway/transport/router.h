#pragma once

#include "gateway/transport/http.h"

namespace furrow::gateway {

struct NoParameters {
  FURROW_RECORD(NoParameters)
};

// Dispatches HTTP requests by method and path.
class Router {
 public:
  // Calls handle(Parameters, const HttpRequest&, Responder) for requests that match `pattern`, a literal.
  template <typename Parameters, typename Handler>
  void add_route(std::string_view method, std::string_view pattern, Handler handle) {
    routes_.push_back(
        {method, pattern, [handle](const TargetValues& values, const HttpRequest& request, Responder respond) {
           Result<Parameters> parameters = parse_parameters<Parameters>(values);
           if (!parameters) return respond(make_error_response(ErrorCode::malformed, parameters.error().message));
           handle(std::move(*parameters), request, std::move(respond));
         }});
  }

  // A GET route without parameters, which make_response() answers at once.
  void add_immediate_route(std::string_view pattern, std::function<HttpResponse()> make_response) {
    add_route<NoParameters>(
        "GET", pattern,
        [make_response](NoParameters, const HttpRequest&, const Responder& respond) { respond(make_response()); });
  }

  void route_request(const HttpRequest& request, Responder respond) const {
    for (const Route& route : routes_) {
      if (route.method != request.method) continue;
      if (const auto values = match_target(route.pattern, request.target)) {
        return route.handle(*values, request, std::move(respond));
      }
    }
    respond(make_error_response(ErrorCode::not_found, "no endpoint has this method and path"));
  }

 private:
  struct Route {
    std::string_view method;
    std::string_view pattern;
    std::function<void(const TargetValues&, const HttpRequest&, Responder)> handle;
  };
  std::vector<Route> routes_;
};

}  // namespace furrow::gateway
