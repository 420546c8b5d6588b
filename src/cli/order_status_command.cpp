#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "exchange_api/events.h"

namespace furrow::cli {
namespace {

using boost::describe::enum_to_string;

struct OrderStatusArguments {
  load::ClusterOptions cluster;
  AccountOptions account;
  std::optional<std::uint64_t> client_order_id;
  std::optional<std::uint64_t> order_id;
  bool print_json = false;
};

BOOST_DEFINE_ENUM_CLASS(OrderState, open, filled, cancelled, replaced)

// The members of the response that are displayed.
struct OrderSummary {
  Height height;
  OrderState status{};
  exchange::OrderId order_id;
  exchange::ClientOrderId client_order_id;
  exchange::MarketId market;
  exchange::Side side{};
  exchange::Price price;
  std::optional<exchange::Quantity> filled_quantity;
  exchange::Quantity resting_quantity;
  std::optional<exchange::CancelReason> cancel_reason;
  std::optional<exchange::Price> average_fill_price;
  FURROW_RECORD(OrderSummary, height, status, order_id, client_order_id, market, side, price, filled_quantity,
                resting_quantity, cancel_reason, average_fill_price)
};

void show_order_status(const OrderStatusArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  const std::string path =
      arguments.order_id
          ? fmt::format("/v1/orders/{}", *arguments.order_id)
          : fmt::format("/v1/accounts/{}/orders/{}", read_account_key(arguments.account), *arguments.client_order_id);
  const client::QueryAnswer answer = query_or_fail(cluster, path, "no order has had this id");
  if (arguments.print_json) {
    fmt::print("{}\n", json::format_compact(answer.document));
    return;
  }
  const auto order = decode_answer<OrderSummary>(answer.document);
  const ExchangeFormat format{cluster.get_chain().get_genesis().exchange};
  fmt::print("order {} (order_id {}) is {}{} at height {}, according to {}\n", order.client_order_id, order.order_id,
             enum_to_string(order.status, ""),
             order.cancel_reason ? fmt::format(" ({})", enum_to_string(*order.cancel_reason, "")) : "", order.height,
             answer.endpoint.get_url());
  fmt::print("  {} {} at {}: filled {}{}, resting {}\n", enum_to_string(order.side, ""),
             format.get_symbol(order.market), format.format_price(order.market, order.price),
             order.filled_quantity ? format.format_quantity(order.market, *order.filled_quantity) : "unknown",
             order.average_fill_price
                 ? " at an average of " + format.format_price(order.market, *order.average_fill_price)
                 : "",
             format.format_quantity(order.market, order.resting_quantity));
}

}  // namespace

void add_order_status_command(CLI::App& order_command) {
  const auto arguments = std::make_shared<OrderStatusArguments>();
  CLI::App& command = *order_command.add_subcommand("status", "Look up an open or closed order");
  add_cluster_options(command, arguments->cluster);
  add_account_options(command, arguments->account, false);
  CLI::App& target = *command.add_option_group("Order")->require_option(1);
  target.add_option("--id", arguments->client_order_id, "The client order id");
  target.add_option("--order-id", arguments->order_id, "The exchange's order id");
  command.add_flag("--json", arguments->print_json, "Print one JSON object, in the chain's integer units");
  command.callback([arguments] { show_order_status(*arguments); });
}

}  // namespace furrow::cli
