#include "gateway/queries/block_search.h"
#include "gateway/routes.h"
#include "gateway/streams/event_filter.h"
#include "gateway/transport/compression.h"

namespace furrow::gateway {
namespace {

using KeyKind = history_index::Key::Kind;

constexpr std::size_t kMaxBookDepth = 10'000;
constexpr std::size_t kMaxEventsPerPage = 1'000;

struct MarketParameters {
  exchange::MarketId market;
  FURROW_RECORD(MarketParameters, market)
};

struct BookParameters {
  exchange::MarketId market;
  std::uint32_t depth = 100;
  FURROW_RECORD(BookParameters, market, depth)
};

struct EventListParameters {
  exchange::MarketId market;
  std::optional<Height> cursor;
  std::uint32_t limit = 100;
  bool proofs = false;
  bool events = true;
  FURROW_RECORD(EventListParameters, market, cursor, limit, proofs, events)
};

struct BlockEvents {
  Height height;
  UnixTimeMs time_ms = 0;
  std::vector<exchange::Event> events;
  std::optional<EventProof> proof;
  FURROW_RECORD(BlockEvents, height, time_ms, events, proof)
};

struct EventPage {
  exchange::MarketId market;
  std::vector<BlockEvents> blocks;  // The latest first.
  std::optional<Height> next_cursor;
  FURROW_RECORD(EventPage, market, blocks, next_cursor)
};

QueryResult report_missing_market(const QuerySource& source, exchange::MarketId market) {
  return source.report_missing(fmt::format("market {}", market));
}

QueryResult list_markets(const QuerySource& source, const NoParameters& /*parameters*/) {
  const auto& configs = source.get_config().markets;
  std::vector<std::string> markets;
  for (const exchange::MarketInfo& info : source.get_exchange().list_markets()) {
    markets.push_back(json::format_merged(info, configs.at(info.market.value)));
  }
  const std::string height = json::format_record(source.get_height());
  return add_gzip_body(
      {.body = fmt::format(R"({{"height":{},"is_verified":false,"markets":[{}]}})", height, fmt::join(markets, ","))});
}

QueryResult get_market(const QuerySource& source, const MarketParameters& parameters) {
  const auto& configs = source.get_config().markets;
  const std::size_t index = parameters.market.value;
  if (index >= configs.size()) return report_missing_market(source, parameters.market);
  return source.make_response(source.get_exchange().list_markets().at(index), configs[index]);
}

QueryResult get_book(const QuerySource& source, const BookParameters& parameters) {
  if (auto error = check_count("depth", parameters.depth, kMaxBookDepth)) return *error;
  const auto book = source.get_exchange().find_book(parameters.market, parameters.depth);
  return book ? source.make_response(*book) : report_missing_market(source, parameters.market);
}

// The pages are those of the whole stream, which prove that the block has no further event of `key`.
StreamContent collect_events(const ProvenResults& block, const history_index::Key& key, StreamKey stream_key) {
  StreamContent content = filter_events(block.results->pages, stream_key);
  std::erase_if(content.events,
                [&](const exchange::Event& event) { return history_index::find_market_key(event) != key; });
  return content;
}

template <KeyKind Kind>
QueryResult list_events(const QuerySource& source, const EventListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxEventsPerPage)) return *error;
  if (parameters.market >= source.get_config().get_end_market()) {
    return report_missing_market(source, parameters.market);
  }
  const Height cursor = parameters.cursor.value_or(source.get_height());
  if (cursor > source.get_height()) return source.report_missing(fmt::format("block for cursor {}", cursor));
  const history_index::Key key{Kind, parameters.market.value};
  using enum exchange::MarketStreamKind;
  const StreamKey stream_key = get_market_stream_key(Kind == KeyKind::trade ? trades : prices, parameters.market);
  BlockSearch search{*source.results, {key}, cursor};
  EventPage page{parameters.market};
  for (std::size_t event_count = 0; event_count < parameters.limit;) {
    const auto block = search.read_previous_block();
    if (!block && search.get_cursor() == cursor) return report_unavailable(block.error());
    if (!block || !*block) break;
    StreamContent content = collect_events(**block, key, stream_key);
    if (content.is_empty()) continue;
    event_count += content.events.size();
    page.blocks.push_back({(*block)->header.height, (*block)->header.time_ms});
    if (parameters.events) page.blocks.back().events = std::move(content.events);
    if (parameters.proofs) page.blocks.back().proof = make_event_proof(**block, content);
  }
  if (search.get_cursor() != Height{}) page.next_cursor = search.get_cursor();
  return source.make_response(page);
}

}  // namespace

void add_market_routes(const QueryRouter& router) {
  router.add_state_route("/v1/markets", list_markets);
  router.add_state_route("/v1/markets/{market}", get_market);
  router.add_state_route("/v1/markets/{market}/book", get_book);
  router.add_state_route("/v1/markets/{market}/trades", list_events<KeyKind::trade>);
  router.add_state_route("/v1/markets/{market}/mark-prices", list_events<KeyKind::mark_price>);
  router.add_state_route("/v1/markets/{market}/funding", list_events<KeyKind::funding>);
}

}  // namespace furrow::gateway
