#include <poll.h>
#include <unistd.h>

#include <map>

#include "cli/account_options.h"
#include "cli/request_display.h"
#include "client/decimal.h"
#include "client/market_lookup.h"
#include "common/clock.h"

namespace furrow::cli {
namespace {

constexpr std::size_t kMaxLineBytes = kMebibyte;
// An input that never pauses is published after this long.
constexpr std::chrono::milliseconds kMaxMergeDuration{100};
// Unknown symbols cause a download of the epochs at most this often.
constexpr std::chrono::seconds kMarketRefreshInterval{2};
// With kMaxActionsPerRequest, this keeps a request within kMaxRequestBytes.
constexpr std::size_t kMaxPricesPerRequest = 1'500;
// September 2001. A lower value is a time in seconds.
constexpr UnixTimeMs kMinTimeMs = 1'000'000'000'000;
constexpr std::string_view kExampleLine = R"({"time_ms": 1800000000000, "M0-PERP": "1001.25"})";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct DatedPrice {
  UnixTimeMs time_ms = 0;
  exchange::Price price;
};
using Prices = std::map<exchange::MarketId, DatedPrice>;

struct PublishArguments {
  load::ClusterOptions cluster;
  RequestOptions request;
  AccountOptions account;
  std::vector<std::string> prices;
};

Result<void> add_price(const load::Cluster& cluster, exchange::MarketId market, std::string_view text,
                       UnixTimeMs time_ms, Prices& prices) {
  const exchange::MarketConfig& config = cluster.get_config().markets[market.value];
  const auto ticks = client::parse_decimal(text, config.price_decimals, exchange::kMaxPrice.value);
  if (!ticks) return make_error("price of {}: {}", config.symbol, ticks.error().message);
  prices[market] = {time_ms, {static_cast<std::uint32_t>(*ticks)}};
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

// Returns whether a read of standard input will not block. A negative `timeout` is infinite.
bool wait_for_input(std::chrono::milliseconds timeout) {
  pollfd descriptor{.fd = STDIN_FILENO, .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&descriptor, 1, static_cast<int>(timeout.count()))) != 0;
}

// Reads lines such as kExampleLine from standard input. It reports each invalid line and skips it. An unknown
// symbol skips only its own price, because a feed can include a market before its listing.
class PriceReader {
 public:
  explicit PriceReader(const load::Cluster& cluster) : cluster_{cluster} {}

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // Fails after an invalid line or a failed read.
  [[nodiscard]] Result<void> get_status() const { return status_; }

  // Waits for input, and returns each market's latest price among the lines that end without a pause.
  Prices read_prices() {
    wait_for_input(std::chrono::milliseconds{-1});
    const Duration deadline = read_time_since_boot() + kMaxMergeDuration;
    do {
      read_input();
    } while (!has_ended_ && read_time_since_boot() < deadline && wait_for_input({}));
    // The proof of these prices' result brings the later epochs, so a download would only delay the next ones.
    if (!prices_.empty()) next_refresh_time_ = read_time_since_boot() + kMarketRefreshInterval;
    return std::exchange(prices_, {});
  }

 private:
  void read_input() {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer_.data(), buffer_.size()));
    if (byte_count < 0) {
      status_ = make_error("cannot read standard input: {}", std::generic_category().message(errno));
      has_ended_ = true;
      return;
    }
    for (const char character : std::span{buffer_}.first(byte_count)) {
      if (character == '\n') {
        finish_line();
      } else if (line_.size() < kMaxLineBytes) {
        line_.push_back(character);
      }
    }
    has_ended_ = byte_count == 0;
    if (has_ended_) finish_line();
  }

  void finish_line() {
    ++line_number_;
    const Result<Prices> prices = parse_line(std::exchange(line_, {}));
    if (!prices) return report_error(prices.error());
    for (const auto& [market, price] : *prices) {
      if (price.time_ms >= prices_[market].time_ms) prices_[market] = price;
    }
  }

  void report_error(const Error& error) {
    print_diagnostic(fmt::format("line {}: {}", line_number_, error.message));
    status_ = make_error("some lines were invalid");
  }

  [[nodiscard]] Result<exchange::MarketId> find_market(std::string_view symbol) {
    auto market = client::find_market(cluster_.get_config(), symbol);
    if (market || read_time_since_boot() < next_refresh_time_) return market;
    market = cluster_.find_market(symbol);
    next_refresh_time_ = read_time_since_boot() + kMarketRefreshInterval;
    return market;
  }

  // A time in the future would make the chain ignore the following lines.
  [[nodiscard]] Result<UnixTimeMs> parse_time(const json::Object& members) const {
    const json::Value* const value = members.if_contains("time_ms");
    if (value == nullptr) return make_error("time_ms is missing; expected a line such as {}", kExampleLine);
    const auto time_ms = json::from_json<UnixTimeMs>(*value);
    const UnixTimeMs max_time_ms = read_unix_time_ms() + cluster_.get_chain().get_genesis().max_clock_skew_ms;
    if (time_ms && *time_ms >= kMinTimeMs && *time_ms <= max_time_ms) return *time_ms;
    return make_error("time_ms is {}; expected a Unix time in whole milliseconds, at most {}",
                      json::format_compact(*value), max_time_ms);
  }

  [[nodiscard]] Result<Prices> parse_line(std::string_view line) {
    if (line.size() >= kMaxLineBytes) return make_error("expected fewer than {} bytes", kMaxLineBytes);
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    Prices prices;
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) return prices;
    const auto document = json::parse_text(line);
    if (!document || !document->is_object()) {
      return make_error("expected one JSON object per line in UTF-8, such as {}", kExampleLine);
    }
    const Result<UnixTimeMs> time_ms = parse_time(document->get_object());
    if (!time_ms) return time_ms.error();
    for (bool has_unknown_symbol = false; const auto& member : document->get_object()) {
      if (member.key() == "time_ms") continue;
      if (const auto market = find_market(member.key())) {
        FURROW_RETURN_IF_ERROR(add_price(cluster_, *market, format_price_text(member.value()), *time_ms, prices));
      } else if (!std::exchange(has_unknown_symbol, true)) {
        report_error(market.error());
      }
    }
    return prices;
  }

  const load::Cluster& cluster_;
  std::string buffer_ = std::string(kMaxLineBytes, '\0');
  std::string line_;
  std::uint64_t line_number_ = 0;
  Duration next_refresh_time_{};
  Prices prices_;
  bool has_ended_ = false;
  Result<void> status_;
};

Prices parse_arguments(const load::Cluster& cluster, const std::vector<std::string>& arguments) {
  Prices prices;
  const UnixTimeMs time_ms = read_unix_time_ms();
  for (const std::string_view argument : arguments) {
    const std::size_t index = argument.rfind('=');
    if (index == std::string_view::npos) {
      fail_command(ExitCode::usage_error, make_error("expected SYMBOL=PRICE, got \"{}\"", argument));
    }
    const auto market = unwrap_or_fail(cluster.find_market(argument.substr(0, index)), ExitCode::usage_error);
    unwrap_or_fail(add_price(cluster, market, argument.substr(index + 1), time_ms, prices), ExitCode::usage_error);
  }
  return prices;
}

// Returns the actions of each request: one for each time.
std::vector<std::vector<exchange::Action>> divide_into_requests(const Prices& prices) {
  std::multimap<UnixTimeMs, exchange::OraclePrice> prices_by_time;
  for (const auto& [market, dated] : prices) prices_by_time.insert({dated.time_ms, {market, dated.price}});
  std::vector<std::vector<exchange::Action>> requests;
  exchange::UpdateOraclePrices* update = nullptr;
  for (std::size_t price_count = 0; const auto& [time_ms, price] : prices_by_time) {
    if (price_count++ % kMaxPricesPerRequest == 0 || requests.back().size() == exchange::kMaxActionsPerRequest)
      requests.emplace_back();
    if (requests.back().empty() || update->publish_time_ms != time_ms)
      update =
          &requests.back().emplace_back().emplace<exchange::UpdateOraclePrices>(exchange::UpdateOraclePrices{time_ms});
    update->prices.push_back(price);
  }
  return requests;
}

void publish_prices(const PublishArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const crypto::Ed25519Signer signer = read_signer(arguments.account);
  const auto has_key = [&](const exchange::ExchangeConfig& config) {
    return std::ranges::count(config.oracle_keys, signer.get_public_key()) != 0;
  };
  if (!has_key(cluster.fetch_config(has_key))) {
    fail_command(ExitCode::configuration_error,
                 make_error("--key {} is not one of the genesis oracle_keys, or of the latest epoch's",
                            arguments.account.key_file));
  }
  std::exception_ptr failure;
  bool has_prices = false;
  const auto send_prices = [&](const Prices& prices) {
    for (const std::vector<exchange::Action>& actions : divide_into_requests(prices)) {
      has_prices = true;
      try {
        submit_and_display(cluster, signer, actions, arguments.request);
      } catch (const CLI::RuntimeError&) {
        failure = std::current_exception();  // It is already printed, and the next line supersedes these prices.
      }
    }
  };
  send_prices(parse_arguments(cluster, arguments.prices));
  PriceReader reader{cluster};
  while (arguments.prices.empty() && !reader.has_ended()) send_prices(reader.read_prices());
  if (failure) std::rethrow_exception(failure);
  unwrap_or_fail(reader.get_status(), ExitCode::failure);
  if (!has_prices) fail_command(ExitCode::failure, make_error("standard input ended without a price"));
}

}  // namespace

void add_publish_prices_command(CLI::App& order_command) {
  const auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command = *order_command.add_subcommand("publish-prices", "Publish prices under an oracle key");
  add_cluster_options(command, arguments->cluster);
  add_request_options(command, arguments->request);
  command.add_option("--key", arguments->account.key_file, "The key file of an oracle")->required();
  command.add_option(
      "prices", arguments->prices,
      fmt::format("SYMBOL=PRICE; without any, lines such as {} are read from standard input", kExampleLine));
  command.callback([arguments] { publish_prices(*arguments); });
}

}  // namespace furrow::cli
