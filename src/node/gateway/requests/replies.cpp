#include "gateway/requests/replies.h"

namespace furrow::gateway {

void ClientReplies::add_refusal(const RequestId& request_id, RefusedFrame refusal) {
  auto same = std::ranges::find_if(refused, [&](const RefusedFrame& other) {
    return other.code == refusal.code && other.message == refusal.message;
  });
  const std::uint32_t retry_after_ms = refusal.retry_after_ms;
  if (same == refused.end()) same = refused.insert(same, std::move(refusal));
  same->retry_after_ms = std::max(same->retry_after_ms, retry_after_ms);
  same->request_ids.push_back(request_id);
}

void send_replies(Replies replies, LookupScheduler& lookups, RequestMetrics& metrics) {
  for (auto& [client, reply] : replies) {
    lookups.start_lookups(client, std::move(reply.lookups));
    if (!reply.accepted.request_ids.empty()) client->send_frame(std::move(reply.accepted));
    if (!reply.expired.request_ids.empty()) client->send_frame(std::move(reply.expired));
    if (!reply.unknown.request_ids.empty()) client->send_frame(std::move(reply.unknown));
    if (!reply.skipped.request_ids.empty()) client->send_frame(std::move(reply.skipped));
    for (RefusedFrame& refusal : reply.refused) {
      metrics.count_refusal(refusal.code, refusal.request_ids.size());
      client->send_frame(std::move(refusal));
    }
  }
}

}  // namespace furrow::gateway
