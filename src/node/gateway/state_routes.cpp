#include "gateway/event_filter.h"
#include "gateway/routes.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxBookDepth = 10'000;
constexpr std::size_t kMaxOrdersPerPage = 1'000;
constexpr std::size_t kMaxFillsPerPage = 1'000;

struct AccountParameters {
  PublicKey key;
  FURROW_RECORD(AccountParameters, key)
};

struct OrderListParameters {
  PublicKey key;
  exchange::ClientOrderId cursor;
  std::uint32_t limit = 100;
  FURROW_RECORD(OrderListParameters, key, cursor, limit)
};

struct ClientOrderParameters {
  PublicKey key;
  exchange::ClientOrderId client_order_id;
  FURROW_RECORD(ClientOrderParameters, key, client_order_id)
};

struct OrderParameters {
  exchange::OrderId order_id;
  FURROW_RECORD(OrderParameters, order_id)
};

struct BookParameters {
  exchange::MarketId market;
  std::uint32_t depth = 100;
  FURROW_RECORD(BookParameters, market, depth)
};

struct FillListParameters {
  PublicKey key;
  std::optional<Height> cursor;
  std::uint32_t limit = 100;
  bool proofs = false;
  FURROW_RECORD(FillListParameters, key, cursor, limit, proofs)
};

struct PositionList {
  std::vector<exchange::PositionInfo> positions;
  FURROW_RECORD(PositionList, positions)
};

struct BlockFills {
  Height height;
  UnixTimeMs time_ms = 0;
  std::vector<exchange::Fill> fills;
  std::optional<EventProof> proof;
  FURROW_RECORD(BlockFills, height, time_ms, fills, proof)
};

struct FillPage {
  exchange::AccountId account;
  std::vector<BlockFills> blocks;  // The latest first.
  std::optional<Height> next_cursor;
  FURROW_RECORD(FillPage, account, blocks, next_cursor)
};

template <typename T>
HttpResponse make_record_response(const QuerySource& source, const T& record) {
  return make_response_at(source.get_height(), record);
}

HttpResponse report_missing(const QuerySource& source, std::string_view subject) {
  return make_error_response(ErrorCode::not_found, fmt::format("no {} at height {}", subject, source.get_height()));
}

// Adapts a query of one account, so that it takes the account's key.
template <typename Parameters, HttpResponse (*AnswerQuery)(const QuerySource&, exchange::AccountId, const Parameters&)>
HttpResponse resolve_account(const QuerySource& source, const Parameters& parameters) {
  const auto account = source.get_exchange().find_account_id(parameters.key);
  if (!account) return report_missing(source, fmt::format("account with key {}", parameters.key));
  return AnswerQuery(source, *account, parameters);
}

HttpResponse get_account(const QuerySource& source, exchange::AccountId account,
                         const AccountParameters& /*parameters*/) {
  return make_record_response(source, source.get_exchange().find_account(account).value());
}

HttpResponse list_positions(const QuerySource& source, exchange::AccountId account,
                            const AccountParameters& /*parameters*/) {
  return make_record_response(source, PositionList{source.get_exchange().find_account(account).value().positions});
}

HttpResponse list_orders(const QuerySource& source, exchange::AccountId account,
                         const OrderListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxOrdersPerPage)) return *error;
  return make_record_response(source,
                              source.get_exchange().list_open_orders(account, parameters.cursor, parameters.limit));
}

HttpResponse get_client_order(const QuerySource& source, exchange::AccountId account,
                              const ClientOrderParameters& parameters) {
  const auto order = source.get_exchange().find_client_order(account, parameters.client_order_id);
  if (!order) {
    return report_missing(source, fmt::format("open order with client_order_id {}", parameters.client_order_id));
  }
  return make_record_response(source, *order);
}

HttpResponse get_order(const QuerySource& source, const OrderParameters& parameters) {
  const auto order = source.get_exchange().find_order(parameters.order_id);
  if (!order) return report_missing(source, fmt::format("open order with order_id {}", parameters.order_id));
  return make_record_response(source, *order);
}

HttpResponse get_book(const QuerySource& source, const BookParameters& parameters) {
  if (auto error = check_count("depth", parameters.depth, kMaxBookDepth)) return *error;
  const auto book = source.get_exchange().find_book(parameters.market, parameters.depth);
  if (!book) return report_missing(source, fmt::format("market {}", parameters.market));
  return make_record_response(source, *book);
}

HttpResponse list_markets(const QuerySource& source, const NoParameters& /*parameters*/) {
  const auto& configs = source.chain.get_genesis().exchange.markets;
  std::vector<std::string> markets;
  for (const exchange::MarketInfo& info : source.get_exchange().list_markets()) {
    markets.push_back(json::format_merged(info, configs.at(info.market.value)));
  }
  const std::string height = json::format_record(source.get_height());
  return {.body = fmt::format(R"({{"height":{},"markets":[{}]}})", height, fmt::join(markets, ","))};
}

BlockFills collect_fills(const ProvenResults& block, exchange::AccountId account, bool includes_proof) {
  const StreamContent content = filter_events(block.results->pages, {StreamKey::Kind::account_fills, account.value});
  BlockFills result{block.header.height, block.header.time_ms};
  for (const exchange::Event& event : content.events) result.fills.push_back(std::get<exchange::Fill>(event));
  if (includes_proof) result.proof = make_event_proof(block, content);
  return result;
}

// Follows the links from each fill to the account's previous block with a fill, so it reads no other block.
HttpResponse list_fills(const QuerySource& source, exchange::AccountId account, const FillListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxFillsPerPage)) return *error;
  FillPage page{account};
  Height height = parameters.cursor.value_or(source.get_exchange().find_account(account).value().last_fill_height);
  if (height > source.get_height()) return report_missing(source, fmt::format("block for cursor {}", height));
  ReadBudget budget;
  for (std::size_t fill_count = 0; height != Height{} && fill_count < parameters.limit && !budget.is_exhausted();) {
    const Result<ProvenResults> block = source.results->read_results(height);
    if (!block && !page.blocks.empty()) break;
    if (!block) return make_error_response(ErrorCode::history_unavailable, block.error().message);
    budget.charge_block(*block);
    const auto& fills = page.blocks.emplace_back(collect_fills(*block, account, parameters.proofs)).fills;
    if (fills.empty() || block->header.height != height) {
      return make_error_response(ErrorCode::malformed,
                                 fmt::format("cursor {} is not a height with a fill of the account", height));
    }
    fill_count += fills.size();
    height = (fills[0].maker.account.id == account ? fills[0].maker : fills[0].taker).previous_fill_height;
  }
  if (height != Height{}) page.next_cursor = height;
  return make_record_response(source, page);
}

}  // namespace

void add_state_routes(Router& router, Environment& environment) {
  const auto add_route = [&](std::string_view pattern, auto answer_query) {
    add_query_route(router, environment, QueryKind::current_state, pattern, answer_query);
  };
  add_route("/v1/markets", list_markets);
  add_route("/v1/markets/{market}/book", get_book);
  add_route("/v1/orders/{order_id}", get_order);
  add_route("/v1/accounts/{key}", resolve_account<AccountParameters, get_account>);
  add_route("/v1/accounts/{key}/positions", resolve_account<AccountParameters, list_positions>);
  add_route("/v1/accounts/{key}/orders", resolve_account<OrderListParameters, list_orders>);
  add_route("/v1/accounts/{key}/orders/{client_order_id}", resolve_account<ClientOrderParameters, get_client_order>);
  add_route("/v1/accounts/{key}/fills", resolve_account<FillListParameters, list_fills>);
}

}  // namespace furrow::gateway
