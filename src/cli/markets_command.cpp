#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "exchange_api/queries.h"

namespace furrow::cli {
namespace {

struct MarketsArguments {
  load::ClusterOptions cluster;
  bool print_json = false;
};

void show_markets(const MarketsArguments& arguments) {
  const load::Cluster cluster = read_running_cluster(arguments.cluster);
  const client::QueryAnswer answer = query_or_fail(cluster, "/v1/markets", "the validators list no markets");
  if (arguments.print_json) return fmt::print("{}", json::format_indented(answer.document));
  const auto height = unwrap_or_fail(client::read_field<Height>(answer.document, "/height"), ExitCode::failure);
  const json::Value* markets = answer.document.get_object().if_contains("markets");
  if (markets == nullptr || !markets->is_array()) {
    fail_command(ExitCode::failure, make_error("{} gave no list of markets", answer.endpoint.get_url()));
  }
  const ExchangeFormat format{cluster.get_chain().get_genesis().exchange};
  std::vector<Row> rows{
      {"market", "status", "mark price", "oracle price", "last funding", "accruing funding", "open interest"}};
  for (const json::Value& entry : markets->get_array()) {
    const auto state = decode_answer<exchange::MarketInfo>(entry);
    rows.push_back({format.get_symbol(state.market), boost::describe::enum_to_string(state.status, ""),
                    format.format_price(state.market, state.mark_price),
                    format.format_price(state.market, state.oracle_price), format_percentage(state.funding_rate_ppm),
                    format_percentage(state.predicted_funding_rate_ppm),
                    format.format_quantity(state.market, state.open_interest)});
  }
  fmt::print("at height {}, according to {}\n", height, answer.endpoint.get_url());
  print_table(rows);
}

}  // namespace

void add_markets_command(CLI::App& app) {
  const auto arguments = std::make_shared<MarketsArguments>();
  CLI::App& command = *app.add_subcommand("markets", "Print each market's status, prices and funding rates");
  add_cluster_options(command, arguments->cluster);
  command.add_flag("--json", arguments->print_json, "Print one JSON object, in the chain's integer units");
  command.callback([arguments] { show_markets(*arguments); });
}

}  // namespace furrow::cli
