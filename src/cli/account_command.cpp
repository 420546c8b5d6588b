#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "cli/query_options.h"

namespace furrow::cli {
namespace {

struct AccountArguments {
  QueryOptions query;
  AccountOptions account;
};

void print_balances(const ExchangeFormat& format, const exchange::AccountInfo& account) {
  print_table({{"collateral", format.format_amount(account.collateral)},
               {"equity", format.format_amount(account.equity)},
               {"initial margin", format.format_amount(account.initial_margin)},
               {"maintenance margin", format.format_amount(account.maintenance_margin)},
               {"order margin", format.format_amount(account.order_margin)},
               {"withdrawable", format.format_amount(account.withdrawable_amount)}});
  fmt::print("  allowance: {} of {} actions remain, and {} are added per minute\n", account.remaining_allowance,
             account.allowance_capacity, account.allowance_per_minute);
  if (account.trade_key_loss_limit_ppm == exchange::kNoLossLimitPpm) {
    fmt::print("  loss budget: unlimited\n");
  } else {
    fmt::print("  loss budget: {} remain of {} of the equity per day\n",
               format.format_amount(account.trade_key_loss_budget),
               format_percentage(account.trade_key_loss_limit_ppm));
  }
  for (const PublicKey& trade_key : account.trade_keys) fmt::print("  trade key {}\n", trade_key);
  for (const auto& [market, max_leverage] : account.leverage_limits)
    fmt::print("  leverage limit in {}: {}x\n", format.get_symbol(market), max_leverage);
}

void print_subaccounts(const exchange::ExchangeConfig& config, const exchange::AccountInfo& account) {
  for (const exchange::SubaccountIndex index : account.subaccounts) {
    const int market_index = index - exchange::kFirstIsolatedSubaccount;
    const bool is_isolated = market_index >= 0 && market_index < std::ssize(config.markets);
    fmt::print("  subaccount {}: {}{}\n", index, exchange::derive_subaccount_key(account.owner, index),
               is_isolated ? fmt::format(" (isolated margin in {})", config.markets[market_index].symbol) : "");
  }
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
  const load::Cluster cluster = read_running_cluster(arguments.query.cluster);
  const PublicKey key = read_account_key(arguments.account);
  const client::VerifiedAnswer answer = *query_or_fail(cluster, arguments.query, exchange::AccountQuery{key, true});
  const auto& [account, orders] = std::get<exchange::AccountAnswer>(answer.answer);
  if (!account && arguments.account.subaccount) {
    fail_command(ExitCode::failure, make_error("subaccount {} does not exist at height {}; {}",
                                               *arguments.account.subaccount, answer.header.height, kSubaccountHint));
  }
  if (!account) {
    fail_command(ExitCode::failure,
                 make_error("key {} has no account at height {}; deposit collateral, or add --owner for a trade key",
                            key, answer.header.height));
  }
  if (arguments.query.print_json) {
    json::Object document = make_verified_document(answer, json::to_json(*account));
    document["orders"] = json::to_json(orders);
    return fmt::print("{}", json::format_indented(document));
  }
  fmt::print("account {} of {}\n{}\n", account->id, account->owner, describe_source(answer));
  const ExchangeFormat format{cluster};
  print_balances(format, *account);
  print_subaccounts(cluster.get_config(), *account);
  print_positions(format, account->positions);
  print_orders(format, orders);
  if (!account->trigger_orders.empty()) fmt::print("\ntrigger orders: {}\n", account->trigger_orders.size());
  for (const exchange::TriggerOrderInfo& order : account->trigger_orders)
    fmt::print("  {}  {}\n", order.client_order_id, format.format_trigger_order(order));
}

}  // namespace

void add_account_command(CLI::App& app) {
  const auto arguments = std::make_shared<AccountArguments>();
  CLI::App& command = *app.add_subcommand("account", "Print an account's balances, positions and open orders");
  add_query_options(command, arguments->query);
  add_account_options(command, arguments->account, false);
  command.callback([arguments] { show_account(*arguments); });
}

}  // namespace furrow::cli
