#include "replay/replayer.h"

#include <set>

#include "client/blocking_client.h"
#include "common/log.h"
#include "load/price_feed.h"

namespace furrow::replay {
namespace {

using boost::describe::enum_to_string;
using RowSpan = std::span<const ActionRow>;

constexpr std::chrono::seconds kRequestLifetime{30};
constexpr std::size_t kProgressStep = 20'000;
// A request has the work for this many orders with `max_matches_per_order` fills.
constexpr std::size_t kMaxTakersPerRequest = 16;
// Ends each request and is rejected. A withdrawal belongs to the last phase of a block, so no cancel or post-only order
// overtakes an earlier row of another account.
constexpr exchange::Withdraw kPhaseMarker{0};

// Returns the median order price of each market of the genesis that the rows use.
std::vector<exchange::OraclePrice> compute_median_prices(RowSpan rows, exchange::MarketId end_market) {
  std::map<exchange::MarketId, std::vector<exchange::Price>> prices_by_market;
  for (const ActionRow& row : rows) {
    const auto* order = std::get_if<exchange::PlaceOrder>(&row.action);
    // The price of an immediate order can be an arbitrary bound.
    if (order != nullptr && order->market < end_market &&
        (order->time_in_force == exchange::TimeInForce::good_till_cancel ||
         order->time_in_force == exchange::TimeInForce::post_only)) {
      prices_by_market[order->market].push_back(std::clamp(order->price, {1}, exchange::kMaxPrice));
    }
  }
  std::vector<exchange::OraclePrice> medians;
  for (auto& [market, prices] : prices_by_market) {
    const auto median = prices.begin() + (std::ssize(prices) / 2);
    std::ranges::nth_element(prices, median);
    medians.push_back({market, *median});
  }
  return medians;
}

bool can_take(const exchange::Action& action) {
  const auto* order = std::get_if<exchange::PlaceOrder>(&action);
  return order != nullptr ? order->time_in_force != exchange::TimeInForce::post_only
                          : std::holds_alternative<exchange::ReplaceOrder>(action);
}

bool is_fill_or_kill(const ActionRow& row) {
  const auto* order = std::get_if<exchange::PlaceOrder>(&row.action);
  return order != nullptr && order->time_in_force == exchange::TimeInForce::fill_or_kill;
}

// Returns the line number of each cancel_all that follows over `max_order_count` orders of its account.
std::set<std::size_t> list_large_cancel_lines(RowSpan rows, std::size_t max_order_count) {
  std::set<std::size_t> line_numbers;
  std::map<std::string, std::size_t> order_counts;
  for (const ActionRow& row : rows) {
    std::size_t& order_count = order_counts[row.account];
    if (std::holds_alternative<exchange::PlaceOrder>(row.action)) ++order_count;
    if (std::holds_alternative<exchange::CancelAll>(row.action) && std::exchange(order_count, 0) > max_order_count)
      line_numbers.insert(row.line_number);
  }
  return line_numbers;
}

// Consecutive rows of one account share a request, which each of `last_lines` ends.
std::vector<RowSpan> group_rows(RowSpan rows, const std::set<std::size_t>& last_lines) {
  std::vector<RowSpan> groups;
  while (!rows.empty()) {
    const RowSpan candidates = rows.first(std::min(rows.size(), exchange::kMaxActionsPerRequest - 1));
    auto end = candidates.begin();
    for (std::size_t taker_count = 0; end != candidates.end() && end->account == rows[0].account; ++end) {
      if (end != candidates.begin() && last_lines.contains(std::prev(end)->line_number)) break;
      if (can_take(end->action) && ++taker_count > kMaxTakersPerRequest) break;
    }
    groups.emplace_back(candidates.begin(), end);
    rows = rows.subspan(groups.back().size());
  }
  return groups;
}

bool is_unfinished_cancel(const exchange::Event& event) {
  const auto* cancel = std::get_if<exchange::CancelAllAccepted>(&event);
  return cancel != nullptr && cancel->remaining_order_count != 0;
}

// Repeats a cancel_all until the account of `signer` has no order.
Result<void> finish_cancel_all(load::Cluster& cluster, const client::ClientOptions& options,
                               const crypto::Signer& signer) {
  bool has_orders = true;
  client::RequestSequence sequence{1};
  sequence.make_submission = [&](std::size_t /*index*/) {
    return client::Submission{
        client::sign_actions(cluster.get_chain(), signer, {exchange::CancelAll{}}, kRequestLifetime)};
  };
  sequence.on_committed = [&](std::size_t /*index*/, const client::Outcome& outcome) {
    has_orders = std::ranges::any_of(client::decode_events(outcome.encoded_events), is_unfinished_cancel);
    return Result<void>{};
  };
  while (has_orders) FURROW_RETURN_IF_ERROR(client::commit_requests(*cluster.verifier, options, sequence));
  return {};
}

// Until the orders of a cancel_all are removed, they use up the steps of takers.
bool can_result_from_unfinished_cancel(const exchange::Event& event) {
  if (const auto* reject = std::get_if<exchange::ActionRejected>(&event)) {
    return reject->reason == exchange::RejectReason::post_only_would_cross ||
           reject->reason == exchange::RejectReason::fill_or_kill_unfilled;
  }
  const auto* remainder = std::get_if<exchange::RemainderCancelled>(&event);
  return remainder != nullptr && remainder->reason == exchange::CancelReason::match_limit;
}

Result<void> record_events(RowSpan rows, Height height, ByteView encoded_events, std::size_t max_matches_per_order,
                           ReplayResult& result, std::ostream& output) {
  std::size_t action_index = 0;
  std::size_t step_count = 0;  // Of that action.
  for (const exchange::Event& event : client::decode_events(encoded_events)) {
    if (action_index == rows.size()) break;
    if (result.unfinished_cancel_line == 0 && is_unfinished_cancel(event))
      result.unfinished_cancel_line = rows[action_index].line_number;
    if (result.unfinished_cancel_line != 0 && can_result_from_unfinished_cancel(event)) {
      return make_error(
          "line {} failed after the cancel_all in line {} exceeded a block's work limit; replay on a fresh cluster "
          "with a smaller --window",
          rows[action_index].line_number, result.unfinished_cancel_line);
    }
    if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
      ++result.fill_count;
      output << fmt::format("{},{},{},{},{},{},{},{},{}\n", rows[action_index].line_number, height, fill->trade_id,
                            fill->market, enum_to_string(fill->taker_side, ""), fill->price, fill->quantity,
                            fill->maker.client_order_id, fill->taker.client_order_id);
    } else if (const auto* reject = std::get_if<exchange::ActionRejected>(&event)) {
      ++result.reject_counts[enum_to_string(reject->reason, "")];
    } else if (const auto* remainder = std::get_if<exchange::RemainderCancelled>(&event)) {
      if (remainder->reason == exchange::CancelReason::match_limit && step_count < max_matches_per_order) {
        return make_error(
            "the work limit of height {} truncated line {}; replay on a fresh cluster with a smaller --window", height,
            rows[action_index].line_number);
      }
      if (remainder->reason != exchange::CancelReason::expired)
        ++result.reject_counts[enum_to_string(remainder->reason, "")];
    }
    ++step_count;
    if (exchange::get_action_index(event)) {
      ++action_index;
      step_count = 0;
    }
  }
  return {};
}

// Records the results in the order of the file. They can arrive in any order, also within one block.
class ResultRecorder {
 public:
  ResultRecorder(const std::vector<RowSpan>& groups, std::size_t max_matches_per_order, std::ostream& fills_output)
      : groups_{groups}, max_matches_per_order_{max_matches_per_order}, fills_output_{fills_output} {}

  [[nodiscard]] const ReplayResult& get_result() const { return result_; }

  Result<void> add_result(std::size_t index, const client::Outcome& outcome) {
    waiting_results_[index] = {{outcome.header->height, outcome.receipt_position},
                               {outcome.encoded_events.begin(), outcome.encoded_events.end()}};
    while (const auto entry = waiting_results_.extract(recorded_count_)) {
      const auto& [position, events] = entry.mapped();
      if (position < last_position_) {
        return make_error("line {} committed before line {}; replay on a fresh cluster with a smaller --window",
                          groups_[recorded_count_][0].line_number, groups_[recorded_count_ - 1][0].line_number);
      }
      last_position_ = position;
      FURROW_RETURN_IF_ERROR(record_events(groups_[recorded_count_], position.first, events, max_matches_per_order_,
                                           result_, fills_output_));
      if (++recorded_count_ % kProgressStep == 0)
        log_message(LogLevel::info, "committed {} of {} requests", recorded_count_, groups_.size());
    }
    return {};
  }

  void note_finished_cancel(std::size_t line_number) {
    if (result_.unfinished_cancel_line == line_number) result_.unfinished_cancel_line = 0;
  }

 private:
  using ChainPosition = std::pair<Height, decltype(client::Outcome::receipt_position)>;

  const std::vector<RowSpan>& groups_;
  std::size_t max_matches_per_order_;
  std::ostream& fills_output_;
  ReplayResult result_;
  std::map<std::size_t, std::pair<ChainPosition, Bytes>> waiting_results_;  // By index in groups_.
  ChainPosition last_position_;
  std::size_t recorded_count_ = 0;
};

}  // namespace

Result<ReplayResult> replay_actions(load::Cluster& cluster, const std::vector<ActionRow>& rows,
                                    const ReplayOptions& options, std::ostream& fills_output) {
  std::map<std::string, crypto::Ed25519Signer> signers;
  std::vector<exchange::Deposit> deposits;
  for (const ActionRow& row : rows) {
    if (signers.contains(row.account)) continue;
    const crypto::Signer& signer = signers.emplace(row.account, crypto::generate_private_key()).first->second;
    deposits.push_back({signer.get_public_key(), options.deposit_amount});
  }
  // The gateway refuses an account that it has not seen committed, so the deposits go through the same one.
  cluster.endpoints.resize(1);
  FURROW_RETURN_IF_ERROR(load::commit_deposits(cluster, deposits, {}));
  load::PriceFeed feed{
      cluster, compute_median_prices(rows, cluster.get_chain().get_genesis().exchange.get_end_market()), {}};
  FURROW_RETURN_IF_ERROR(feed.start_publishing());

  const std::size_t max_matches_per_order = cluster.get_chain().get_genesis().exchange.limits.max_matches_per_order;
  const std::set<std::size_t> cancel_lines = list_large_cancel_lines(rows, max_matches_per_order);
  const std::vector<RowSpan> groups = group_rows(rows, cancel_lines);
  std::size_t begin_index = 0;  // Of the segment that is being sent.
  client::RequestSequence sequence{.window_size = options.window_size, .stops_at_refusal = options.window_size > 1};
  // No event shows whether a fill_or_kill order lacked liquidity or work, so no earlier row may share its block.
  sequence.needs_empty_window = [&](std::size_t index) {
    return std::ranges::any_of(groups[begin_index + index], is_fill_or_kill);
  };
  sequence.make_submission = [&](std::size_t index) {
    std::vector<exchange::Action> actions;
    for (const ActionRow& row : groups[begin_index + index]) actions.push_back(row.action);
    actions.emplace_back(kPhaseMarker);
    const crypto::Signer& signer = signers.at(groups[begin_index + index][0].account);
    return client::Submission{client::sign_actions(cluster.get_chain(), signer, std::move(actions), kRequestLifetime)};
  };
  ResultRecorder recorder{groups, max_matches_per_order, fills_output};
  sequence.on_committed = [&](std::size_t index, const client::Outcome& outcome) {
    return recorder.add_result(begin_index + index, outcome);
  };
  fills_output << "line,height,trade_id,market,taker_side,price_ticks,quantity_lots,maker_order_id,taker_order_id\n";
  const client::ClientOptions client_options{
      .endpoints = cluster.endpoints,
      .retry_policy = options.window_size == 1 ? client::RetryPolicy::all : client::RetryPolicy::none};
  for (std::size_t end_index = 1; end_index <= groups.size(); ++end_index) {
    const ActionRow& last_row = groups[end_index - 1].back();
    if (end_index < groups.size() && !cancel_lines.contains(last_row.line_number)) continue;
    sequence.request_count = end_index - begin_index;
    FURROW_RETURN_IF_ERROR(client::commit_requests(*cluster.verifier, client_options, sequence));
    begin_index = end_index;
    if (end_index == groups.size()) break;
    FURROW_RETURN_IF_ERROR(finish_cancel_all(cluster, client_options, signers.at(last_row.account)));
    recorder.note_finished_cancel(last_row.line_number);
  }
  if (!fills_output.flush()) return make_error("cannot write the fills");
  return recorder.get_result();
}

}  // namespace furrow::replay
