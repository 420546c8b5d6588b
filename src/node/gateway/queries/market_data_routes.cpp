#include "gateway/queries/candles.h"
#include "gateway/routes.h"

namespace furrow::gateway {
namespace {

using history_index::kHourMs;
using history_index::kMinuteMs;
using history_index::Series;
using history_index::TradeSummary;

constexpr std::size_t kMaxCandlesPerPage = 1'000;
constexpr UnixTimeMs kTickerWindowMs = 24 * kHourMs;

struct CandleParameters {
  exchange::MarketId market;
  std::string interval = "1m";
  UnixTimeMs start_ms = 0;
  UnixTimeMs end_ms = UINT64_MAX;
  UnixTimeMs cursor = UINT64_MAX;
  std::uint32_t limit = 500;
  FURROW_RECORD(CandleParameters, market, interval, start_ms, end_ms, cursor, limit)
};

struct CandlePage {
  exchange::MarketId market;
  std::string interval;
  bool is_complete = false;
  std::vector<Candle> candles;
  std::optional<UnixTimeMs> next_cursor;
  FURROW_RECORD(CandlePage, market, interval, is_complete, candles, next_cursor)
};

struct TickerParameters {
  std::optional<exchange::MarketId> market;
  FURROW_RECORD(TickerParameters, market)
};

struct Ticker {
  exchange::MarketId market;
  std::string symbol;
  exchange::MarketStatus status{};
  std::optional<exchange::Price> last_price;
  std::optional<exchange::BookLevel> best_bid;
  std::optional<exchange::BookLevel> best_ask;
  exchange::Price mark_price;
  exchange::Price oracle_price;
  std::optional<exchange::Price> open_24h;
  std::optional<exchange::Price> high_24h;
  std::optional<exchange::Price> low_24h;
  std::uint64_t volume_24h = 0;
  std::uint64_t notional_24h = 0;
  std::uint64_t trade_count_24h = 0;
  exchange::Quantity open_interest;
  std::int32_t funding_rate_ppm = 0;
  std::int32_t predicted_funding_rate_ppm = 0;
  UnixTimeMs next_funding_time_ms = 0;
  FURROW_RECORD(Ticker, market, symbol, status, last_price, best_bid, best_ask, mark_price, oracle_price, open_24h,
                high_24h, low_24h, volume_24h, notional_24h, trade_count_24h, open_interest, funding_rate_ppm,
                predicted_funding_rate_ppm, next_funding_time_ms)
};

struct TickerList {
  Height trade_height;  // The trades are those from start_ms up to this height.
  UnixTimeMs start_ms = 0;
  bool is_complete = false;
  std::vector<Ticker> tickers;
  FURROW_RECORD(TickerList, trade_height, start_ms, is_complete, tickers)
};

QueryResult list_candles(const QuerySource& source, const CandleParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxCandlesPerPage)) return *error;
  if (auto error = check_time_range(parameters.start_ms, parameters.end_ms)) return *error;
  if (auto error = source.check_market(parameters.market)) return *error;
  const RefusalOr<UnixTimeMs> interval_ms = parse_candle_interval(parameters.interval);
  if (!interval_ms) return interval_ms.error();
  const ExecutionHeader& header = source.state->get_header();
  const UnixTimeMs end_ms =
      round_time_up(std::min({parameters.end_ms, parameters.cursor, header.time_ms + 1}), *interval_ms);
  const UnixTimeMs start_ms = round_time_up(std::min(parameters.start_ms, end_ms), *interval_ms);
  const UnixTimeMs page_start_ms = end_ms - std::min(end_ms - start_ms, parameters.limit * *interval_ms);
  CandleSeries series = read_candles(*source.results, header, {parameters.market, *interval_ms, page_start_ms, end_ms});
  const bool can_continue = !series.is_history_missing && series.start_ms < end_ms;
  CandlePage page{parameters.market, parameters.interval, series.start_ms == page_start_ms, std::move(series.candles)};
  if (can_continue && series.start_ms > start_ms && series.has_earlier_blocks) page.next_cursor = series.start_ms;
  return HttpResponse{.body = encode_json_message(HeightField{series.height}, UnverifiedField{}, page)};
}

// Sets the first three fields of `list`, and returns the trades of the markets in `range`.
std::map<std::uint32_t, TradeSummary> summarize_window(const QuerySource& source, history_index::RecordRange range,
                                                       TickerList& list) {
  ResultsReader& reader = *source.results;
  const ExecutionHeader& header = source.state->get_header();
  const auto scan_series = [&](Series series, UnixTimeMs start_ms, UnixTimeMs end_ms) {
    range = {series, range.first_market, range.end_market, start_ms, end_ms};
    return reader.get_index().scan_records(reader.get_history(), range, reader.find_height_before(end_ms, header));
  };
  list.start_ms = round_time_down(header.time_ms - std::min(header.time_ms, kTickerWindowMs), kMinuteMs);
  std::deque<history_index::RecordScan> scans;
  // A record cannot be split, so an incomplete window starts again at its first whole minute.
  for (list.is_complete = true;; list.is_complete = false, scans.clear()) {
    const UnixTimeMs next_hour_ms = round_time_up(list.start_ms, kHourMs);
    const UnixTimeMs first_hour_ms = next_hour_ms <= header.time_ms ? next_hour_ms : UINT64_MAX;
    if (first_hour_ms != UINT64_MAX) scans.push_front(scan_series(Series::hour_trades, first_hour_ms, UINT64_MAX));
    if (scans.empty() || scans.front().covered_from_ms <= first_hour_ms)
      scans.push_front(scan_series(Series::minute_trades, list.start_ms, first_hour_ms));
    const UnixTimeMs covered_from_ms = std::min(scans.front().covered_from_ms, header.time_ms + 1);
    if (covered_from_ms <= list.start_ms) break;
    list.start_ms = round_time_up(covered_from_ms, kMinuteMs);
  }
  list.trade_height = scans.back().height;
  std::map<std::uint32_t, TradeSummary> summaries;
  for (const history_index::RecordScan& scan : scans) {
    for (const auto& record : scan.records) summaries[record.key.market].append_trades(record.get_trades());
  }
  return summaries;
}

Ticker make_ticker(const QuerySource& source, const exchange::MarketInfo& info, const TradeSummary& trades) {
  const exchange::ExchangeConfig& config = source.get_config();
  const exchange::BookInfo book = source.get_exchange().find_book(info.market, 1).value_or(exchange::BookInfo{});
  const auto get_if_traded = [&](exchange::Price price) {
    return trades.trade_count != 0 ? std::optional{price} : std::nullopt;
  };
  const auto get_best_level = [](const auto& levels) {
    return levels.empty() ? std::nullopt : std::optional{levels.front()};
  };
  return {.market = info.market,
          .symbol = config.markets.at(info.market.value).symbol,
          .status = info.status,
          .last_price = get_if_traded(trades.close),
          .best_bid = get_best_level(book.bids),
          .best_ask = get_best_level(book.asks),
          .mark_price = info.mark_price,
          .oracle_price = info.oracle_price,
          .open_24h = get_if_traded(trades.open),
          .high_24h = get_if_traded(trades.high),
          .low_24h = get_if_traded(trades.low),
          .volume_24h = trades.volume,
          .notional_24h = trades.notional,
          .trade_count_24h = trades.trade_count,
          .open_interest = info.open_interest,
          .funding_rate_ppm = info.funding_rate_ppm,
          .predicted_funding_rate_ppm = info.predicted_funding_rate_ppm,
          .next_funding_time_ms = round_time_up(source.state->get_header().time_ms + 1, config.funding_interval_ms)};
}

QueryResult list_tickers(const QuerySource& source, const TickerParameters& parameters) {
  if (auto error = source.check_market(parameters.market)) return *error;
  std::vector<exchange::MarketInfo> markets = source.get_exchange().list_markets();
  if (parameters.market) markets = {markets.at(parameters.market->value)};
  TickerList list;
  auto summaries = summarize_window(
      source, {.first_market = markets.front().market.value, .end_market = markets.back().market.value + 1U}, list);
  for (const exchange::MarketInfo& info : markets)
    list.tickers.push_back(make_ticker(source, info, summaries[info.market.value]));
  return source.make_response(list);
}

}  // namespace

void add_market_data_routes(const QueryRouter& router) {
  router.add_state_route("/v1/markets/{market}/candles", list_candles);
  router.add_state_route("/v1/tickers", list_tickers);
}

}  // namespace furrow::gateway
