#include "gateway/queries/query_router.h"

namespace furrow::gateway {

HttpResponse QueryRouter::make_response(QueryResult result) const {
  return result ? *std::move(result) : make_frame_response(result.error(), environment.get_committed_height());
}

void QueryRouter::wait_for_options(const SharePointer& share, const QueryOptions& options,
                                   std::optional<Freshness> preferred, QueryBarrier::Continuation resume) const {
  const auto is_satisfied = [*this, options] {
    return !options.latest && options.min_height <= environment.get_committed_height();
  };
  if (!preferred && is_satisfied()) return resume(std::nullopt);
  const Freshness freshness = options.latest ? Freshness::latest : preferred.value_or(Freshness::any);
  barrier.wait_for_state(share, {options.min_height, freshness, options.allow_stalled},
                         [is_satisfied, resume = std::move(resume)](std::optional<ErrorCode> refusal) {
                           resume(is_satisfied() ? std::nullopt : refusal);
                         });
}

void QueryRouter::run_query(const std::shared_ptr<const WorkerQuery>& query, Freshness freshness) const {
  // The state is taken when the job starts, so that a waiting job retains no old version of it.
  const auto make_work = [*this, query] {
    return [answer_query = query->query, needs_state = query->required_freshness != Freshness::any,
            source = QuerySource{environment.context.chain, environment.state, environment.results}] {
      if (needs_state && is_released(*source.state))
        return std::pair{QueryResult{make_refusal(ErrorCode::syncing)}, source.get_height()};
      return std::pair{catch_query_exception([&] { return answer_query(source); }), source.get_height()};
    };
  };
  const auto finish = [*this, query, freshness](std::pair<QueryResult, Height> answer) {
    auto& [result, height] = answer;
    if (result) return query->respond(*std::move(result));
    if (result.error().code == ErrorCode::not_found && freshness != Freshness::latest)
      return run_query(query, Freshness::latest);
    // Clients take `history_unavailable` as final, so it is not for a block that may still arrive or be indexed.
    const bool is_indexing =
        query->required_freshness != Freshness::any && environment.results->get_index().is_catching_up();
    const bool is_temporary =
        result.error().code == ErrorCode::history_unavailable && (environment.sync.is_backfilling || is_indexing);
    query->respond(make_frame_response(
        is_temporary ? make_refusal(ErrorCode::syncing, result.error().message) : result.error(), height));
  };
  const auto start_job = [=, *this](std::optional<ErrorCode> refusal) {
    if (!environment.is_open()) refusal = ErrorCode::recovering;
    if (!refusal && !environment.can_queue_job(*query->share)) refusal = ErrorCode::overloaded;
    if (refusal) return query->respond(make_response(make_refusal(*refusal)));
    environment.queries.queue_job(query->share, make_work, finish);
  };
  const QueryOptions& options = query->options;
  if (query->required_freshness == Freshness::any) return wait_for_options(query->share, options, freshness, start_job);
  barrier.wait_for_state(query->share, {options.min_height, freshness, options.allow_stalled}, start_job);
}

}  // namespace furrow::gateway
