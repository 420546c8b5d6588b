#include "gateway/market_check.h"
#include "gateway/queries/proof_cache.h"
#include "gateway/routes.h"
#include "gateway/transport/compression.h"

namespace furrow::gateway {
namespace {

// A large account's proof must arrive before it is too old, also on a slow link.
constexpr std::size_t kMinCompressedPageCount = 128;

struct ProofParameters {
  std::optional<Height> known_height;
  std::uint32_t part_index = 0;
  ResponseFormat format{};
  FURROW_RECORD(ProofParameters, known_height, part_index, format)
};

struct ProofAnswer {
  HttpResponse response;
  std::optional<CertifiedProver> multipart_prover;
  bool is_not_found = false;
};

// The work of one query.
struct ProofJob {
  exchange::StateQuery query;
  // With `known_height`, the source is of that height.
  ProofParameters parameters;
  std::variant<CertifiedState, CertifiedProver> source;

  ProofAnswer operator()() const {
    const Height height = std::visit([](const auto& alternative) { return alternative.get_height(); }, source);
    RefusalOr<ProofAnswer> answer = catch_query_exception([this] { return make_answer(); });
    if (answer) return *std::move(answer);
    return {make_frame_response(answer.error(), height), {}, answer.error().code == ErrorCode::not_found};
  }

  [[nodiscard]] RefusalOr<ProofAnswer> make_answer() const {
    const auto* const state = std::get_if<CertifiedState>(&source);
    const RefusalOr<CertifiedProver> prover =
        state != nullptr ? create_prover(*state, query) : std::get<CertifiedProver>(source);
    RefusalOr<StateFrame> frame =
        prover ? prover->make_frame(parameters.part_index, parameters.known_height.has_value()) : prover.error();
    if (!frame) return frame.error();
    const bool has_several_parts = frame->proof.part_count > 1;
    const bool is_compressed = std::holds_alternative<exchange::AccountQuery>(query) &&
                               frame->proof.multiproof.pages.size() >= kMinCompressedPageCount;
    const ServerFrame answer{*std::move(frame)};
    HttpResponse response =
        parameters.format == ResponseFormat::binary ? make_binary_response(answer) : make_frame_response(answer);
    if (is_compressed) response = add_gzip_body(std::move(response));
    return ProofAnswer{std::move(response), has_several_parts ? std::optional{*prover} : std::nullopt};
  }
};

// One query on its way to a worker.
struct ProofQuery : std::enable_shared_from_this<ProofQuery> {
  ProofQuery(const QueryRouter& query_router, ProofCache& proof_cache) : router{query_router}, cache{proof_cache} {}

  void start_query() {
    router.wait_for_options(share, options, Freshness::any,
                            std::bind_front(&ProofQuery::handle_state, shared_from_this()));
  }

  void handle_state(std::optional<ErrorCode> refusal) {
    Environment& environment = router.environment;
    if (!environment.is_open()) refusal = ErrorCode::recovering;
    if (const auto missing = check_market(environment.get_exchange_config(), find_market(query)); missing && !refusal) {
      // Its listing may have committed on another node.
      return std::exchange(options.latest, true) ? respond(router.make_response(*missing)) : start_query();
    }
    if (!refusal && get_answer_height(*environment.state, query) < options.min_height) {
      if (read_monotonic_time() >= deadline) return handle_state(ErrorCode::syncing);
      return router.barrier.wait_for_state(share, {environment.get_committed_height() + 1},
                                           std::bind_front(&ProofQuery::handle_state, shared_from_this()));
    }
    if (!refusal && !environment.can_queue_job(*share)) refusal = ErrorCode::overloaded;
    if (refusal) return respond(router.make_response(make_refusal(*refusal)));
    environment.queries.queue_job(share, std::bind_front(&ProofQuery::make_job, shared_from_this()),
                                  std::bind_front(&ProofQuery::send_answer, shared_from_this()),
                                  has_all_orders(query) ? JobSize::large : JobSize::small);
  }

  [[nodiscard]] ProofJob make_job() const {
    const MonotonicTime now = read_monotonic_time();
    const CertifiedState committed{router.environment.state, router.environment.certificate};
    // Further parts continue an answer whose first part has met the options.
    const bool is_continued = parameters.part_index != 0;
    if (parameters.known_height && is_continued) {
      if (const CertifiedProver* const prover = cache.use_prover(query, *parameters.known_height, now))
        return {query, parameters, *prover};
    }
    const CertifiedState* known = parameters.known_height == committed.get_height() ? &committed : nullptr;
    if (known != nullptr) cache.add_state(committed, now);
    if (parameters.known_height && known == nullptr && (is_continued || !options.latest))
      known = cache.find_state(*parameters.known_height);
    if (known != nullptr && get_answer_height(*known->state, query) >= options.min_height)
      return {query, parameters, *known};
    cache.add_state(committed, now);
    return {query,
            {.part_index = parameters.known_height ? 0 : parameters.part_index, .format = parameters.format},
            committed};
  }

  void send_answer(ProofAnswer answer) {
    // A client that does not track heights may have seen the order commit on another node.
    if (answer.is_not_found && options.min_height == Height{} && !std::exchange(options.latest, true))
      return start_query();
    if (answer.multipart_prover) cache.add_prover(*answer.multipart_prover, share, read_monotonic_time());
    respond(std::move(answer.response));
  }

  QueryRouter router;
  ProofCache& cache;
  exchange::StateQuery query;
  ProofParameters parameters;
  QueryOptions options;
  SharePointer share;
  Responder respond;
  MonotonicTime deadline = read_monotonic_time() + QueryBarrier::kTimeout;  // Of the wait for a book's next copy.
};

// The fields of `Query` are parameters of the route.
template <typename Query>
void add_proof_route(const QueryRouter& router, ProofCache& cache, std::string_view pattern) {
  router.add_route<Query, ProofParameters>(
      pattern, [router, &cache](const Query& query, const ProofParameters& parameters, const QueryOptions& options,
                                const HttpRequest& request, Responder respond) {
        const auto proof_query = std::make_shared<ProofQuery>(router, cache);
        proof_query->query = query;
        proof_query->parameters = parameters;
        proof_query->options = options;
        proof_query->share = request.share;
        proof_query->respond = std::move(respond);
        proof_query->start_query();
      });
}

}  // namespace

void add_proof_routes(const QueryRouter& router, ProofCache& cache) {
  add_proof_route<exchange::AccountQuery>(router, cache, "/v1/proofs/accounts/{key}");
  add_proof_route<exchange::ClientOrderQuery>(router, cache, "/v1/proofs/accounts/{key}/orders/{client_order_id}");
  add_proof_route<exchange::OrderQuery>(router, cache, "/v1/proofs/orders/{order_id}");
  add_proof_route<exchange::MarketQuery>(router, cache, "/v1/proofs/markets");
  add_proof_route<exchange::MarketQuery>(router, cache, "/v1/proofs/markets/{market}");
  add_proof_route<exchange::BookQuery>(router, cache, "/v1/proofs/markets/{market}/book");
  add_proof_route<exchange::TotalsQuery>(router, cache, "/v1/proofs/totals");
}

}  // namespace furrow::gateway
