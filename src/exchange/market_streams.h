#pragma once

#include <span>

#include "exchange/markets.h"

namespace furrow::exchange {

// Counts one block's events by market stream, and ends the block with their MarketStreamAdvanced events. It keeps
// nothing between blocks.
class MarketStreamCounter {
 public:
  void begin_block();
  void count_events(std::span<const Event> events);
  // Also stores the block's height as the latest of each stream that had events.
  void end_block(Globals& globals, Markets& markets, std::vector<Event>& events);

 private:
  struct Counts {
    std::vector<std::uint32_t> event_counts = std::vector<std::uint32_t>(kMaxMarketCount);  // By market.
    std::vector<MarketId> markets;                                                          // Those with events.
  };

  std::array<Counts, 2> counts_;  // By MarketStreamKind.
};

}  // namespace furrow::exchange
