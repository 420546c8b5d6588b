#include "gateway/routes.h"

namespace furrow::gateway {

void QueryRoutes::queue_query(const HttpRequest& request, const Query& query, bool allow_stalled,
                              Responder respond) const {
  const std::optional<ErrorCode> refusal = environment.get_state_refusal(allow_stalled);
  if (refusal && (kind == QueryKind::current_state || !environment.is_open())) {
    return respond(make_error_response(*refusal));
  }
  if (!environment.can_queue_job(*request.share)) return respond(make_error_response(ErrorCode::overloaded));
  // The state is taken when the job starts, so that a waiting job retains no old version of it.
  const auto make_work = [&current = environment, query] {
    return std::bind_front(query, QuerySource{current.context.chain, current.state, current.results,
                                              current.get_absence_refusal(), current.is_isolated()});
  };
  auto start_job = [*this, share = request.share, make_work, respond = std::move(respond)](bool has_timed_out) {
    if (has_timed_out && kind == QueryKind::current_state) return respond(make_error_response(ErrorCode::syncing));
    environment.queries.queue_job(share, make_work, respond);
  };
  if (!environment.must_delay_queries()) return start_job(false);
  environment.query_barrier.add_query(request.share, std::move(start_job), request.time.monotonic);
}

}  // namespace furrow::gateway
