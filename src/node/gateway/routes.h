#pragma once

#include "gateway/queries/query_router.h"

// The HTTP endpoints. The referenced objects must outlive the Router.
namespace furrow::gateway {

class PipelineMonitor;
class ProofCache;
class RequestMetrics;
class RequestSubmitter;
class RequestTracker;

void add_request_routes(const QueryRouter& router, RequestSubmitter& submitter, RequestTracker& tracker);
void add_account_routes(const QueryRouter& router);
void add_order_routes(const QueryRouter& router);
void add_market_routes(const QueryRouter& router);
void add_market_data_routes(const QueryRouter& router);
void add_proof_routes(const QueryRouter& router, ProofCache& cache);
void add_history_routes(const QueryRouter& router);
void add_status_routes(const QueryRouter& queries, const PipelineMonitor& monitor, const RequestMetrics& metrics);
void add_epoch_routes(Router& router, Environment& environment);
void add_page_routes(Router& router);
// /livez and /readyz.
void add_health_routes(Router& router, Environment& environment, const RequestSubmitter& submitter);
void add_metrics_route(Router& router, const Environment& environment, const PipelineMonitor& monitor,
                       const RequestSubmitter& submitter);

}  // namespace furrow::gateway
