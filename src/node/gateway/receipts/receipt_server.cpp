#include "gateway/receipts/receipt_server.h"

namespace furrow::gateway {
namespace {

// Shares of the uplink. The first is for the own budgets of f peers together.
constexpr double kOwnUplinkShare = 0.25;
constexpr double kCommonUplinkShare = 0.125;
constexpr double kBurstSeconds = 0.5;
// What looking at one requested id costs a peer's budget.
constexpr std::size_t kRequestIdCostBytes = 128;
// The estimate of a response omits its lengths and indexes.
constexpr std::size_t kMaxResponseBytes = kMaxBulkMessageBytes - 16 * kKibibyte;
static_assert(CommittedFrameBuilder::kMaxPageCount <= ReceiptResponse::kMaxPageCount);

TokenBucket make_byte_budget(const ComponentContext& context, double uplink_share) {
  const double bytes_per_s = uplink_share * static_cast<double>(context.uplink_bytes_per_s);
  return {bytes_per_s, kBurstSeconds * bytes_per_s};
}

}  // namespace

class ReceiptServer::PeerClient final : public Client {
 public:
  PeerClient(ReceiptServer& server, PeerIndex index)
      : Client{server.get_peer(index).share}, server_{server}, index_{index} {}

  [[nodiscard]] bool is_open() const override { return server_.get_peer(index_).client.get() == this; }
  [[nodiscard]] bool is_peer() const override { return true; }
  [[nodiscard]] FrameFormat get_format() const override { return FrameFormat::binary; }

  // The other statuses have no proof.
  void send_shared_frame(OutgoingFrame& frame) override {
    const auto* const committed = std::get_if<CommittedFrame>(&frame.get_frame());
    if (committed != nullptr && is_open()) server_.send_receipts(index_, *committed);
  }

  // This ends a lookup after its first ReadBudget.
  [[nodiscard]] bool is_drained() const override { return false; }
  void wait_until_drained(std::function<void()> /*resume*/) override {}

 private:
  ReceiptServer& server_;
  PeerIndex index_;
};

ReceiptServer::ReceiptServer(const Environment& environment, RequestTracker& tracker, LookupScheduler& lookups)
    : environment_{environment},
      tracker_{tracker},
      lookups_{lookups},
      common_bytes_{make_byte_budget(environment.context, kCommonUplinkShare)},
      served_count_{environment.context.metrics.get_counter("gateway_served_receipts_total",
                                                            "Receipts that were sent to peers.")} {}

ReceiptServer::Peer& ReceiptServer::get_peer(PeerIndex index) {
  if (const auto known = peers_.find(index); known != peers_.end()) return known->second;
  // All peers together have the share of one network address.
  SharePointer share = environment_.listener_share->add_connection("peers");
  share->set_forwarded_address(std::to_string(index));
  const ComponentContext& context = environment_.context;
  const std::size_t faulty_count = context.chain.get_validator_count() - context.chain.get_quorum_size();
  const double uplink_share = kOwnUplinkShare / static_cast<double>(std::max<std::size_t>(faulty_count, 1));
  return peers_.emplace(index, Peer{std::move(share), make_byte_budget(context, uplink_share)}).first->second;
}

bool ReceiptServer::try_charge_bytes(Peer& peer, std::size_t size_bytes, MonotonicTime now) {
  TokenBucket& budget = peer.own_bytes.is_in_debt(now) ? common_bytes_ : peer.own_bytes;
  if (budget.is_in_debt(now)) return false;
  budget.charge_tokens(size_bytes, now);
  return true;
}

void ReceiptServer::handle_request(PeerIndex peer, const ReceiptRequest& request, Instant now) {
  Peer& requester = get_peer(peer);
  const std::size_t id_count = request.request_ids.size();
  // A follower always fetches receipts, but its own followers have no better source unless it is syncing.
  const bool is_behind =
      environment_.is_follower() ? environment_.sync.is_syncing : environment_.needs_receipts_from_peers(now.monotonic);
  if (is_behind || requester.share->get_usage(Resource::tracked_requests) + id_count > kMaxWatchedCountPerPeer ||
      !try_charge_bytes(requester, id_count * kRequestIdCostBytes, now.monotonic)) {
    return environment_.context.outbox.send_to_peer(peer, ReceiptRefusal{});
  }
  if (!requester.client) requester.client = std::make_shared<PeerClient>(*this, peer);
  ClientReplies replies;
  for (const RequestId& request_id : request.request_ids)
    tracker_.watch_request(requester.client, request_id, now.unix_ms, replies);
  std::erase_if(replies.lookups, [](const DecidedRequest& decided) { return !decided.height; });
  if (replies.lookups.empty() || !requester.lookups.take_tokens(1, now.monotonic)) return;
  lookups_.start_lookups(requester.client, std::move(replies.lookups));
}

void ReceiptServer::handle_link_change(LinkChanged change) {
  if (const auto known = peers_.find(change.peer); known != peers_.end()) known->second.client.reset();
}

void ReceiptServer::send_receipts(PeerIndex peer, const CommittedFrame& frame) {
  const std::vector<ExecutionHeader>& headers = frame.finality.headers;
  if (headers.size() > ReceiptResponse::kMaxHeaderCount) return;
  const ReceiptResponse empty_response{{headers.begin(), headers.end()}, frame.finality.certificate};
  for (auto page = frame.pages.begin(); page != frame.pages.end();) {
    ReceiptResponse response = empty_response;
    std::size_t size_bytes = response.estimate_size_bytes();
    for (; page != frame.pages.end(); ++page) {
      const std::size_t page_bytes = page->page.size() + std::span{page->path}.size_bytes();
      // Only earlier rules versions produced such a page. The peer gets it by sync.
      if (empty_response.estimate_size_bytes() + page_bytes > kMaxResponseBytes) continue;
      if (size_bytes + page_bytes > kMaxResponseBytes) break;
      size_bytes += page_bytes;
      response.pages.push_back(*page);
    }
    if (response.pages.empty()) return;
    Outbox& outbox = environment_.context.outbox;
    if (!try_charge_bytes(get_peer(peer), size_bytes, environment_.last_message_time)) {
      return outbox.send_to_peer(peer, ReceiptRefusal{});
    }
    outbox.send_to_peer(peer, std::move(response));
  }
  served_count_.add(std::ssize(frame.request_ids));
}

}  // namespace furrow::gateway
