#include "exchange/market_streams.h"

#include <utility>

namespace furrow::exchange {

void MarketStreamCounter::begin_block() {
  for (Counts& counts : counts_) {
    for (const MarketId id : counts.markets) counts.event_counts[id.value] = 0;
    counts.markets.clear();
  }
}

void MarketStreamCounter::count_events(std::span<const Event> events) {
  for (const Event& event : events) {
    if (const std::optional<MarketStream> stream = find_market_stream(event)) {
      Counts& counts = counts_[static_cast<std::size_t>(stream->kind)];
      if (counts.event_counts[stream->market.value]++ == 0) counts.markets.push_back(stream->market);
    }
  }
}

void MarketStreamCounter::end_block(Globals& globals, Markets& markets, std::vector<Event>& events) {
  for (const MarketStreamKind kind : {MarketStreamKind::trades, MarketStreamKind::prices}) {
    Counts& counts = counts_[static_cast<std::size_t>(kind)];
    if (counts.markets.empty()) continue;
    std::ranges::sort(counts.markets);
    std::uint32_t total_count = 0;
    for (const MarketId id : counts.markets) {
      total_count += counts.event_counts[id.value];
      events.emplace_back(MarketStreamAdvanced{kind, id, counts.event_counts[id.value],
                                               markets.replace_stream_height({kind, id}, globals.height)});
    }
    Height& last_height = kind == MarketStreamKind::trades ? globals.last_trade_height : globals.last_price_height;
    events.emplace_back(
        MarketStreamAdvanced{kind, std::nullopt, total_count, std::exchange(last_height, globals.height)});
  }
}

}  // namespace furrow::exchange
