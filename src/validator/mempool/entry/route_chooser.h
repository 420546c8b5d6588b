#pragma once

#include "mempool/network_view.h"
#include "mempool/rate_meter.h"

namespace furrow::mempool {

// Decides from the load how this validator's requests reach the others. Inline requests cost O(n) messages a round,
// but their bytes pass through the leader and lengthen every round. Broadcast batches cost O(n²) messages, and their
// bytes travel beside consensus. Validators need not agree, because a block can hold both.
class RouteChooser {
 public:
  explicit RouteChooser(const NetworkView& view);

  void count_own_bytes(std::size_t size_bytes, MonotonicTime now) { own_rate_.add_count(size_bytes, now); }
  // For every other batch, whoever made it and however it arrived.
  void count_network_bytes(std::size_t size_bytes, MonotonicTime now) { total_rate_.add_count(size_bytes, now); }
  // For each proposal; `size_bytes` is that of its inline batch.
  void count_inline_bytes(std::size_t size_bytes, MonotonicTime now);
  // A request on the inline route was not listed in time, and is now broadcast.
  void record_overdue_request(MonotonicTime now);
  // During an overload, only broadcast batches queue without being sent twice.
  void update_route(bool needs_broadcast, bool is_overloaded, Instant now);

  [[nodiscard]] bool is_inline() const { return is_inline_; }
  [[nodiscard]] bool is_load_low() const { return is_load_low_; }
  [[nodiscard]] bool is_major_sender(MonotonicTime now) const;
  // 0 if broadcast batches should go directly to every peer.
  [[nodiscard]] std::size_t choose_relay_count(MonotonicTime now) const;

 private:
  // The share that the present load takes of what the inline route can carry.
  [[nodiscard]] double get_inline_utilization(MonotonicTime now) const;
  [[nodiscard]] bool is_inline_faster(Instant now) const;
  [[nodiscard]] bool has_inline_share(MonotonicTime now) const;

  const NetworkView& view_;
  RateMeter own_rate_;
  RateMeter total_rate_;
  RateMeter proposal_rate_;
  std::optional<MonotonicTime> first_full_proposal_time_;  // Set while every later proposal was full too.
  MonotonicTime overdue_time_ = MonotonicTime::min();      // When overdue requests were last sealed.
  MonotonicTime broadcast_end_time_ = MonotonicTime::min();
  bool is_load_low_ = false;  // The inline route can carry it, whatever else causes broadcasts.
  bool is_inline_ = false;
  Metric& inline_gauge_;
};

}  // namespace furrow::mempool
