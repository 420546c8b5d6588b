#include "gateway/event_filter.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

using Kind = StreamKey::Kind;

// Returns the content for `key`, after recording that it draws on `page_index`, or null if `key` is not selected.
StreamContent* select_content(StreamContents& contents, StreamKey key, std::uint32_t page_index) {
  const auto entry = contents.find(key);
  if (entry == contents.end()) return nullptr;
  std::vector<std::uint32_t>& page_indexes = entry->second.page_indexes;
  if (page_indexes.empty() || page_indexes.back() != page_index) page_indexes.push_back(page_index);
  return &entry->second;
}

void route_event(const exchange::Event& event, std::uint32_t page_index, StreamContents& contents) {
  const auto add_event = [&](StreamKey key) {
    if (StreamContent* content = select_content(contents, key, page_index)) content->events.push_back(event);
  };
  exchange::for_each_account(event, [&](exchange::AccountId account, exchange::AccountSequence /*sequence*/) {
    add_event({Kind::account, account.value});
  });
  exchange::for_each_book_change(event, [&](exchange::MarketId market, exchange::Side side, exchange::Price price,
                                            exchange::SignedQuantity change) {
    if (StreamContent* content = select_content(contents, {Kind::book, market.value}, page_index)) {
      content->book_changes.push_back({side, price, change});
    }
  });
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
    add_event({Kind::market_trades, fill->market.value});
    add_event({Kind::all_trades});
    add_event({Kind::account_fills, fill->maker.account.id.value});
    add_event({Kind::account_fills, fill->taker.account.id.value});
  }
}

std::vector<BookChange> sum_by_level(std::vector<BookChange> changes) {
  const auto get_level = [](const BookChange& change) { return std::pair{change.side, change.price}; };
  // Execution order within a level keeps each partial sum a difference of two level quantities, which cannot overflow.
  std::ranges::stable_sort(changes, {}, get_level);
  std::vector<BookChange> sums;
  for (const BookChange& change : changes) {
    if (sums.empty() || get_level(sums.back()) != get_level(change)) sums.push_back({change.side, change.price});
    sums.back().quantity_change += change.quantity_change;
  }
  std::erase_if(sums, [](const BookChange& sum) { return sum.quantity_change == 0; });
  return sums;
}

}  // namespace

std::optional<StreamKey> resolve_stream(const Stream& stream, const exchange::ExchangeReader& exchange) {
  if (const auto* book = std::get_if<BookStream>(&stream)) return StreamKey{Kind::book, book->market.value};
  if (const auto* trades = std::get_if<TradeStream>(&stream)) {
    return trades->market ? StreamKey{Kind::market_trades, trades->market->value} : StreamKey{Kind::all_trades};
  }
  const auto account = exchange.find_account_id(std::get<AccountStream>(stream).key);
  return account ? std::optional{StreamKey{Kind::account, account->value}} : std::nullopt;
}

void filter_events(const ResultPages& pages, StreamContents& contents) {
  if (contents.empty()) return;
  for_each_receipt(pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    for_each_encoded<exchange::Event>(receipt.encoded_events,
                                      [&](const exchange::Event& event) { route_event(event, page_index, contents); });
  });
  for (auto& [key, content] : contents) content.book_changes = sum_by_level(std::move(content.book_changes));
}

StreamContent filter_events(const ResultPages& pages, StreamKey key) {
  StreamContents contents{{key, {}}};
  filter_events(pages, contents);
  return std::move(contents.at(key));
}

EventProof make_event_proof(const ProvenResults& block, const StreamContent& content) {
  EventProof proof{block.finality};
  proof.pages.reserve(content.page_indexes.size());
  for (const std::uint32_t index : content.page_indexes) proof.pages.push_back(make_page_proof(*block.results, index));
  return proof;
}

}  // namespace furrow::gateway
