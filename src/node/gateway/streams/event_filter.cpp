#include "gateway/streams/event_filter.h"

#include "gateway/committed_frames.h"
#include "gateway/streams/order_event_skipper.h"

namespace furrow::gateway {
namespace {

using Kind = StreamKey::Kind;

void route_event(const exchange::Event& event, std::uint32_t page_index, const StreamKeySet& keys,
                 StreamContents& contents) {
  const auto select_content = [&](StreamKey key) -> StreamContent* {
    if (!keys.contains(key)) return nullptr;
    StreamContent& content = contents[key];
    content.add_page(page_index);
    return &content;
  };
  const auto add_event = [&](StreamKey key) {
    if (StreamContent* content = select_content(key)) content->events.push_back(event);
  };
  exchange::for_each_account(event, [&](exchange::AccountId account, exchange::AccountSequence /*sequence*/) {
    add_event({Kind::account, account.value});
  });
  exchange::for_each_book_change(event, [&](exchange::MarketId market, exchange::Side side, exchange::Price price,
                                            exchange::SignedQuantity change) {
    if (StreamContent* content = select_content({Kind::book, market.value})) {
      content->book_changes.push_back({side, price, change});
    }
  });
  if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
    add_event({Kind::account_fills, fill->maker.account.id.value});
    add_event({Kind::account_fills, fill->taker.account.id.value});
  }
  if (const auto stream = exchange::find_market_stream(event)) {
    add_event(get_market_stream_key(stream->kind, stream->market));
    add_event(get_market_stream_key(stream->kind, std::nullopt));
  }
  if (std::holds_alternative<exchange::WithdrawalRecorded>(event)) add_event({Kind::withdrawals});
  // Its page proves that the stream's content is complete.
  if (const auto* advanced = std::get_if<exchange::MarketStreamAdvanced>(&event))
    select_content(get_market_stream_key(advanced->kind, advanced->market));
}

}  // namespace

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

StreamKey get_market_stream_key(exchange::MarketStreamKind kind, std::optional<exchange::MarketId> market) {
  const bool is_trades = kind == exchange::MarketStreamKind::trades;
  if (!market) return {is_trades ? Kind::all_trades : Kind::all_prices};
  return {is_trades ? Kind::market_trades : Kind::market_prices, market->value};
}

StreamKey resolve_stream(const Stream& stream, const exchange::ExchangeReader& exchange) {
  using exchange::MarketStreamKind;
  return std::visit(
      Overloaded{
          [&](const AccountStream& account) {
            const std::optional<exchange::AccountId> id = exchange.find_account_id(account.key);
            return id ? StreamKey{Kind::account, id->value} : StreamKey{Kind::missing_account};
          },
          [](const BookStream& book) { return StreamKey{Kind::book, book.market.value}; },
          [](const TradeStream& trades) { return get_market_stream_key(MarketStreamKind::trades, trades.market); },
          [](const PriceStream& prices) { return get_market_stream_key(MarketStreamKind::prices, prices.market); },
          [](const BlockStream& /*blocks*/) { return StreamKey{Kind::blocks}; },
          [](const WithdrawalStream& /*withdrawals*/) { return StreamKey{Kind::withdrawals}; },
          [](const CandleStream& /*candles*/) { return StreamKey{Kind::state}; },
          [](const StateStream& /*state*/) { return StreamKey{Kind::state}; }},
      stream);
}

StreamContents filter_events(const ResultPages& pages, const StreamKeySet& keys) {
  StreamContents contents;
  exchange::Event event;
  for_each_receipt(pages, [&](const Receipt& receipt, std::uint32_t page_index) {
    // The bytes after the receipt spare the skipper a slower path.
    ByteView rest{receipt.encoded_events.data(), std::to_address(pages.bytes.end())};
    while (rest.data() < std::to_address(receipt.encoded_events.end())) {
      const std::optional<OrderEventSummary> order = summarize_order_event(rest);
      if (order && !keys.contains({Kind::account, order->account.value}) &&
          !keys.contains({Kind::book, order->market.value})) {
        rest = rest.subspan(order->size_bytes);
        continue;
      }
      Reader reader{rest};
      read_value(reader, event);
      if (!reader.has_failed()) route_event(event, page_index, keys, contents);
      rest = rest.last(reader.get_remaining_size());
    }
  });
  for (auto& [key, content] : contents) content.book_changes = sum_by_level(std::move(content.book_changes));
  std::erase_if(contents, [](const auto& entry) { return entry.second.is_empty(); });
  if (keys.contains({Kind::blocks})) contents.try_emplace({Kind::blocks});
  return contents;
}

StreamContent filter_events(const ResultPages& pages, StreamKey key) {
  return std::move(filter_events(pages, StreamKeySet{key})[key]);
}

EventProof make_event_proof(const ProvenResults& block, const StreamContent& content) {
  EventProof proof{block.finality};
  proof.pages.reserve(content.page_indexes.size());
  for (const std::uint32_t index : content.page_indexes) proof.pages.push_back(make_page_proof(*block.results, index));
  return proof;
}

}  // namespace furrow::gateway
