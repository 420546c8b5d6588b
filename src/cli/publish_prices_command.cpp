#include <iostream>
#include <map>

#include "cli/account_options.h"
#include "cli/request_display.h"
#include "client/decimal.h"
#include "client/market_lookup.h"
#include "common/clock.h"

namespace furrow::cli {
namespace {

constexpr std::size_t kMaxLineBytes = kMebibyte;
// An input that never pauses at the end of a line is published after this long.
constexpr std::chrono::milliseconds kMaxMergeDuration{100};
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

using Prices = std::map<exchange::MarketId, exchange::Price>;

struct PublishArguments {
  load::ClusterOptions cluster;
  RequestOptions request;
  AccountOptions account;
  std::vector<std::string> prices;
};

Result<void> add_price(const exchange::ExchangeConfig& config, std::string_view symbol, std::string_view text,
                       Prices& prices) {
  const auto market = client::find_market(config, symbol);
  if (!market) return market.error();
  const auto ticks =
      client::parse_decimal(text, config.markets[market->value].price_decimals, exchange::kMaxPrice.value);
  if (!ticks) return make_error("price of {}: {}", symbol, ticks.error().message);
  prices[*market].value = *ticks;
  return {};
}

// A JSON number counts as its shortest decimal form.
std::string format_price_text(const json::Value& value) {
  if (value.is_string()) return std::string{value.get_string()};
  std::array<char, 64> text{};
  if (value.is_double()) {
    const auto [end, error] = std::to_chars(text.begin(), text.end(), value.get_double(), std::chars_format::fixed);
    if (error == std::errc{}) return {text.begin(), end};
  }
  return json::format_compact(value);
}

// Reads lines such as {"M0-PERP": "1001.25"} from standard input. It reports each invalid line and skips it.
class PriceReader {
 public:
  explicit PriceReader(const exchange::ExchangeConfig& config) : config_{config} {
    std::ios::sync_with_stdio(false);  // Makes in_avail count the bytes in a pipe.
  }

  [[nodiscard]] bool has_invalid_line() const { return has_invalid_line_; }

  // Waits for a line and merges those that follow without a pause. Returns nothing at the end of the input.
  std::optional<std::pair<UnixTimeMs, Prices>> read_prices() {
    const bool has_backlog = has_input();
    if (std::cin.peek() == EOF) return std::nullopt;
    // A line that arrived during the previous request can be as old as that request, and must not look newer.
    const Duration age = has_backlog ? read_time_since_boot() - read_time_ : Duration{};
    const UnixTimeMs time_ms = read_unix_time_ms() - age / std::chrono::milliseconds{1};
    // The chain ignores a time that does not exceed the oracle's previous one. But it has rejected a time that is this
    // far ahead, from a clock that has since been corrected.
    const bool is_previous_time_invalid = publish_time_ms_ > read_unix_time_ms() + config_.max_oracle_age_ms;
    publish_time_ms_ = is_previous_time_invalid ? time_ms : std::max(publish_time_ms_ + 1, time_ms);
    Prices prices;
    const MonotonicTime deadline = read_monotonic_time() + kMaxMergeDuration;
    while (has_input() && read_monotonic_time() < deadline) {
      if (auto newer_prices = read_line()) {
        newer_prices->merge(prices);
        prices = *std::move(newer_prices);
      } else {
        print_diagnostic(fmt::format("line {}: {}", line_number_, newer_prices.error().message));
        has_invalid_line_ = true;
      }
    }
    read_time_ = read_time_since_boot();
    return std::pair{publish_time_ms_, prices};
  }

 private:
  static bool has_input() { return std::cin.good() && std::cin.rdbuf()->in_avail() > 0; }

  Result<Prices> read_line() {
    ++line_number_;
    if (!std::cin.getline(buffer_.data(), std::ssize(buffer_))) {
      std::cin.clear();
      std::cin.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
      return make_error("expected fewer than {} bytes", kMaxLineBytes);
    }
    std::string_view line{buffer_.data(), static_cast<std::size_t>(std::cin.gcount() - (std::cin.eof() ? 0 : 1))};
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    Prices prices;
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) return prices;
    const auto document = json::parse_text(line);
    if (!document || !document->is_object()) {
      return make_error(R"(expected one JSON object per line in UTF-8, such as {{"M0-PERP": "1001.25"}})");
    }
    for (const auto& member : document->get_object()) {
      FURROW_RETURN_IF_ERROR(add_price(config_, member.key(), format_price_text(member.value()), prices));
    }
    return prices;
  }

  const exchange::ExchangeConfig& config_;
  std::string buffer_ = std::string(kMaxLineBytes, '\0');
  std::uint64_t line_number_ = 0;
  Duration read_time_ = read_time_since_boot();
  UnixTimeMs publish_time_ms_ = 0;
  bool has_invalid_line_ = false;
};

Prices parse_arguments(const exchange::ExchangeConfig& config, const std::vector<std::string>& arguments) {
  Prices prices;
  for (const std::string_view argument : arguments) {
    const std::size_t index = argument.rfind('=');
    if (index == std::string_view::npos) {
      fail_command(ExitCode::usage_error, make_error("expected SYMBOL=PRICE, got \"{}\"", argument));
    }
    unwrap_or_fail(add_price(config, argument.substr(0, index), argument.substr(index + 1), prices),
                   ExitCode::usage_error);
  }
  return prices;
}

void publish_prices(const PublishArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::ExchangeConfig& config = cluster.get_chain().get_genesis().exchange;
  const crypto::Ed25519Signer signer = read_signer(arguments.account);
  if (std::ranges::count(config.oracle_keys, signer.get_public_key()) == 0) {
    fail_command(ExitCode::configuration_error,
                 make_error("--key {} is not one of the genesis oracle_keys", arguments.account.key_file));
  }
  const auto send_prices = [&](UnixTimeMs publish_time_ms, const Prices& prices) {
    exchange::UpdateOraclePrices action{publish_time_ms};
    for (const auto& [market, price] : prices) action.prices.push_back({market, price});
    if (!prices.empty()) submit_and_display(cluster, signer, {action}, arguments.request);
  };
  if (!arguments.prices.empty()) return send_prices(read_unix_time_ms(), parse_arguments(config, arguments.prices));

  PriceReader reader{config};
  std::exception_ptr failure;
  bool has_prices = false;
  while (const auto update = reader.read_prices()) {
    has_prices = has_prices || !update->second.empty();
    try {
      std::apply(send_prices, *update);
    } catch (const CLI::RuntimeError&) {
      failure = std::current_exception();  // It is already printed, and the next line supersedes these prices.
    }
  }
  if (failure) std::rethrow_exception(failure);
  if (reader.has_invalid_line()) fail_command(ExitCode::failure, make_error("some lines were invalid"));
  if (!has_prices) fail_command(ExitCode::failure, make_error("standard input ended without a price"));
}

}  // namespace

void add_publish_prices_command(CLI::App& order_command) {
  const auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command = *order_command.add_subcommand("publish-prices", "Publish prices under an oracle key");
  add_cluster_options(command, arguments->cluster);
  add_request_options(command, arguments->request);
  command.add_option("--key", arguments->account.key_file, "The key file of an oracle")->required();
  command.add_option("prices", arguments->prices,
                     R"(SYMBOL=PRICE; without any, lines such as {"M0-PERP": "1001.25"} are read from standard input)");
  command.callback([arguments] { publish_prices(*arguments); });
}

}  // namespace furrow::cli
