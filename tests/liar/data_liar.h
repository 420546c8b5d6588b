#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "liar/liar_context.h"

namespace furrow::liar {

// The behaviors that concern orders, batches, sync data and client replies, and floods.
class DataLiar {
 public:
  explicit DataLiar(LiarContext& context) : context_{context} {}

  // Sees a message between two components and may change it. Returns false if it must be dropped.
  [[nodiscard]] bool intercept_envelope(Envelope& envelope);
  void send_message(Peers peers, MempoolPeerMessage message);
  void send_message(Peers peers, SyncPeerMessage message);
  void send_message(Peers peers, GatewayPeerMessage message);

 private:
  void submit_false_orders(const Batch& batch);
  [[nodiscard]] bool falsify_client_reply(GatewayInput& input);
  void observe_commit(const BlockCommitted& committed);
  void send_flood(const BlockCommitted& committed);

  LiarContext& context_;
  std::deque<Bytes> recorded_requests_;
  MonotonicTime next_inline_copy_time_;
  MonotonicTime next_flood_time_;
  boost::circular_buffer<Height> pinned_heights_{8};
  UnixTimeMs pin_period_index_ = 0;
  MonotonicTime next_snapshot_query_time_;
  MonotonicTime last_snapshot_piece_time_;
};

}  // namespace furrow::liar
