#pragma once

#include "gateway/requests/lookup_scheduler.h"
#include "gateway/requests/request_metrics.h"

namespace furrow::gateway {

// Statuses that are decided together are sent as one frame per client and status.
struct ClientReplies {
  AcceptedFrame accepted;
  ExpiredFrame expired;
  UnknownFrame unknown;
  SkippedFrame skipped;
  std::vector<RefusedFrame> refused;
  std::vector<DecidedRequest> lookups;

  void add_refusal(const RequestId& request_id, RefusedFrame refusal);
};
using Replies = std::map<SharedClient, ClientReplies>;

void send_replies(Replies replies, LookupScheduler& lookups, RequestMetrics& metrics);

}  // namespace furrow::gateway
