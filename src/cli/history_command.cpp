#include <fmt/chrono.h>

#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "cli/query_options.h"
#include "client/endpoint_race.h"
#include "client/node_status.h"

// The commands that print a table without a proof: candles, tickers and the histories of an account.
namespace furrow::cli {
namespace {

struct HistoryArguments {
  QueryOptions query;
  AccountOptions account;
  std::string market;
  std::string interval = "1m";
  UnixTimeMs start_ms = 0;
  std::optional<UnixTimeMs> end_ms;
  std::uint64_t min_height = 0;
  std::uint32_t limit = 100;
};

enum class Unit : std::uint8_t { integer, name, unix_time, market, price, quantity, amount, rate };
using enum Unit;

struct Column {
  std::string title;
  std::string pointer;  // A JSON pointer into a row.
  Unit unit{};
};

struct Table {
  std::string list_name;  // The member of a page that has the rows.
  std::vector<Column> columns;
};

constexpr std::uint32_t kMaxPageLimit = 1'000;

template <typename T>
T read_member(const json::Value& object, std::string_view pointer) {
  return unwrap_or_fail(client::read_field<T>(object, pointer), ExitCode::failure);
}

// `page_market` applies to a row without a market of its own.
std::string format_cell(const ExchangeFormat& format, const json::Value& row, const Column& column,
                        exchange::MarketId page_market) {
  boost::json::error_code error;
  const json::Value* cell = row.find_pointer(column.pointer, error);
  if (cell == nullptr || cell->is_null()) return "-";
  if (column.unit == name) {  // JSON escapes the control characters of a faulty endpoint.
    const std::string quoted = json::format_record(read_member<std::string>(*cell, ""));
    return quoted.substr(1, quoted.size() - 2);
  }
  if (column.unit == integer) return fmt::to_string(read_member<std::uint64_t>(*cell, ""));
  const auto value = read_member<std::int64_t>(*cell, "");
  const auto row_market = client::read_field<exchange::MarketId>(
      row, row.is_object() && row.get_object().contains("order") ? "/order/market" : "/market");
  const exchange::MarketId market_id = row_market ? *row_market : page_market;
  switch (column.unit) {
    case unix_time:
      return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(std::time_t{value / 1'000}));
    case market:
      return format.get_symbol(market_id);
    case price:
      return format.format_price(market_id, {static_cast<std::uint32_t>(value)});
    case quantity:
      return format.format_position(market_id, value);
    case rate:
      return format_percentage(static_cast<std::int32_t>(value));
    default:
      return format.format_amount(value);
  }
}

class HistoryQuery {
 public:
  explicit HistoryQuery(const HistoryArguments& arguments)
      : arguments_{arguments}, cluster_{read_running_cluster(arguments.query.cluster)} {
    if (arguments.start_ms > arguments.end_ms.value_or(UINT64_MAX))
      fail_command(ExitCode::usage_error, make_error("--start-ms {} is after --end-ms", arguments.start_ms));
    if (arguments.market.empty()) return;
    market_ = unwrap_or_fail(cluster_.find_market(arguments.market), ExitCode::usage_error);
  }

  void show_candles() const {
    print_page(
        fetch_first_page(fmt::format("/v1/markets/{}/candles", market_.value_or(exchange::MarketId{})),
                         fmt::format("&interval={}&limit={}{}", arguments_.interval, arguments_.limit, format_times())),
        {"candles",
         {{"open time", "/open_time_ms", unix_time},
          {"open", "/open", price},
          {"high", "/high", price},
          {"low", "/low", price},
          {"close", "/close", price},
          {"volume", "/volume", quantity},
          {"trades", "/trade_count", integer}}});
  }

  void show_tickers() const {
    print_page(fetch_first_page("/v1/tickers", format_market()),
               {"tickers",
                {{"market", "/market", market},
                 {"last", "/last_price", price},
                 {"bid", "/best_bid/price", price},
                 {"ask", "/best_ask/price", price},
                 {"mark", "/mark_price", price},
                 {"24h open", "/open_24h", price},
                 {"24h high", "/high_24h", price},
                 {"24h low", "/low_24h", price},
                 {"24h volume", "/volume_24h", quantity},
                 {"open interest", "/open_interest", quantity},
                 {"accruing funding", "/predicted_funding_rate_ppm", rate}}});
  }

  // Joins pages until they have --limit rows. If a later page fails, the command prints the rows so far, and fails.
  void show_account_history(std::string_view route, const Table& table) const {
    const std::string path = fmt::format("/v1/accounts/{}/{}", read_account_key(arguments_.account), route);
    json::Array rows;
    json::Object page;
    std::optional<Error> failure;
    for (std::string cursor; rows.size() < arguments_.limit;) {
      const std::size_t limit = std::min<std::size_t>(arguments_.limit - rows.size(), kMaxPageLimit);
      Result<json::Object> next_page =
          fetch_page(path, fmt::format("&limit={}{}{}{}", limit, format_market(), format_times(), cursor), page);
      if (!next_page && !page.empty()) {
        failure = make_error("the earlier rows are unavailable; {}", next_page.error().message);
        break;
      }
      page = unwrap_or_fail(std::move(next_page), ExitCode::resource_unavailable);
      const json::Array& page_rows = get_rows(page, table);
      rows.insert(rows.end(), page_rows.begin(), page_rows.end());
      const auto next_cursor = read_member<std::optional<std::string>>(page["next_cursor"], "");
      if (!next_cursor) break;
      if (next_cursor->find_first_not_of("0123456789-") != std::string::npos || cursor == "&cursor=" + *next_cursor)
        fail_command(ExitCode::failure, make_error("the answer to {} has an invalid next_cursor", path));
      cursor = "&cursor=" + *next_cursor;
    }
    page[table.list_name] = std::move(rows);
    print_page(page, table);
    if (failure) fail_command(ExitCode::resource_unavailable, *failure);
    if (!arguments_.query.print_json && !page["next_cursor"].is_null())
      fmt::print("earlier rows may exist; raise --limit\n");
  }

 private:
  [[nodiscard]] std::string format_market() const { return market_ ? fmt::format("&market={}", *market_) : ""; }
  [[nodiscard]] std::string format_times() const {
    return fmt::format("&start_ms={}&end_ms={}", arguments_.start_ms, arguments_.end_ms.value_or(UINT64_MAX));
  }

  [[nodiscard]] static const json::Array& get_rows(const json::Object& page, const Table& table) {
    const json::Value* rows = page.if_contains(table.list_name);
    if (rows == nullptr || !rows->is_array())
      fail_command(ExitCode::failure, make_error("the answer has no list {}", table.list_name));
    return rows->get_array();
  }

  [[nodiscard]] json::Object fetch_first_page(const std::string& path, const std::string& parameters) const {
    return unwrap_or_fail(fetch_page(path, parameters, {}), ExitCode::resource_unavailable);
  }

  // Returns the answer of the first endpoint that has one. Only a first page waits for the node to poll its peers.
  [[nodiscard]] Result<json::Object> fetch_page(const std::string& path, const std::string& parameters,
                                                const json::Object& previous_page) const {
    const bool is_first = previous_page.empty();
    const Height min_height = is_first ? Height{arguments_.min_height} : read_member<Height>(previous_page, "/height");
    const std::string target =
        fmt::format("{}?latest={}&allow_stalled=true&min_height={}{}", path, is_first, min_height, parameters);
    using Answer = Result<std::optional<json::Value>>;
    std::vector<std::string> failures;
    std::optional<json::Object> page;
    std::optional<Error> absence;
    client::race_endpoints(
        cluster_.endpoints, 1,
        [&](const client::Endpoint& endpoint, const std::stop_token& stop_token) -> Answer {
          const auto mismatch = client::find_chain_mismatch(cluster_.get_chain(), endpoint, stop_token);
          FURROW_RETURN_IF_ERROR(mismatch);
          if (*mismatch) return Error{**mismatch};
          return client::find_json(endpoint, target, client::kDefaultHttpTimeout, client::kDefaultLookupTimeout,
                                   stop_token);
        },
        [&](const client::Endpoint& endpoint, const Answer& answer) {
          if (answer && !*answer) {
            absence = make_error("{} is not_found at {}", path, endpoint.get_url());
          } else if (answer && (*answer)->is_object()) {
            page = (*answer)->get_object();
          } else {
            failures.push_back(answer ? endpoint.get_url() + " answered no JSON object" : answer.error().message);
          }
          return page || absence;
        });
    if (absence) fail_command(ExitCode::failure, *absence);
    if (page) {
      (*page)["is_verified"] = false;
      return *std::move(page);
    }
    return make_error("no endpoint answered: {}", fmt::join(failures, "; "));
  }

  void print_page(json::Object page, const Table& table) const {
    if (page.contains("is_complete") && page["is_complete"] != true)
      print_diagnostic("incomplete: the node lacks some of the history, or has not indexed it yet");
    if (arguments_.query.print_json) return fmt::print("{}", json::format_indented(page));
    const ExchangeFormat format{cluster_};
    std::vector<Row> lines(1);
    for (const Column& column : table.columns) lines.front().push_back(column.title);
    for (const json::Value& row : get_rows(page, table)) {
      Row& line = lines.emplace_back();
      for (const Column& column : table.columns)
        line.push_back(format_cell(format, row, column, market_.value_or(exchange::MarketId{})));
    }
    fmt::print("at height {}, unverified\n", read_member<Height>(page["height"], ""));
    print_table(lines);
  }

  const HistoryArguments& arguments_;
  load::Cluster cluster_;
  std::optional<exchange::MarketId> market_;
};

CLI::App& add_table_command(CLI::App& parent, const std::string& command_name, const std::string& description,
                            HistoryArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(command_name, description + "; unverified");
  add_cluster_options(command, arguments.query.cluster);
  command.add_flag("--json", arguments.query.print_json, "Print one JSON object, in the chain's integer units");
  command.add_option("--market", arguments.market, "A market's symbol or index");
  command.add_option("--min-height", arguments.min_height, "The lowest height that the answer may have");
  return command;
}

void add_range_options(CLI::App& command, HistoryArguments& arguments, std::uint32_t max_limit) {
  command.add_option("--start-ms", arguments.start_ms, "The earliest Unix time, in milliseconds");
  command.add_option("--end-ms", arguments.end_ms, "The end of the range, exclusive");
  command.add_option("--limit", arguments.limit, "The number of rows, or of candle intervals, from the latest")
      ->check(CLI::Range(1U, max_limit));
}

}  // namespace

void add_history_commands(CLI::App& app) {
  const auto arguments = std::make_shared<HistoryArguments>();
  add_table_command(app, "tickers", "Print each market's prices and 24-hour figures", *arguments).callback([arguments] {
    HistoryQuery{*arguments}.show_tickers();
  });
  CLI::App& candles = add_table_command(app, "candles", "Print a market's candles", *arguments);
  add_range_options(candles, *arguments, kMaxPageLimit);
  candles.add_option("--interval", arguments->interval, "The duration of a candle")
      ->check(CLI::IsMember({"1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "6h", "8h", "12h", "1d"}));
  candles.callback([arguments] { HistoryQuery{*arguments}.show_candles(); });

  CLI::App& history =
      *app.add_subcommand("history", "Print an account's orders, funding or ledger")->require_subcommand(1);
  const auto add_history = [&](const std::string& command_name, std::string_view route, const std::string& description,
                               const Table& table) {
    CLI::App& command = add_table_command(history, command_name, description, *arguments);
    add_account_options(command, arguments->account, false);
    add_range_options(command, *arguments, UINT32_MAX);
    command.callback([=] { HistoryQuery{*arguments}.show_account_history(route, table); });
  };
  add_history("orders", "order-history", "Print the open and closed orders, the latest first",
              {"orders",
               {{"created", "/created_time_ms", unix_time},
                {"market", "/market", market},
                {"id", "/client_order_id", integer},
                {"side", "/side", name},
                {"price", "/price", price},
                {"quantity", "/original_quantity", quantity},
                {"time in force", "/time_in_force", name},
                {"status", "/status", name},
                {"filled", "/filled_quantity", quantity},
                {"average price", "/average_fill_price", price},
                {"trigger", "/trigger/kind", name}}});
  add_history("funding", "funding", "Print what each position received in each funding interval",
              {"payments",
               {{"time", "/time_ms", unix_time},
                {"market", "/market", market},
                {"position", "/position", quantity},
                {"rate", "/rate_ppm", rate},
                {"amount", "/amount", amount}}});
  add_history("ledger", "ledger", "Print each change of the collateral, the latest first",
              {"entries",
               {{"time", "/time_ms", unix_time},
                {"height", "/height", integer},
                {"kind", "/kind", name},
                {"market", "/market", market},
                {"amount", "/amount", amount},
                {"withdrawal", "/withdrawal_id", integer},
                {"destination", "/destination", name}}});
  add_history("triggers", "trigger-history", "Print the trigger orders that fired or were cancelled, the latest first",
              {"trigger_orders",
               {{"time", "/time_ms", unix_time},
                {"market", "/order/market", market},
                {"id", "/order/client_order_id", integer},
                {"kind", "/order/kind", name},
                {"side", "/order/side", name},
                {"trigger price", "/order/trigger_price", price},
                {"quantity", "/order/quantity", quantity},
                {"status", "/status", name},
                {"mark price", "/mark_price", price},
                {"filled", "/filled_quantity", quantity},
                {"rejected as", "/reject_reason", name},
                {"cancelled as", "/cancel_reason", name}}});
}

}  // namespace furrow::cli
