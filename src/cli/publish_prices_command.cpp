#include <poll.h>
#include <unistd.h>

#include <climits>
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
constexpr std::chrono::milliseconds kPollInterval{50};
// A backlog of this age may have blocked the feed, which then holds further old lines. They keep its date for this
// long.
constexpr std::chrono::seconds kCatchUpDuration{5};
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

// Returns whether a read of standard input will not block.
bool wait_for_input(std::chrono::milliseconds timeout) {
  pollfd descriptor{.fd = STDIN_FILENO, .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&descriptor, 1, static_cast<int>(timeout.count()))) != 0;
}

// Reads lines such as {"M0-PERP": "1001.25"} from standard input. It reports each invalid line and skips it.
// A line is dated from when the input was last seen empty before it, so a request or a pause cannot make it look newer.
class PriceReader {
 public:
  explicit PriceReader(const exchange::ExchangeConfig& config) : config_{config} {}

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // Fails after an invalid line or a failed read.
  [[nodiscard]] Result<void> get_status() const { return status_; }

  // Waits for input and merges the lines that end without a pause. Returns their prices by publish time, oldest first.
  std::vector<std::pair<UnixTimeMs, Prices>> read_prices() {
    for (std::chrono::milliseconds timeout{};; timeout = kPollInterval) {
      const Duration poll_time = read_time_since_boot();
      if (wait_for_input(timeout)) break;
      // Unless the process is paused, the next poll has ended by then.
      empty_time_ = poll_time + 2 * kPollInterval;
    }
    const Duration start_time = read_time_since_boot();
    if (start_time >= catch_up_end_time_) input_time_ = std::min(empty_time_, start_time);
    std::size_t byte_count = 0;
    Duration read_time = start_time;
    for (bool has_input = true; has_input;) {
      byte_count += read_input();
      read_time = read_time_since_boot();
      has_input = !has_ended_ && read_time < start_time + kMaxMergeDuration && wait_for_input({});
    }
    const bool is_new_backlog = start_time >= empty_time_ + kCatchUpDuration;
    if (is_new_backlog && byte_count >= PIPE_BUF) catch_up_end_time_ = read_time + kCatchUpDuration;
    empty_time_ = read_time;

    std::vector<std::pair<UnixTimeMs, Prices>> updates;
    for (auto& [time, prices] : std::exchange(prices_by_time_, {})) {
      if (!prices.empty()) updates.emplace_back(advance_publish_time(time), std::move(prices));
    }
    return updates;
  }

 private:
  UnixTimeMs advance_publish_time(Duration line_time) {
    const UnixTimeMs now_ms = read_unix_time_ms();
    const UnixTimeMs time_ms = now_ms - (read_time_since_boot() - line_time) / std::chrono::milliseconds{1};
    // The chain ignores a time that does not exceed the oracle's previous one. But it has rejected a time that is this
    // far ahead, from a clock that has since been corrected.
    const bool is_previous_time_invalid = publish_time_ms_ > now_ms + config_.max_oracle_age_ms;
    publish_time_ms_ = is_previous_time_invalid ? time_ms : std::max(publish_time_ms_ + 1, time_ms);
    return publish_time_ms_;
  }

  // Returns the number of bytes that it read.
  std::size_t read_input() {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer_.data(), buffer_.size()));
    if (byte_count < 0) {
      status_ = make_error("cannot read standard input: {}", std::generic_category().message(errno));
      has_ended_ = true;
      return 0;
    }
    for (const char character : std::span{buffer_}.first(byte_count)) {
      if (line_.empty()) line_time_ = input_time_;
      if (character == '\n') {
        finish_line();
      } else if (line_.size() < kMaxLineBytes) {
        line_.push_back(character);
      }
    }
    has_ended_ = byte_count == 0;
    if (has_ended_) finish_line();
    return byte_count;
  }

  void finish_line() {
    ++line_number_;
    const Result<Prices> prices = parse_line(std::exchange(line_, {}));
    if (!prices) {
      print_diagnostic(fmt::format("line {}: {}", line_number_, prices.error().message));
      status_ = make_error("some lines were invalid");
      return;
    }
    for (const auto& [market, price] : *prices) {
      for (auto& [time, older_prices] : prices_by_time_) older_prices.erase(market);
      prices_by_time_[line_time_][market] = price;
    }
  }

  [[nodiscard]] Result<Prices> parse_line(std::string_view line) const {
    if (line.size() >= kMaxLineBytes) return make_error("expected fewer than {} bytes", kMaxLineBytes);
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
  std::string line_;
  std::uint64_t line_number_ = 0;
  // Times since boot. The unread input arrived after `input_time_`, and the start of `line_` after `line_time_`.
  Duration input_time_ = read_time_since_boot();
  Duration line_time_{};
  Duration empty_time_ = input_time_;  // When the input was last read or seen empty.
  Duration catch_up_end_time_{};
  std::map<Duration, Prices> prices_by_time_;
  UnixTimeMs publish_time_ms_ = 0;
  bool has_ended_ = false;
  Result<void> status_;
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
    submit_and_display(cluster, signer, {action}, arguments.request);
  };
  if (!arguments.prices.empty()) return send_prices(read_unix_time_ms(), parse_arguments(config, arguments.prices));

  PriceReader reader{config};
  std::exception_ptr failure;
  bool has_prices = false;
  while (!reader.has_ended()) {
    for (const auto& [publish_time_ms, prices] : reader.read_prices()) {
      has_prices = true;
      try {
        send_prices(publish_time_ms, prices);
      } catch (const CLI::RuntimeError&) {
        failure = std::current_exception();  // It is already printed, and the next line supersedes these prices.
      }
    }
  }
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
  command.add_option("prices", arguments->prices,
                     R"(SYMBOL=PRICE; without any, lines such as {"M0-PERP": "1001.25"} are read from standard input)");
  command.callback([arguments] { publish_prices(*arguments); });
}

}  // namespace furrow::cli
