#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "exchange_api/queries.h"

namespace furrow::cli {
namespace {

constexpr std::size_t kOrdersPerPage = 1000;

struct AccountArguments {
  load::ClusterOptions cluster;
  AccountOptions account;
  bool print_json = false;
};

std::vector<exchange::OrderInfo> fetch_open_orders(const load::Cluster& cluster, const std::string& account_path) {
  // Orders that are placed meanwhile can add pages, but a faulty validator must not add them without a limit.
  const std::size_t max_order_count =
      2 * std::size_t{cluster.get_chain().get_genesis().exchange.limits.max_orders_per_account} + kOrdersPerPage;
  std::vector<exchange::OrderInfo> orders;
  for (std::optional cursor = exchange::ClientOrderId{}; cursor;) {
    const std::string path = fmt::format("{}/orders?limit={}&cursor={}", account_path, kOrdersPerPage, *cursor);
    const client::QueryAnswer answer = query_or_fail(cluster, path, "the account has no list of orders");
    const auto page = decode_answer<exchange::OrderPage>(answer.document);
    orders.insert(orders.end(), page.orders.begin(), page.orders.end());
    cursor = page.next_cursor;
    if (orders.size() > max_order_count || (cursor && page.orders.empty())) {
      fail_command(ExitCode::failure, make_error("{} lists open orders without an end", answer.endpoint.get_url()));
    }
  }
  return orders;
}

void print_balances(const ExchangeFormat& format, const exchange::AccountInfo& account) {
  print_table({{"collateral", format.format_amount(account.collateral)},
               {"equity", format.format_amount(account.equity)},
               {"initial margin", format.format_amount(account.initial_margin)},
               {"maintenance margin", format.format_amount(account.maintenance_margin)},
               {"order margin", format.format_amount(account.order_margin)}});
  fmt::print("  allowance: {} of {} actions remain, and {} are added per minute\n", account.remaining_allowance,
             account.allowance_capacity, account.allowance_per_minute);
  for (const PublicKey& trade_key : account.trade_keys) fmt::print("  trade key {}\n", trade_key);
}

void print_positions(const ExchangeFormat& format, const std::vector<exchange::PositionInfo>& positions) {
  fmt::print("\npositions: {}\n", positions.size());
  std::vector<Row> rows{{"market", "size", "entry notional", "unrealized profit", "funding owed", "liquidation price"}};
  for (const exchange::PositionInfo& position : positions) {
    rows.push_back(
        {format.get_symbol(position.market), format.format_position(position.market, position.size),
         format.format_amount(position.entry_notional), format.format_amount(position.unrealized_profit),
         format.format_amount(position.unsettled_funding),
         position.liquidation_price ? format.format_price(position.market, *position.liquidation_price) : "none"});
  }
  if (!positions.empty()) print_table(rows);
}

void print_orders(const ExchangeFormat& format, const std::vector<exchange::OrderInfo>& orders) {
  fmt::print("\nopen orders: {}\n", orders.size());
  std::vector<Row> rows{{"market", "id", "side", "price", "resting", "filled", "post-only", "reduce-only"}};
  for (const exchange::OrderInfo& order : orders) {
    rows.push_back({format.get_symbol(order.market), fmt::to_string(order.client_order_id.value),
                    boost::describe::enum_to_string(order.side, ""), format.format_price(order.market, order.price),
                    format.format_quantity(order.market, order.resting_quantity),
                    format.format_quantity(order.market, order.filled_quantity), order.is_post_only ? "yes" : "no",
                    order.is_reduce_only ? "yes" : "no"});
  }
  if (!orders.empty()) print_table(rows);
}

void show_account(const AccountArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const PublicKey key = read_account_key(arguments.account);
  const std::string path = fmt::format("/v1/accounts/{}", key);
  client::QueryAnswer answer = query_or_fail(
      cluster, path, fmt::format("key {} has no account; deposit collateral, or add --owner for a trade key", key));
  std::ranges::rotate(cluster.endpoints, std::ranges::find(cluster.endpoints, answer.endpoint));
  const auto account = decode_answer<exchange::AccountInfo>(answer.document);
  const std::vector<exchange::OrderInfo> orders = fetch_open_orders(cluster, path);
  if (arguments.print_json) {
    answer.document.get_object()["orders"] = json::to_json(orders);
    fmt::print("{}", json::format_indented(answer.document));
    return;
  }
  const auto height = unwrap_or_fail(client::read_field<Height>(answer.document, "/height"), ExitCode::failure);
  fmt::print("account {} of {}\nat height {}, according to {}\n", account.id, account.owner, height,
             answer.endpoint.get_url());
  const ExchangeFormat format{cluster.get_chain().get_genesis().exchange};
  print_balances(format, account);
  print_positions(format, account.positions);
  print_orders(format, orders);
}

}  // namespace

void add_account_command(CLI::App& app) {
  const auto arguments = std::make_shared<AccountArguments>();
  CLI::App& command = *app.add_subcommand("account", "Print an account's balances, positions and open orders");
  add_cluster_options(command, arguments->cluster);
  add_account_options(command, arguments->account, false);
  command.add_flag("--json", arguments->print_json, "Print one JSON object, in the chain's integer units");
  command.callback([arguments] { show_account(*arguments); });
}

}  // namespace furrow::cli
