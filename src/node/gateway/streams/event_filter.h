#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "messages/committed_history.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// A stream with its account key resolved.
struct StreamKey {
  enum class Kind : std::uint8_t {
    missing_account,
    account,
    account_fills,
    book,
    market_trades,
    all_trades,
    market_prices,
    all_prices,
    withdrawals,
    blocks,  // Every block has content for it, which is empty because a frame reads the pages itself.
    state    // A state or candle stream. It has no events.
  };
  Kind kind{};
  std::uint32_t id = 0;  // An AccountId, a MarketId, or 0.

  auto operator<=>(const StreamKey&) const = default;
  friend std::size_t hash_value(const StreamKey& key) {
    return std::size_t{key.id} << 4U | static_cast<std::size_t>(key.kind);
  }
};

[[nodiscard]] StreamKey get_market_stream_key(exchange::MarketStreamKind kind,
                                              std::optional<exchange::MarketId> market);
// An account that does not exist in `exchange` gives Kind::missing_account, which has no content.
[[nodiscard]] StreamKey resolve_stream(const Stream& stream, const exchange::ExchangeReader& exchange);

// One stream's part of one block.
struct StreamContent {
  std::vector<exchange::Event> events;
  std::vector<BookChange> book_changes;  // Net and non-zero, ordered by side and price.
  std::vector<std::uint32_t> page_indexes;

  [[nodiscard]] bool is_empty() const { return events.empty() && book_changes.empty(); }
  // Pages are added in ascending order.
  void add_page(std::uint32_t page_index) {
    if (page_indexes.empty() || page_indexes.back() != page_index) page_indexes.push_back(page_index);
  }
};
using StreamContents = std::map<StreamKey, StreamContent>;
using StreamKeySet = boost::unordered_flat_set<StreamKey>;

// Returns the content of each of `keys` that has any. `pages` are this node's own or verified results.
[[nodiscard]] StreamContents filter_events(const ResultPages& pages, const StreamKeySet& keys);
[[nodiscard]] StreamContent filter_events(const ResultPages& pages, StreamKey key);

// `changes` are in execution order. Returns them as in StreamContent::book_changes.
[[nodiscard]] std::vector<BookChange> sum_by_level(std::vector<BookChange> changes);

[[nodiscard]] EventProof make_event_proof(const ProvenResults& block, const StreamContent& content);

}  // namespace furrow::gateway
