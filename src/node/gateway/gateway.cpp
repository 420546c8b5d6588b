#include "gateway/gateway.h"

#include <sys/resource.h>

#include "common/clock.h"
#include "common/log.h"
#include "gateway/frame_json.h"
#include "gateway/pipeline_monitor.h"
#include "gateway/request_tracker.h"
#include "gateway/routes.h"
#include "gateway/server.h"
#include "gateway/stream_hub.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxAdminConnections = 32;

// Clients must never take the file descriptors that storage and the peer links need.
std::size_t limit_connection_count(std::size_t configured_count, std::size_t validator_count) {
  const std::size_t reserved_count = 512 + 4 * validator_count;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= configured_count + reserved_count) {
    return configured_count;
  }
  const std::size_t count = limit.rlim_cur - std::min<std::size_t>(reserved_count, limit.rlim_cur * 7 / 8);
  log_message(LogLevel::warning, "the open file limit {} lowers max_connections from {} to {}", limit.rlim_cur,
              configured_count, count);
  return std::min(count, configured_count);
}

// Returns the proof material of blocks[index]: its header leads to the certificate through those of its descendants.
ProvenResults prove_block(const StoreCommit& commit, std::size_t index) {
  ProvenResults block{commit.blocks[index].committed.header, {{}, *commit.certificate}, commit.blocks[index].results};
  for (; index + 1 < commit.blocks.size(); ++index) {
    block.finality.headers.push_back(commit.blocks[index].committed.header);
  }
  return block;
}

class ThreadedGateway final : public Gateway {
 public:
  ThreadedGateway(const ComponentContext& context, const Options& options)
      : verifier_threads_{"gateway-verify", options.verifier_thread_count, ThreadPriority::throughput},
        query_threads_{"gateway-query", options.query_thread_count, ThreadPriority::throughput},
        environment_{.context = context,
                     .options = options,
                     .queries = {io_thread_, query_threads_},
                     .scans = {io_thread_, scan_thread_},
                     .last_commit_time = read_monotonic_time(),
                     .last_message_time = read_monotonic_time()},
        monitor_{context.chain},
        tracker_{environment_, pending_blocks_, {io_thread_, verifier_threads_}},
        streams_{environment_, pending_blocks_} {
    add_request_routes(api_router_, tracker_, io_thread_.get_context());
    add_status_routes(api_router_, environment_, monitor_, tracker_);
    add_state_routes(api_router_, environment_);
    add_history_routes(api_router_, environment_);
    add_page_routes(api_router_);
    add_health_routes(api_router_, environment_, tracker_);
    add_health_routes(admin_router_, environment_, tracker_);
    add_metrics_route(admin_router_, environment_, monitor_, tracker_);
  }

  ~ThreadedGateway() override {
    for (WorkerPool* pool : list_pools()) pool->stop_threads();
  }

  Result<void> bind_listeners() {
    const Options& options = environment_.options;
    const std::size_t max_connections =
        limit_connection_count(options.max_connections, environment_.context.chain.get_validator_count());
    const Result<std::uint16_t> port = start_listener("api", options.listen_host, options.listen_port, max_connections,
                                                      {std::bind_front(&Router::route_request, &api_router_),
                                                       std::bind_front(&ThreadedGateway::handle_client_message, this),
                                                       std::bind_front(&StreamHub::remove_client, &streams_)});
    if (!port) return port.error();
    listen_port_ = *port;
    if (!options.admin_port) return {};
    const Result<std::uint16_t> admin_port =
        start_listener("admin", options.admin_host, *options.admin_port, kMaxAdminConnections,
                       {std::bind_front(&Router::route_request, &admin_router_)});
    if (!admin_port) return admin_port.error();
    admin_port_ = *admin_port;
    return {};
  }

  [[nodiscard]] std::uint16_t get_listen_port() const override { return listen_port_; }
  [[nodiscard]] std::optional<std::uint16_t> get_admin_port() const override { return admin_port_; }

  void start(Instant /*now*/) override {
    for (WorkerPool* pool : list_pools()) pool->start_threads();
  }

  void handle_message(GatewayInput message, Instant /*now*/) override {
    io_thread_.post_function([this, message = std::move(message)] {
      environment_.last_message_time = read_monotonic_time();
      std::visit([this](const auto& alternative) { handle_input(alternative); }, message);
    });
  }

 private:
  std::array<WorkerPool*, 4> list_pools() { return {&io_thread_, &verifier_threads_, &query_threads_, &scan_thread_}; }

  Result<std::uint16_t> start_listener(std::string name, std::string host, std::uint16_t port,
                                       std::size_t max_connections, ServerHandlers handlers) {
    const Options& options = environment_.options;
    return start_server(io_thread_.get_context(),
                        {std::move(name), std::move(host), port, max_connections, options.max_connection_output_bytes,
                         options.max_total_output_bytes, options.max_total_input_bytes},
                        std::move(handlers), environment_.context.metrics);
  }

  void handle_client_message(const SharedClient& client, std::string_view message, bool is_binary) {
    RefusalOr<ClientFrame> parsed = parse_client_frame(message, is_binary);
    if (!parsed) return client->send_frame(parsed.error());
    std::visit(Overloaded{[&](SubmitFrame& frame) { tracker_.submit_requests(client, std::move(frame)); },
                          [&](WatchFrame& frame) { tracker_.watch_requests(client, frame.request_ids); },
                          [&](SubscribeFrame& frame) { streams_.add_subscription(client, frame); },
                          [&](UnsubscribeFrame& frame) { streams_.remove_subscription(client, frame.stream); }},
               *parsed);
  }

  void handle_input(const StoreCommit& commit) {
    environment_.state = commit.state;
    environment_.last_commit_time = environment_.last_message_time;
    for (std::size_t index = 0; index < commit.blocks.size(); ++index) {
      const CommittedBlock& committed = commit.blocks[index].committed;
      pending_blocks_.handle_commit(committed.header);
      if (!tracker_.is_empty() || !streams_.is_empty()) {
        const ProvenResults block = prove_block(commit, index);
        tracker_.handle_committed_block(block);
        streams_.handle_committed_block(block);
      }
      monitor_.record_commit(committed.full_block.block, environment_.last_commit_time);
    }
  }

  void handle_input(const StoreRestoredState& restored) {
    environment_.state = restored.state;
    pending_blocks_.handle_commit(restored.state->get_header());
    tracker_.handle_restored_state();
    streams_.handle_restored_state();
  }

  void handle_input(const ShadowExecuted& block) {
    if (block.height <= environment_.get_committed_height()) return;
    tracker_.handle_shadow_block(block);
    streams_.handle_shadow_block(block);
    monitor_.record_shadow_state(block.height, block.block_id, true);
  }

  void handle_input(const ShadowDiscarded& block) {
    pending_blocks_.retract_block(block.height, block.block_id);
    if (block.height > environment_.get_committed_height()) {
      monitor_.record_shadow_state(block.height, block.block_id, false);
    }
  }

  void handle_input(const RequestsAdmitted& admitted) { tracker_.handle_admission(admitted); }
  void handle_input(const AdmissionChanged& change) { environment_.admission_refusal = change.refusal; }
  void handle_input(const HistoryOpened& opened) {
    environment_.results = std::make_shared<ResultsReader>(opened.history);
  }
  void handle_input(const ConsensusStatus& status) { environment_.consensus = status; }
  void handle_input(const SyncStatus& status) { environment_.sync = status; }
  void handle_input(const BlockProposed& proposed) {
    monitor_.record_proposal(proposed.block, environment_.last_message_time);
  }
  void handle_input(const StoreEquivocation& evidence) { monitor_.record_equivocation(evidence.equivocation); }
  void handle_input(const LinkChanged& change) { monitor_.record_link(change); }
  void handle_input(const RoundTripsMeasured& measurement) { monitor_.record_round_trips(measurement); }

  // First, because every socket and timer, which the members below can own, must be destroyed before its context.
  WorkerPool io_thread_{"gateway", 1, ThreadPriority::latency};
  WorkerPool verifier_threads_;
  WorkerPool query_threads_;
  WorkerPool scan_thread_{"gateway-scan", 1, ThreadPriority::throughput};
  Environment environment_;
  PendingBlocks pending_blocks_;
  PipelineMonitor monitor_;
  RequestTracker tracker_;
  StreamHub streams_;
  Router api_router_;
  Router admin_router_;
  std::uint16_t listen_port_ = 0;
  std::optional<std::uint16_t> admin_port_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> make_gateway(const ComponentContext& context, const Options& options) {
  auto gateway = std::make_unique<ThreadedGateway>(context, options);
  FURROW_RETURN_IF_ERROR(gateway->bind_listeners());
  return std::unique_ptr<Gateway>{std::move(gateway)};
}

}  // namespace furrow::gateway
