#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "messages/committed_history.h"
#include "protocol/client_frames.h"

namespace furrow::gateway {

// A stream with its account key resolved.
struct StreamKey {
  enum class Kind : std::uint8_t { account, account_fills, book, market_trades, all_trades };
  Kind kind{};
  std::uint32_t id = 0;  // An AccountId, a MarketId, or 0.

  bool operator==(const StreamKey&) const = default;
  friend std::size_t hash_value(const StreamKey& key) {
    return std::size_t{key.id} << 3U | static_cast<std::size_t>(key.kind);
  }
};

// Returns nothing for an account that does not exist in `exchange`.
[[nodiscard]] std::optional<StreamKey> resolve_stream(const Stream& stream, const exchange::ExchangeReader& exchange);

// One stream's part of one block.
struct StreamContent {
  std::vector<exchange::Event> events;
  std::vector<BookChange> book_changes;  // Net and non-zero, ordered by side and price.
  std::vector<std::uint32_t> page_indexes;

  [[nodiscard]] bool is_empty() const { return events.empty() && book_changes.empty(); }
};
using StreamContents = boost::unordered_flat_map<StreamKey, StreamContent>;

// Fills the content of each key of `contents`, decoding each event once.
void filter_events(const ResultPages& pages, StreamContents& contents);
[[nodiscard]] StreamContent filter_events(const ResultPages& pages, StreamKey key);

[[nodiscard]] EventProof make_event_proof(const ProvenResults& block, const StreamContent& content);

}  // namespace furrow::gateway
