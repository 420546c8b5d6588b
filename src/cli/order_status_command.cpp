#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "cli/query_options.h"
#include "common/log.h"

namespace furrow::cli {
namespace {

using boost::describe::enum_to_string;

struct OrderStatusArguments {
  QueryOptions query;
  AccountOptions account;
  std::optional<std::uint64_t> client_order_id;
  std::optional<std::uint64_t> order_id;
};

BOOST_DEFINE_ENUM_CLASS(OrderState, open, filled, cancelled, replaced)

// The members of the response that are displayed.
struct OrderSummary {
  OrderState status{};
  exchange::OrderId order_id;
  exchange::ClientOrderId client_order_id;
  exchange::MarketId market;
  exchange::Side side{};
  exchange::Price price;
  std::optional<exchange::Quantity> filled_quantity;
  exchange::Quantity resting_quantity;
  std::optional<exchange::Quantity> cancelled_quantity;
  std::optional<exchange::CancelReason> cancel_reason;
  std::optional<exchange::Price> average_fill_price;
  FURROW_RECORD(OrderSummary, status, order_id, client_order_id, market, side, price, filled_quantity, resting_quantity,
                cancelled_quantity, cancel_reason, average_fill_price)
};

struct FillTotals {
  std::optional<exchange::Amount> filled_notional;
  std::optional<exchange::Price> average_fill_price;
  FURROW_RECORD(FillTotals, filled_notional, average_fill_price)
};

struct OrderReport {
  json::Object document;
  std::string source;
  bool is_verified = false;
  std::optional<exchange::TriggerOrderInfo> waiting_trigger;
};

// The state does not hold an order's fill prices, so they are the endpoint's word.
FillTotals fetch_fill_totals(const client::VerifiedAnswer& answer, const exchange::OrderInfo& order) {
  if (order.filled_quantity == exchange::Quantity{}) return {0};
  const auto document = client::fetch_json(
      answer.endpoint,
      fmt::format("/v1/orders/{}?min_height={}&allow_stalled=true", order.order_id, answer.header.height));
  const auto quantity = client::read_field<exchange::Quantity>(document, "/filled_quantity");
  const auto totals = client::read_record<FillTotals>(document);
  return totals && quantity && *quantity == order.filled_quantity ? *totals : FillTotals{};
}

OrderReport report_open_order(const client::VerifiedAnswer& answer) {
  const exchange::OrderInfo& order = std::get<exchange::OrderAnswer>(answer.answer).order;
  json::Object document = make_verified_document(answer, json::to_json(order));
  document["status"] = json::to_json(OrderState::open);
  json::Array unverified_members;
  for (const json::Value totals = json::to_json(fetch_fill_totals(answer, order));
       const auto& member : totals.get_object()) {
    document.insert(member);
    unverified_members.emplace_back(member.key());
  }
  document["unverified_members"] = unverified_members;
  return {document, describe_source(answer), answer.is_recent};
}

OrderReport fetch_closed_order(const load::Cluster& cluster, const std::string& path) {
  auto answer = client::query_history(cluster.get_chain(), cluster.endpoints, path);
  if (!answer) fail_query(answer.error());
  if (!*answer) fail_command(ExitCode::failure, make_error("no order has had this id"));
  auto& [endpoint, document, is_confirmed] = **answer;
  document["is_verified"] = false;
  document["is_confirmed"] = is_confirmed;
  const std::uint32_t required_count = cluster.get_chain().get_max_faulty_count() + 1;
  if (!is_confirmed)
    log_message(LogLevel::warning, "the answer has no proof, and fewer than {} endpoints confirm it", required_count);
  const Height height = *json::from_json<Height>(document["height"]);
  return {document, is_confirmed
                        ? fmt::format("at height {}, confirmed by {} endpoints", height, required_count)
                        : fmt::format("at height {}, unverified, according to {}", height, endpoint.get_url())};
}

std::optional<OrderReport> find_waiting_trigger(const load::Cluster& cluster, const QueryOptions& options,
                                                const exchange::ClientOrderQuery& query) {
  const client::VerifiedAnswer answer = query_or_fail(cluster, options, exchange::AccountQuery{query.key}).value();
  const std::optional<exchange::AccountInfo>& account = std::get<exchange::AccountAnswer>(answer.answer).account;
  if (!account) return std::nullopt;
  const auto order =
      std::ranges::find(account->trigger_orders, query.client_order_id, &exchange::TriggerOrderInfo::client_order_id);
  if (order == account->trigger_orders.end()) return std::nullopt;
  json::Object document = make_verified_document(answer, json::to_json(*order));
  document["status"] = "waiting";
  return OrderReport{document, describe_source(answer), answer.is_recent, *order};
}

OrderReport fetch_order(const load::Cluster& cluster, const OrderStatusArguments& arguments) {
  if (const auto id = arguments.order_id) {
    const auto answer = query_or_fail(cluster, arguments.query, exchange::OrderQuery{{*id}});
    return answer ? report_open_order(*answer) : fetch_closed_order(cluster, fmt::format("/v1/orders/{}", *id));
  }
  const exchange::ClientOrderQuery query{read_account_key(arguments.account), {*arguments.client_order_id}};
  if (const auto answer = query_or_fail(cluster, arguments.query, query)) return report_open_order(*answer);
  if (std::optional<OrderReport> report = find_waiting_trigger(cluster, arguments.query, query)) return *report;
  return fetch_closed_order(cluster, fmt::format("/v1/accounts/{}/orders/{}", query.key, query.client_order_id));
}

void show_order_status(const OrderStatusArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.query.cluster);
  const OrderReport report = fetch_order(cluster, arguments);
  if (arguments.query.print_json) return fmt::print("{}\n", json::format_compact(report.document));
  const ExchangeFormat format{cluster};
  if (const auto& trigger = report.waiting_trigger) {
    return fmt::print("order {} is a waiting trigger order {}\n  {}\n", trigger->client_order_id, report.source,
                      format.format_trigger_order(*trigger));
  }
  const auto order = unwrap_or_fail(client::read_record<OrderSummary>(json::Value(report.document)), ExitCode::failure);
  fmt::print("order {} (order_id {}) is {}{} {}\n", order.client_order_id, order.order_id,
             enum_to_string(order.status, ""),
             order.cancel_reason ? fmt::format(" ({})", enum_to_string(*order.cancel_reason, "")) : "", report.source);
  fmt::print("  {} {} at {}: filled {}{}, resting {}{}\n", enum_to_string(order.side, ""),
             format.get_symbol(order.market), format.format_price(order.market, order.price),
             order.filled_quantity ? format.format_quantity(order.market, *order.filled_quantity) : "unknown",
             order.average_fill_price
                 ? " at an average of " + format.format_price(order.market, *order.average_fill_price) +
                       (report.is_verified ? " (unverified)" : "")
                 : "",
             format.format_quantity(order.market, order.resting_quantity),
             order.cancelled_quantity > exchange::Quantity{}
                 ? ", cancelled " + format.format_quantity(order.market, *order.cancelled_quantity)
                 : "");
}

}  // namespace

void add_order_status_command(CLI::App& order_command) {
  const auto arguments = std::make_shared<OrderStatusArguments>();
  CLI::App& command = *order_command.add_subcommand("status", "Look up an open or closed order");
  add_query_options(command, arguments->query);
  add_account_options(command, arguments->account, false);
  CLI::App& target = *command.add_option_group("Order")->require_option(1);
  target.add_option("--id", arguments->client_order_id, "The client order id");
  target.add_option("--order-id", arguments->order_id, "The exchange's order id");
  command.callback([arguments] { show_order_status(*arguments); });
}

}  // namespace furrow::cli
