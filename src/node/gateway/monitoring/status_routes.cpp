#include "common/clock.h"
#include "common/thread_watch.h"
#include "gateway/monitoring/validator_metrics.h"
#include "gateway/requests/request_submitter.h"
#include "gateway/routes.h"
#include "gateway/transport/compression.h"

namespace furrow::gateway {
namespace {

using std::chrono::seconds;

// The network reports round trips every second, and the mempool answers at once.
constexpr seconds kMaxSilence{30};

struct NodeStatus {
  Hash chain_id;
  PeerIndex validator = 0;
  UnixTimeMs time_ms = 0;
  Height committed_height;
  UnixTimeMs committed_time_ms = 0;
  Hash state_hash;
  bool accepting_orders = false;
  std::optional<ErrorCode> refusal;
  bool syncing = false;
  Height sync_target_height;
  std::string sync_progress;
  bool recovering = false;
  bool voting = false;
  Height current_height;
  Height certified_height;
  Height locked_height;
  std::optional<PeerIndex> leader;  // A follower sees only committed blocks, and does not know it.
  std::uint32_t connected_peer_count = 0;
  std::uint32_t voting_peer_count = 0;
  exchange::ExchangeTotals totals;
  std::optional<std::int64_t> last_commit_age_ms;
  std::int64_t clock_skew_ms = 0;
  bool is_follower = false;
  std::uint64_t missing_height_count = 0;
  FURROW_RECORD(NodeStatus, chain_id, validator, time_ms, committed_height, committed_time_ms, state_hash,
                accepting_orders, refusal, syncing, sync_target_height, sync_progress, recovering, voting,
                current_height, certified_height, locked_height, leader, connected_peer_count, voting_peer_count,
                totals, last_commit_age_ms, clock_skew_ms, is_follower, missing_height_count)
};

struct PipelineView {
  NodeStatus status;
  std::vector<PipelineBlock> blocks;
  std::vector<PeerHealth> validators;
  LatencySummary request_latency;
  ChainRates rates;
  std::vector<ViewChange> view_changes;
  std::vector<PipelineBlock> discarded_blocks;
  FURROW_RECORD(PipelineView, status, blocks, validators, request_latency, rates, view_changes, discarded_blocks)
};

struct EquivocationList {
  std::vector<Equivocation> equivocations;
  FURROW_RECORD(EquivocationList, equivocations)
};

struct HealthReport {
  bool ok = false;
  std::optional<std::string> reason;
  std::string message;
  FURROW_RECORD(HealthReport, ok, reason, message)
};

// Over links that have gained seconds of delay, certificates arrive without a gap, and only polls show the lag.
bool is_lag_hidden(const Environment& environment, MonotonicTime now) {
  return !environment.is_follower() && environment.consensus.health == ChainHealth::healthy &&
         environment.height_poller.is_confirmation_overdue(now);
}

NodeStatus describe_status(const Environment& environment, const PipelineMonitor& monitor) {
  const ExecutionHeader header = environment.state ? environment.state->get_header() : ExecutionHeader{};
  const Instant now = read_clocks();
  std::optional<ErrorCode> refusal = environment.get_order_refusal(now);
  if (!refusal) refusal = environment.admission_refusal;
  const std::optional<Duration> commit_age = environment.commit_clock.get_commit_age(now.monotonic);
  const ConsensusStatus& consensus = environment.consensus;
  return {.chain_id = environment.context.chain.get_id(),
          .validator = environment.context.self,
          .time_ms = now.unix_ms,
          .committed_height = header.height,
          .committed_time_ms = header.time_ms,
          .state_hash = header.state_hash,
          .accepting_orders = !refusal,
          .refusal = refusal,
          .syncing = environment.sync.is_syncing || environment.get_state_refusal() == ErrorCode::syncing ||
                     is_lag_hidden(environment, now.monotonic),
          .sync_target_height = environment.sync.target_height,
          .sync_progress = environment.sync.progress,
          .recovering = consensus.is_recovering,
          .voting = environment.is_voting(),
          .current_height = consensus.current_height,
          .certified_height = consensus.certified_height,
          .locked_height = consensus.locked_height,
          .leader = environment.is_follower() ? std::nullopt : std::optional{consensus.leader},
          .connected_peer_count = monitor.count_connected_peers(),
          .voting_peer_count = environment.voting_peers.count_peers(now.monotonic),
          .totals = environment.state ? environment.state->get_exchange().get_totals() : exchange::ExchangeTotals{},
          .last_commit_age_ms = commit_age ? std::optional{*commit_age / std::chrono::milliseconds{1}} : std::nullopt,
          .clock_skew_ms = environment.commit_clock.get_skew_ms(),
          .is_follower = environment.is_follower(),
          .missing_height_count = environment.sync.missing_height_count};
}

HealthReport check_liveness(const Environment& environment, const RequestSubmitter& submitter) {
  const MonotonicTime now = read_monotonic_time();
  if (const auto name = ThreadWatch::find_thread_stuck_since(now - kMaxSilence)) {
    return {false, "unresponsive",
            fmt::format("the {} thread has been blocked for over {} s", *name, kMaxSilence.count())};
  }
  if (now - submitter.get_oldest_unanswered_time().value_or(now) > kMaxSilence) {
    return {false, "unresponsive", fmt::format("the mempool has not answered for over {} s", kMaxSilence.count())};
  }
  if (now - environment.last_message_time > kMaxSilence) {
    return {false, "unresponsive", fmt::format("no component has reported for over {} s", kMaxSilence.count())};
  }
  return {true, std::nullopt, "the validator is responsive"};
}

// Consensus cannot report a stall that has stopped its own thread.
bool is_commit_overdue(const Environment& environment, MonotonicTime now) {
  const std::chrono::milliseconds max_age{Environment::kStaleAgeMs +
                                          4 * UnixTimeMs{environment.get_genesis().block_interval_ms}};
  return environment.commit_clock.get_commit_age(now).value_or(Duration{}) > max_age;
}

HealthReport check_readiness(const Environment& environment, const RequestSubmitter& submitter) {
  if (HealthReport liveness = check_liveness(environment, submitter); !liveness.ok) return liveness;
  const Instant now = read_clocks();
  std::optional<ErrorCode> code = environment.get_order_refusal(now);
  if (!code) code = environment.get_state_refusal();
  if (!code && is_lag_hidden(environment, now.monotonic)) code = ErrorCode::syncing;
  if (!code && (environment.consensus.health == ChainHealth::stalled || is_commit_overdue(environment, now.monotonic)))
    code = ErrorCode::consensus_stalled;
  if (!code && environment.sync.is_backfilling) {
    const std::uint64_t height_count = environment.sync.missing_height_count;
    return {false, "backfilling",
            height_count == 0 ? "the node is checking its history for gaps"
                              : fmt::format("the history lacks {} heights that peers may have", height_count)};
  }
  if (!code) return {true, std::nullopt, "the validator accepts orders"};
  std::string message{describe_error(*code).message};
  if (code == ErrorCode::syncing && !environment.sync.progress.empty()) message += ": " + environment.sync.progress;
  const Chain& chain = environment.epochs->get_latest_chain();
  const PeerIndex self = environment.context.self;
  if (!environment.is_follower() && chain.get_public_key(self) != environment.context.signer.get_public_key()) {
    message = fmt::format("in epoch {}, validator {} has the key {}, which is not this node's",
                          chain.get_epoch().number, self, chain.get_public_key(self));
  }
  return {false, boost::describe::enum_to_string(*code, ""), message};
}

void publish_status_metrics(const Environment& environment, const NodeStatus& status, const HealthReport& readiness) {
  const ComponentContext& context = environment.context;
  const auto set_gauge = [&](std::string_view name, std::string_view help, auto value, std::string_view labels = {}) {
    context.metrics.get_gauge(name, help, labels).set(static_cast<std::int64_t>(value));
  };
  for (const std::string_view reason : {"unresponsive", "recovering", "syncing", "no_quorum", "consensus_stalled",
                                        "disk_full", "clock_skew", "backfilling"}) {
    set_gauge("not_ready", "1 for the reason that /readyz gives.", readiness.reason == reason,
              fmt::format(R"(reason="{}")", reason));
  }
  set_gauge("clock_skew_seconds", "This node's clock minus the block time, at the latest commit.",
            status.clock_skew_ms / 1000);
  set_gauge("is_validator", "1 on a validator and 0 on a follower.", !status.is_follower);
  set_gauge("consensus_is_voting", "1 while a validator has caught up and its start-up abstention has passed.",
            status.voting);
  set_gauge("chain_validators", "Validators in the genesis.", context.chain.get_validator_count());
  set_gauge("chain_quorum_validators", "Validators that make a quorum.", context.chain.get_quorum_size());
  set_gauge("peer_connected_validators", "Other validators with a live link.", status.connected_peer_count);
  set_gauge("peer_voting_validators", "Other validators that report that they vote.", status.voting_peer_count);
  set_gauge("sync_missing_heights", "Heights that this node should keep and lacks.", status.missing_height_count);
  set_gauge("sync_target_height", "The height that the latest sync aims for.", status.sync_target_height.value);
}

HttpResponse make_health_response(const HealthReport& report) {
  HttpResponse response = make_json_response(report);
  if (!report.ok) response.status = 503;
  return response;
}

HttpResponse make_genesis_response(const Chain& chain) {
  json::Value genesis = json::parse_own_text(chain.get_document());
  genesis.get_object().emplace("chain_id", json::to_json(chain.get_id()));
  return add_gzip_body(make_json_response(genesis));
}

// Adds a route that reports the latest commit. Only its own options can get it refused.
void add_commit_route(const QueryRouter& router, std::string_view pattern,
                      const std::function<QueryResult()>& answer_query) {
  router.add_route<NoParameters>(
      pattern, [=](NoParameters, const QueryOptions& options, const HttpRequest& request, const Responder& respond) {
        router.wait_for_options(request.share, options, Freshness::any, [=](std::optional<ErrorCode> refusal) {
          respond(router.make_response(refusal ? make_refusal(*refusal) : answer_query()));
        });
      });
}

}  // namespace

void add_status_routes(const QueryRouter& queries, const PipelineMonitor& monitor, const RequestMetrics& metrics) {
  Router& router = queries.router;
  const Environment& environment = queries.environment;
  add_commit_route(queries, "/v1/status", [&] { return make_json_response(describe_status(environment, monitor)); });
  router.add_immediate_route("/v1/genesis",
                             [response = make_genesis_response(environment.context.chain)] { return response; });
  router.add_immediate_route("/v1/equivocations", [&] {
    return make_json_response(EquivocationList{environment.evidence.list_equivocations()});
  });
  add_commit_route(queries, "/v1/finality", [&]() -> QueryResult {
    if (!environment.certificate) return make_refusal(ErrorCode::not_found, "no block has committed yet");
    return make_response_at(environment.get_committed_height(), FinalityProof{{}, *environment.certificate});
  });
  router.add_immediate_route("/v1/pipeline", [&] {
    const MonotonicTime now = read_monotonic_time();
    return add_gzip_body(make_json_response(
        PipelineView{describe_status(environment, monitor), monitor.list_blocks(environment.consensus),
                     monitor.list_peers(environment, now), metrics.summarize_latency(now), monitor.sum_rates(now),
                     monitor.list_view_changes(), monitor.list_discarded_blocks()}));
  });
}

void add_health_routes(Router& router, Environment& environment, const RequestSubmitter& submitter) {
  router.add_immediate_route("/livez", [&] { return make_health_response(check_liveness(environment, submitter)); });
  router.add_immediate_route("/readyz", [&] {
    const HealthReport report = check_readiness(environment, submitter);
    const bool needs_polls =
        environment.is_follower()
            ? environment.is_open() && environment.estimate_follower_lag(read_clocks()) != FollowerLag::tolerated
            : report.ok;
    if (needs_polls) environment.refresh_confirmation(read_monotonic_time());
    return make_health_response(report);
  });
}

void add_metrics_route(Router& router, const Environment& environment, const PipelineMonitor& monitor,
                       const RequestSubmitter& submitter) {
  router.add_immediate_route("/metrics", [&] {
    publish_status_metrics(environment, describe_status(environment, monitor), check_readiness(environment, submitter));
    return HttpResponse{.content_type = "text/plain; version=0.0.4",
                        .body = environment.context.metrics.render_text() +
                                render_validator_metrics(monitor.list_peers(environment, read_monotonic_time()))};
  });
}

}  // namespace furrow::gateway
