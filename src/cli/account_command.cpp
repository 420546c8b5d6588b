#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "common/clock.h"
#include "common/log.h"
#include "exchange_api/queries.h"

namespace furrow::cli {
namespace {

constexpr std::size_t kOrdersPerPage = 1000;
// Either limit ends the attempts to read the account and its orders in one state.
constexpr int kMaxSnapshotAttemptCount = 8;
constexpr Duration kSnapshotTimeout = std::chrono::seconds{2};

struct AccountArguments {
  load::ClusterOptions cluster;
  AccountOptions account;
  bool print_json = false;
};

struct HeightRange {
  Height first;
  Height last;
  FURROW_RECORD(HeightRange, first, last)
};

struct OpenOrders {
  std::vector<exchange::OrderInfo> orders;
  HeightRange heights;  // Of the pages.
};

struct AccountSnapshot {
  client::QueryAnswer answer;
  std::vector<exchange::OrderInfo> orders;
  std::optional<HeightRange> order_heights;  // Nothing if `orders` are those at the height of `answer`.
};

Height read_height(const client::QueryAnswer& answer) {
  return unwrap_or_fail(client::read_field<Height>(answer.document, "/height"), ExitCode::failure);
}

OpenOrders fetch_open_orders(const load::Cluster& cluster, const std::string& account_path) {
  // Orders that are placed meanwhile can add pages, but a faulty validator must not add them without a limit.
  const std::size_t max_order_count =
      2 * std::size_t{cluster.get_chain().get_genesis().exchange.limits.max_orders_per_account} + kOrdersPerPage;
  std::vector<exchange::OrderInfo> orders;
  std::vector<Height> heights;
  for (std::optional cursor = exchange::ClientOrderId{}; cursor;) {
    const std::string path = fmt::format("{}/orders?limit={}&cursor={}", account_path, kOrdersPerPage, *cursor);
    const client::QueryAnswer answer = query_or_fail(cluster, path, "the account has no list of orders");
    const auto page = decode_answer<exchange::OrderPage>(answer.document);
    orders.insert(orders.end(), page.orders.begin(), page.orders.end());
    heights.push_back(read_height(answer));
    cursor = page.next_cursor;
    if (orders.size() > max_order_count || (cursor && page.orders.empty())) {
      fail_command(ExitCode::failure, make_error("{} lists open orders without an end", answer.endpoint.get_url()));
    }
  }
  return {std::move(orders), {std::ranges::min(heights), std::ranges::max(heights)}};
}

// Each change of an order raises its account's `last_sequence`.
bool is_account_unchanged(const client::QueryAnswer& before, const client::QueryAnswer& after, HeightRange heights) {
  return read_height(before) <= heights.first && heights.last <= read_height(after) &&
         decode_answer<exchange::AccountInfo>(before.document).last_sequence ==
             decode_answer<exchange::AccountInfo>(after.document).last_sequence;
}

// A query cannot select its height, so the orders are read between two queries of the account.
AccountSnapshot fetch_account_snapshot(load::Cluster& cluster, const PublicKey& key) {
  const std::string path = fmt::format("/v1/accounts/{}", key);
  const auto fetch_account = [&] {
    client::QueryAnswer answer = query_or_fail(
        cluster, path, fmt::format("key {} has no account; deposit collateral, or add --owner for a trade key", key));
    std::ranges::rotate(cluster.endpoints, std::ranges::find(cluster.endpoints, answer.endpoint));
    // A timeout in each query would give the account time to change.
    std::ranges::stable_partition(cluster.endpoints, [&](const client::Endpoint& endpoint) {
      return !answer.silent_urls.contains(endpoint.get_url());
    });
    return answer;
  };
  client::QueryAnswer before = fetch_account();
  const MonotonicTime deadline = read_monotonic_time() + kSnapshotTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    if (decode_answer<exchange::AccountInfo>(before.document).open_order_count == 0) return {before};
    auto [orders, heights] = fetch_open_orders(cluster, path);
    if (is_account_unchanged(before, before, heights)) return {before, std::move(orders)};
    client::QueryAnswer after = fetch_account();
    if (is_account_unchanged(before, after, heights)) return {before, std::move(orders)};
    if (is_account_unchanged(after, after, heights)) return {after, std::move(orders)};
    if (attempt_count == kMaxSnapshotAttemptCount || read_monotonic_time() >= deadline) {
      return {before, std::move(orders), heights};
    }
    before = std::move(after);
  }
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

void print_orders(const ExchangeFormat& format, const std::vector<exchange::OrderInfo>& orders,
                  const std::optional<HeightRange>& heights) {
  fmt::print("\nopen orders{}: {}\n", heights ? fmt::format(" at heights {} to {}", heights->first, heights->last) : "",
             orders.size());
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
  auto [answer, orders, order_heights] = fetch_account_snapshot(cluster, read_account_key(arguments.account));
  const auto account = decode_answer<exchange::AccountInfo>(answer.document);
  const Height height = read_height(answer);
  if (order_heights) {
    log_message(LogLevel::warning, "the account is from height {}, but its open orders are from heights {} to {}",
                height, order_heights->first, order_heights->last);
  }
  if (arguments.print_json) {
    answer.document.get_object()["orders"] = json::to_json(orders);
    if (order_heights) answer.document.get_object()["order_heights"] = json::to_json(*order_heights);
    fmt::print("{}", json::format_indented(answer.document));
    return;
  }
  fmt::print("account {} of {}\nat height {}, according to {}\n", account.id, account.owner, height,
             answer.endpoint.get_url());
  const ExchangeFormat format{cluster.get_chain().get_genesis().exchange};
  print_balances(format, account);
  print_positions(format, account.positions);
  print_orders(format, orders, order_heights);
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
