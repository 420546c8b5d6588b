#include "cli/request_display.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "cli/interruption_notice.h"
#include "client/blocking_client.h"
#include "client/node_status.h"
#include "common/clock.h"
#include "common/log.h"

namespace furrow::cli {
namespace {

using boost::describe::enum_to_string;
using namespace std::chrono_literals;

// A pending result has no proof, and a decoded event can take 100 times its encoded size.
constexpr std::size_t kMaxPendingEventBytes = 256 * kKibibyte;

// The exit code must give the request's outcome, so a failed write leaves no error on the stream.
void write_status_text(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) != EOF && std::fflush(stdout) == 0) return;
  std::clearerr(stdout);
  print_diagnostic("standard output is closed or full: " + text.substr(0, text.size() - 1));
}

// Writes on a thread of its own, so that a blocked output delays no resend. A request has at most five texts.
class RequestDisplay {
 public:
  RequestDisplay(const load::Cluster& cluster, bool print_json, const RequestId& request_id)
      : chain_{cluster.get_chain()}, format_{cluster}, print_json_{print_json}, request_id_{request_id} {}
  RequestDisplay(const RequestDisplay&) = delete;
  RequestDisplay& operator=(const RequestDisplay&) = delete;
  ~RequestDisplay() { writer_.join(); }

  void queue_output(std::function<void()> write_output) const { boost::asio::post(writer_, std::move(write_output)); }

  void print_accepted() const { print_status("pending", fmt::format("request {} accepted", request_id_), {}, {}); }

  void print_pending(Height height, const std::vector<exchange::Event>& events) const {
    print_status("pending", fmt::format("executed at height {}, not final", height), height, events);
  }

  void print_committed(Height height, const std::vector<exchange::Event>& events) const {
    print_status("committed",
                 fmt::format("final at height {}, proof verified: signed by {} of {} validators", height,
                             chain_.get_quorum_size(), chain_.get_validator_count()),
                 height, events);
  }

 private:
  void print_status(std::string_view status, std::string_view detail, std::optional<Height> height,
                    const std::vector<exchange::Event>& events) const {
    const std::int64_t elapsed_ms = (read_monotonic_time() - start_time_) / 1ms;
    std::string text;
    if (print_json_) {
      text = fmt::format("{}\n", json::format_compact(json::Object{{"status", status},
                                                                   {"request_id", json::to_json(request_id_)},
                                                                   {"elapsed_ms", elapsed_ms},
                                                                   {"height", json::to_json(height)},
                                                                   {"events", json::to_json(events)}}));
    } else {
      text = fmt::format("{:>5} ms  {:<9}  {}\n", elapsed_ms, status, detail);
      for (const exchange::Event& event : events) {
        text += fmt::format("{:23}{}\n", "",
                            std::visit([&](const auto& alternative) { return describe_event(alternative); }, event));
      }
    }
    queue_output([text = std::move(text)] { write_status_text(text); });
  }

  [[nodiscard]] std::string describe_event(const exchange::OrderPlaced& event) const {
    return fmt::format("order {} placed: filled {}, resting {}", event.client_order_id,
                       format_.format_quantity(event.market, event.filled_quantity),
                       format_.format_quantity(event.market, event.resting_quantity));
  }

  [[nodiscard]] std::string describe_event(const exchange::OrderCancelled& event) const {
    return fmt::format("order {} cancelled ({}): {}", event.client_order_id, enum_to_string(event.reason, ""),
                       format_.format_order(event.market, event.side, event.cancelled_quantity, event.price));
  }

  [[nodiscard]] std::string describe_event(const exchange::TriggerOrderPlaced& event) const {
    return fmt::format("order {} placed: {}", event.order.client_order_id, format_.format_trigger_order(event.order));
  }

  [[nodiscard]] std::string describe_event(const exchange::TriggerOrderResized& event) const {
    return fmt::format(
        "order {} now covers {}", event.order.client_order_id,
        format_.format_quantity(event.order.market, event.order.quantity.value_or(exchange::Quantity{})));
  }

  [[nodiscard]] std::string describe_event(const exchange::TriggerOrderCancelled& event) const {
    return fmt::format("order {} cancelled ({}): {}", event.order.client_order_id, enum_to_string(event.reason, ""),
                       format_.format_trigger_order(event.order));
  }

  [[nodiscard]] std::string describe_event(const exchange::Fill& event) const {
    return fmt::format("fill: {}", format_.format_order(event.market, event.taker_side, event.quantity, event.price));
  }

  [[nodiscard]] std::string describe_event(const exchange::Deposited& event) const {
    return fmt::format("deposited {} to account {}", format_.format_amount(event.amount), event.account.id);
  }

  [[nodiscard]] static std::string describe_event(const exchange::DepositApproved& event) {
    return fmt::format("deposit {} is not credited yet: {} of the bridge's keys approved it", event.deposit_id,
                       event.approval_count);
  }

  [[nodiscard]] std::string describe_event(const exchange::Withdrawn& event) const {
    return fmt::format("withdrew {} from account {}", format_.format_amount(event.amount), event.account.id);
  }

  [[nodiscard]] std::string describe_event(const exchange::Transferred& event) const {
    return fmt::format("transferred {} to account {}", format_.format_amount(event.amount), event.recipient.id);
  }

  [[nodiscard]] std::string describe_event(const exchange::InsuranceFunded& event) const {
    return fmt::format("paid {} into the insurance fund", format_.format_amount(event.amount));
  }

  [[nodiscard]] static std::string describe_event(const exchange::OraclePricesAccepted& /*event*/) {
    return "prices accepted";
  }

  [[nodiscard]] static std::string describe_event(const exchange::CancelAllAccepted& event) {
    if (event.remaining_order_count == 0) return "no order is open";
    return fmt::format("the next blocks cancel the remaining {} orders", event.remaining_order_count);
  }

  [[nodiscard]] std::string describe_event(const exchange::CancelAllInMarketAccepted& event) const {
    return fmt::format("{} orders remain open in {}", event.remaining_order_count, format_.get_symbol(event.market));
  }

  [[nodiscard]] std::string describe_event(const exchange::RemainderCancelled& event) const {
    return fmt::format("order {}: {} cancelled ({})", event.client_order_id,
                       format_.format_quantity(event.market, event.cancelled_quantity),
                       enum_to_string(event.reason, ""));
  }

  [[nodiscard]] std::string describe_event(const exchange::EntryFeePaid& event) const {
    return fmt::format("account {} paid an entry fee of {}", event.account.id, format_.format_amount(event.amount));
  }

  [[nodiscard]] static std::string describe_event(const exchange::TradeKeyChanged& event) {
    return fmt::format("trade key {} {}", event.trade_key, event.is_active ? "added" : "revoked");
  }

  [[nodiscard]] static std::string describe_event(const exchange::TradeKeyLossLimitSet& event) {
    if (event.loss_limit_ppm == exchange::kNoLossLimitPpm) return "trade keys have no loss limit";
    return fmt::format("trade keys may lose {} of the equity per day", format_percentage(event.loss_limit_ppm));
  }

  [[nodiscard]] std::string describe_event(const exchange::LeverageLimitSet& event) const {
    return fmt::format(
        "leverage limit in {}: {}", format_.get_symbol(event.market),
        event.max_leverage == exchange::kNoLeverageLimit ? "none" : fmt::format("{}x", event.max_leverage));
  }

  [[nodiscard]] static std::string describe_event(const exchange::ActionRejected& event) {
    if (event.reason == exchange::RejectReason::unknown_order) return "the order is not open";
    return fmt::format("rejected: {}", enum_to_string(event.reason, ""));
  }

  template <typename Event>
  [[nodiscard]] static std::string describe_event(const Event& event) {
    return fmt::format("{} {}", Event::kName, json::format_record(event));
  }

  const Chain& chain_;
  ExchangeFormat format_;
  bool print_json_;
  RequestId request_id_;
  MonotonicTime start_time_ = read_monotonic_time();
  mutable boost::asio::thread_pool writer_{1};
};

using RefusingEndpoints = std::map<ErrorCode, client::Endpoint>;  // The latest one for each code.

// Appends the user's likely mistake to `error`, which gives the request's id and outcome.
Error explain_failure(const Chain& chain, const RefusingEndpoints& refusals, const std::optional<PublicKey>& owner,
                      Error error) {
  if (refusals.contains(ErrorCode::unknown_account)) {
    error.message +=
        fmt::format("; {}, or for a trade key run `order add-trade-key` and pass --owner",
                    owner && exchange::is_subaccount_key(*owner) ? kSubaccountHint : "deposit collateral first");
  }
  if (const auto refusal = refusals.find(ErrorCode::invalid_signature); refusal != refusals.end()) {
    const auto mismatch = client::find_chain_mismatch(chain, refusal->second);
    if (mismatch && *mismatch) error.message += "; " + **mismatch;
  }
  return error;
}

// The refusal of an unsent order is final at once. A silent endpoint delays the order by the check's timeout.
void fail_on_outage(const load::Cluster& cluster, Duration lifetime) {
  constexpr int kTimeoutDivisor = 12;
  constexpr Duration kMaxTimeout = 250ms;
  const Duration timeout = std::min(lifetime / kTimeoutDivisor, kMaxTimeout);
  if (const auto code = client::find_stall_refusal(cluster.get_chain(), cluster.endpoints, timeout)) {
    fail_command(
        ExitCode::request_rejected,
        make_error("the order was refused: {}; retry after 500 ms; it was not sent", enum_to_string(*code, "")));
  }
}

// A session of its own lets a no-op prove that a refused request never executes. A cancel is retried instead, and must
// not depend on room in the session table. The bridge and the oracles have no account, and so no session.
client::Submission sign_submission(const Chain& chain, const crypto::Signer& signer,
                                   const std::vector<exchange::Action>& actions, Duration lifetime,
                                   const std::optional<PublicKey>& owner) {
  if (std::ranges::all_of(actions, client::is_cancel_or_revocation) ||
      std::ranges::any_of(actions, exchange::is_system_action))
    return {client::sign_actions(chain, signer, actions, lifetime, owner)};
  return client::SessionSigner{chain, signer, owner}.sign_submission(actions, lifetime);
}

void fail_on_rejection(const std::vector<exchange::Event>& events) {
  for (const exchange::Event& event : events) {
    const auto* reject = std::get_if<exchange::ActionRejected>(&event);
    // A cancel succeeds if its order is not open afterwards, so that it is safe to repeat.
    if (reject == nullptr || reject->reason == exchange::RejectReason::unknown_order) continue;
    Error error = make_error("the action was rejected: {}", enum_to_string(reject->reason, ""));
    if (reject->reason == exchange::RejectReason::unknown_recipient) {
      error.message += "; no account has this key. Check --recipient, or pass --create-account";
    }
    if (reject->reason == exchange::RejectReason::has_open_orders)
      error.message += "; cancel the orders in this market first";
    if (reject->reason == exchange::RejectReason::is_trigger_order) error.message += "; add --trigger";
    if (reject->reason == exchange::RejectReason::trigger_price_reached) {
      error.message += "; it would fire at once. A long's stop-loss is below the price, and its take-profit above";
    }
    if (reject->reason == exchange::RejectReason::market_stale) {
      error.message +=
          "; the market is paused, and takes only passive resting orders. If `furrow markets` shows it as "
          "mark_lagging or disputed, retry in a second; if stale, a majority of the oracles must run "
          "`furrow order publish-prices`";
    }
    fail_command(ExitCode::request_rejected, error);
  }
}

}  // namespace

void add_request_options(CLI::App& command, RequestOptions& options) {
  command.add_flag("--json", options.print_json, "Print each status as one line of JSON");
  command.add_option("--lifetime-ms", options.lifetime_ms,
                     "The time within which the request can execute; by default 3000 for an order and otherwise 20000");
}

std::vector<exchange::Event> submit_and_display(load::Cluster& cluster, const crypto::Signer& signer,
                                                std::vector<exchange::Action> actions, const RequestOptions& options,
                                                const std::optional<PublicKey>& owner) {
  const Duration start_time = read_time_since_boot();
  const Duration lifetime =
      options.lifetime_ms ? 1ms * *options.lifetime_ms : client::get_default_lifetime(cluster.get_chain(), actions);
  const bool is_order = client::contains_order(actions);
  if (is_order && !options.retry_refused_order) fail_on_outage(cluster, lifetime);
  std::optional<RequestDisplay> display;
  std::optional<InterruptionNotice> interruption_notice;
  std::vector<exchange::Event> events;
  client::RequestSequence sequence{.request_count = 1};
  sequence.max_extra_connect_wait = std::min(sequence.max_extra_connect_wait, lifetime / 30);
  sequence.make_submission = [&](std::size_t) {
    // An order's price ages while the command connects.
    const Duration remaining_lifetime = is_order ? lifetime - (read_time_since_boot() - start_time) : lifetime;
    if (remaining_lifetime < Duration{}) {
      fail_command(ExitCode::request_rejected,
                   make_error("the order expired without executing: connecting took over {} ms; it was not sent",
                              lifetime / 1ms));
    }
    client::Submission submission = sign_submission(cluster.get_chain(), signer, actions, remaining_lifetime, owner);
    submission.send_pending_results = true;
    const EncodedRequest& request = submission.request;
    display.emplace(cluster, options.print_json, request.id);
    interruption_notice.emplace(fmt::format("furrow: request {} was interrupted: it may have executed\n", request.id));
    if (options.announces_request_id) print_diagnostic(fmt::format("sending request {}", request.id));
    return submission;
  };
  sequence.on_committed = [&](std::size_t, const client::Outcome& outcome) {
    events = client::decode_events(outcome.encoded_events);
    display->print_committed(outcome.header->height, events);
    return Result<void>{};
  };
  client::ClientHandlers handlers;
  handlers.on_accepted = [&](const client::Submission&) { display->print_accepted(); };
  handlers.on_pending_result = [&](const client::Submission&, Height height, ByteView encoded_events) {
    if (encoded_events.size() <= kMaxPendingEventBytes)
      display->print_pending(height, client::decode_events(encoded_events));
  };
  RefusingEndpoints refusals;
  handlers.on_refusal = [&](const client::Endpoint& endpoint, const RefusedFrame& frame) {
    refusals[frame.code] = endpoint;
  };
  handlers.on_abandoned = [&](const client::Submission& submission, ErrorCode code) {
    display->queue_output([id = submission.request.id, code] {
      print_diagnostic(
          fmt::format("validators answer {}; waiting for the expiry of request {}, or a proof that it cannot execute",
                      enum_to_string(code, ""), id));
    });
  };
  bool is_outcome_unknown = false;
  handlers.on_outcome = [&](const client::Submission&, const client::Outcome& outcome) {
    is_outcome_unknown =
        outcome.status == client::FinalStatus::unknown || outcome.status == client::FinalStatus::unanswered;
  };
  bool has_wrong_answer = false;
  handlers.on_wrong_answer = [&](const Error& error) {
    if (std::exchange(has_wrong_answer, true)) return;
    const auto log_warning = [error] { log_message(LogLevel::warning, "wrong answer from {}", error.message); };
    display ? display->queue_output(log_warning) : log_warning();
  };
  client::ClientOptions client_options{cluster.endpoints};
  if (options.retry_refused_order) client_options.retry_policy = client::RetryPolicy::all;
  const auto result = client::commit_requests(*cluster.verifier, client_options, sequence, handlers);
  const bool was_sent = display.has_value();
  display.reset();  // The statuses precede any error message.
  if (!result) {
    const ExitCode exit_code = has_wrong_answer ? ExitCode::verification_failure
                               : was_sent       ? ExitCode::request_rejected
                                                : ExitCode::resource_unavailable;
    const Error error = explain_failure(cluster.get_chain(), refusals, owner, result.error());
    if (!is_outcome_unknown) fail_command(exit_code, error);
    print_diagnostic(error.message);
    throw OutcomeUnknownError{exit_code};
  }
  fail_on_rejection(events);
  return events;
}

}  // namespace furrow::cli
