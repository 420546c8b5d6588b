#include "cli/request_display.h"

#include "cli/command.h"
#include "cli/exchange_format.h"
#include "client/blocking_client.h"
#include "client/state_query.h"
#include "common/clock.h"
#include "common/log.h"

namespace furrow::cli {
namespace {

using boost::describe::enum_to_string;
using namespace std::chrono_literals;

constexpr Duration kRequestLifetime = 10s;

class RequestDisplay {
 public:
  RequestDisplay(const Chain& chain, bool print_json, const RequestId& request_id)
      : chain_{chain}, format_{chain.get_genesis().exchange}, print_json_{print_json}, request_id_{request_id} {}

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
    if (print_json_) {
      fmt::print("{}\n", json::format_compact(json::Object{{"status", status},
                                                           {"request_id", json::to_json(request_id_)},
                                                           {"elapsed_ms", elapsed_ms},
                                                           {"height", json::to_json(height)},
                                                           {"events", json::to_json(events)}}));
    } else {
      fmt::print("{:>5} ms  {:<9}  {}\n", elapsed_ms, status, detail);
      for (const exchange::Event& event : events) {
        fmt::print("{:23}{}\n", "",
                   std::visit([&](const auto& alternative) { return describe_event(alternative); }, event));
      }
    }
    std::fflush(stdout);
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

  [[nodiscard]] std::string describe_event(const exchange::Fill& event) const {
    return fmt::format("fill: {}", format_.format_order(event.market, event.taker_side, event.quantity, event.price));
  }

  [[nodiscard]] std::string describe_event(const exchange::Deposited& event) const {
    return fmt::format("deposited {} to account {}", format_.format_amount(event.amount), event.account.id);
  }

  [[nodiscard]] static std::string describe_event(const exchange::CancelRecorded& event) {
    return fmt::format("order {} is not open", event.client_order_id);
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

  [[nodiscard]] static std::string describe_event(const exchange::ActionRejected& event) {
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
};

// Appends the user's likely mistake to an error that names a refusal.
Error explain_failure(const load::Cluster& cluster, Error error) {
  const auto mentions_code = [&](ErrorCode code) {
    return error.message.find(enum_to_string(code, "")) != std::string::npos;
  };
  if (mentions_code(ErrorCode::unknown_account)) {
    error.message += "; deposit collateral first, or for a trade key run `order add-trade-key` and pass --owner";
  } else if (mentions_code(ErrorCode::invalid_signature)) {
    for (const client::Endpoint& endpoint : cluster.endpoints) {
      const auto mismatch = client::find_chain_mismatch(cluster.get_chain(), endpoint);
      if (mismatch && *mismatch) return make_error("the request was refused: {}", **mismatch);
    }
  }
  return error;
}

}  // namespace

std::vector<exchange::Event> submit_and_display(load::Cluster& cluster, const crypto::Signer& signer,
                                                std::vector<exchange::Action> actions, bool print_json,
                                                const std::optional<PublicKey>& owner) {
  std::optional<RequestDisplay> display;
  std::vector<exchange::Event> events;
  client::RequestSequence sequence{.request_count = 1};
  sequence.make_submission = [&](std::size_t) {
    // Half of the chain's limit leaves room for the difference between the clocks.
    const Duration max_lifetime = 1ms * cluster.get_chain().get_genesis().max_request_lifetime_ms / 2;
    EncodedRequest request =
        client::sign_actions(cluster.get_chain(), signer, actions, std::min(kRequestLifetime, max_lifetime), owner);
    display.emplace(cluster.get_chain(), print_json, request.id);
    return client::Submission{.request = std::move(request), .send_pending_results = true};
  };
  sequence.on_committed = [&](std::size_t, const ExecutionHeader& header, ByteView encoded_events) {
    events = client::decode_events(encoded_events);
    display->print_committed(header.height, events);
    return Result<void>{};
  };
  client::ClientHandlers handlers;
  handlers.on_accepted = [&](const client::Submission&) { display->print_accepted(); };
  handlers.on_pending_result = [&](const client::Submission&, Height height, ByteView encoded_events) {
    display->print_pending(height, client::decode_events(encoded_events));
  };
  bool has_wrong_answer = false;
  handlers.on_wrong_answer = [&](const Error& error) {
    if (!has_wrong_answer) log_message(LogLevel::warning, "wrong answer from {}", error.message);
    has_wrong_answer = true;
  };
  if (const auto result = client::commit_requests(*cluster.verifier, {cluster.endpoints}, sequence, handlers);
      !result) {
    fail_command(has_wrong_answer ? ExitCode::verification_failure
                 : display        ? ExitCode::request_rejected
                                  : ExitCode::resource_unavailable,
                 explain_failure(cluster, result.error()));
  }
  for (const exchange::Event& event : events) {
    if (const auto* reject = std::get_if<exchange::ActionRejected>(&event)) {
      fail_command(ExitCode::request_rejected,
                   make_error("the action was rejected: {}", enum_to_string(reject->reason, "")));
    }
  }
  return events;
}

}  // namespace furrow::cli
