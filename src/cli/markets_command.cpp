#include "cli/exchange_format.h"
#include "cli/query_options.h"

namespace furrow::cli {
namespace {

json::Array describe_markets(const exchange::ExchangeConfig& config, const std::vector<exchange::MarketInfo>& markets) {
  json::Array entries;
  for (const exchange::MarketInfo& market : markets) {
    json::Object& entry = entries.emplace_back(json::to_json(market)).get_object();
    const json::Value parameters = json::to_json(config.markets[market.market.value]);
    entry.insert(parameters.get_object().begin(), parameters.get_object().end());
  }
  return entries;
}

void show_markets(const QueryOptions& options) {
  const load::Cluster cluster = read_running_cluster(options.cluster);
  const client::VerifiedAnswer answer = *query_or_fail(cluster, options, exchange::MarketQuery{});
  const std::vector<exchange::MarketInfo>& markets = std::get<exchange::MarketAnswer>(answer.answer).markets;
  const exchange::ExchangeConfig& config =
      cluster.verifier->get_epochs()->find_chain(answer.header.height).get_genesis().exchange;
  if (options.print_json) {
    const json::Object members{{"markets", describe_markets(config, markets)}};
    return fmt::print("{}", json::format_indented(make_verified_document(answer, members)));
  }
  const ExchangeFormat format{cluster};
  std::vector<Row> rows{
      {"market", "status", "mark price", "oracle price", "last funding", "accruing funding", "open interest"}};
  for (const exchange::MarketInfo& state : markets) {
    rows.push_back({format.get_symbol(state.market), boost::describe::enum_to_string(state.status, ""),
                    format.format_price(state.market, state.mark_price),
                    format.format_price(state.market, state.oracle_price), format_percentage(state.funding_rate_ppm),
                    format_percentage(state.predicted_funding_rate_ppm),
                    format.format_quantity(state.market, state.open_interest)});
  }
  fmt::print("{}\n", describe_source(answer));
  print_table(rows);
}

}  // namespace

void add_markets_command(CLI::App& app) {
  const auto options = std::make_shared<QueryOptions>();
  CLI::App& command = *app.add_subcommand("markets", "Print each market's status, prices and funding rates");
  add_query_options(command, *options);
  command.callback([options] { show_markets(*options); });
}

}  // namespace furrow::cli
