#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "common/deadline.h"
#include "messages/component.h"

namespace furrow::gateway {

// Finds out, without a clock, whether this node's state includes every event that has committed on any node. For the
// I/O thread only.
//
// A block commits only with the votes of a quorum that has executed it, although at first only the collector of the
// votes knows. A poll therefore asks each linked validator for the highest block with events that it has executed, and
// succeeds once the state has reached the heights of a quorum. Two quorums share an honest validator, so false low
// heights hide nothing. The honest validators are a quorum, so silence and false high heights delay nothing.
//
// A follower's upstream answers after a poll of its own. The follower needs f + 1 upstreams, or all that take part.
class HeightPoller {
 public:
  static constexpr Duration kMinPollInterval = std::chrono::milliseconds{100};
  static constexpr Duration kRefreshInterval = std::chrono::seconds{1};
  static constexpr Duration kMinPollTimeout = std::chrono::seconds{3};

  enum class Rule : std::uint8_t {
    // As above.
    quorum,
    // For a halted chain: the validators that know of a later commit, or do not answer, are fewer than a quorum.
    stalled,
    // As `quorum`, but a follower needs f + 1 upstreams however few take part, so that one of them is honest.
    honest_upstream
  };
  using Callback = std::function<void(bool is_confirmed)>;

  // The arguments must outlive this object.
  HeightPoller(const ComponentContext& context, const std::set<PeerIndex>& linked_validators);

  // A later advance() calls `finish` with the result of a poll that starts after this call.
  void confirm_state(Rule rule, Callback finish);
  // Has advance() start a poll unless one has started within kRefreshInterval, and returns whether it will.
  [[nodiscard]] bool request_refresh(MonotonicTime now);
  // The time since the start of the latest poll that succeeded, or Duration::max().
  [[nodiscard]] Duration get_confirmation_age(Rule rule, Instant now) const;
  // Whether a validator's polls have failed by Rule::quorum for the timeout of one. They repeat until one succeeds.
  [[nodiscard]] bool is_confirmation_overdue(MonotonicTime now) const;

  void handle_response(PeerIndex peer, const HeightResponse& response);
  void handle_link_change(LinkChanged change);
  // `own_heights` is what this node would answer now.
  void advance(Height state_height, const HeightResponse& own_heights, Instant now, NextDeadline& deadline);

 private:
  static constexpr std::size_t kRuleCount = 3;
  using Callbacks = std::array<std::vector<Callback>, kRuleCount>;

  struct Poll {
    std::uint64_t id = 0;
    Instant start_time;
    std::map<PeerIndex, std::optional<HeightResponse>> responses;
    Callbacks callbacks;
  };

  void start_poll(const HeightResponse& own_heights, Instant now);
  void record_response(Poll& poll, PeerIndex peer, const HeightResponse& response);
  // Returns nothing while further responses or commits can make the poll succeed.
  [[nodiscard]] std::optional<bool> evaluate_poll(const Poll& poll, Rule rule) const;
  void finish_polls(Rule rule, MonotonicTime now);

  const ComponentContext& context_;
  const std::set<PeerIndex>& linked_validators_;
  Duration timeout_;
  Metric& poll_count_;
  std::deque<Poll> polls_;  // At most timeout_ / kMinPollInterval + 1.
  Callbacks next_callbacks_;
  std::uint64_t next_poll_id_ = 0;
  bool is_poll_requested_ = false;
  bool needs_evaluation_ = false;
  Height state_height_;
  MonotonicTime last_start_time_ = MonotonicTime::min();
  std::array<std::optional<Instant>, kRuleCount> confirmed_start_times_;
  std::optional<MonotonicTime> unconfirmed_start_time_;  // Of the first poll since the last success by Rule::quorum.
};

}  // namespace furrow::gateway
