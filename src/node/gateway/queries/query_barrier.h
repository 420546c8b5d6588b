#pragma once

#include <list>

#include "gateway/environment.h"

namespace furrow::gateway {

// Which events that have committed on other nodes a state must include.
enum class Freshness : std::uint8_t {
  any,
  recent,  // Those from before the last Environment::get_max_lag().
  latest   // Those from before the query.
};

struct StateRequirement {
  Height min_height;
  Freshness freshness{};
  // The client checks itself whether the chain has halted. If it seems so here, HeightPoller::Rule::stalled suffices.
  bool allow_stalled = false;
};

// Holds each query until the state meets its requirement and includes every result that this node has reported from a
// peer's proof. For the I/O thread only.
class QueryBarrier {
 public:
  // Of the wait for a height.
  static constexpr Duration kTimeout = std::chrono::seconds{1};
  // `refusal` is why the state does not meet the requirement.
  using Continuation = std::function<void(std::optional<ErrorCode> refusal)>;

  explicit QueryBarrier(Environment& environment) : environment_{environment} {}

  void record_reported_height(Height height) { reported_height_ = std::max(reported_height_, height); }
  // Calls `resume`, possibly before it returns. A query that waits counts as Resource::queued_jobs.
  void wait_for_state(const SharePointer& share, StateRequirement requirement, Continuation resume);
  void advance(NextDeadline& deadline);

 private:
  struct Query {
    Height min_height;
    MonotonicTime deadline;
    Reservation reservation;
    Continuation resume;
  };

  // Whether this is a follower that only its clock shows to be behind, and whose upstreams can refute that.
  [[nodiscard]] bool may_have_fast_clock() const;
  [[nodiscard]] HeightPoller::Rule select_rule(const StateRequirement& requirement) const;
  [[nodiscard]] bool needs_poll(Freshness freshness, HeightPoller::Rule rule);
  void wait_for_height(const SharePointer& share, Height min_height, Continuation resume);

  Environment& environment_;
  Height reported_height_;
  Height examined_height_;  // Each of queries_ needs a later state.
  std::list<Query> queries_;
};

}  // namespace furrow::gateway
