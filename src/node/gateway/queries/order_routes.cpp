#include "gateway/queries/account_history.h"
#include "gateway/queries/closed_order.h"
#include "gateway/queries/fill_summary.h"
#include "gateway/routes.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxOrdersPerPage = 1'000;

struct OrderListParameters {
  PublicKey key;
  exchange::ClientOrderId cursor;
  std::uint32_t limit = 100;
  FURROW_RECORD(OrderListParameters, key, cursor, limit)
};

struct ClientOrderParameters {
  PublicKey key;
  exchange::ClientOrderId client_order_id;
  bool proofs = false;
  FURROW_RECORD(ClientOrderParameters, key, client_order_id, proofs)
};

struct OrderParameters {
  exchange::OrderId order_id;
  bool proofs = false;
  FURROW_RECORD(OrderParameters, order_id, proofs)
};

struct StatusField {
  OrderStatus status{};
  FURROW_RECORD(StatusField, status)
};

QueryResult list_orders(const QuerySource& source, exchange::AccountId account, const OrderListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxOrdersPerPage)) return *error;
  return source.make_response(source.get_exchange().list_open_orders(account, parameters.cursor, parameters.limit));
}

FillSummary summarize_fills(const QuerySource& source, const auto& order) {
  const std::optional<exchange::Quantity> filled_quantity = order.filled_quantity;
  if (!filled_quantity) return {};
  BlockSearch search{*source.results, {}, source.get_height()};
  return read_fill_summary(search, {order.account, order.order_id, order.client_order_id}, *filled_quantity);
}

QueryResult describe_open_order(const QuerySource& source, const exchange::OrderInfo& order) {
  return source.make_response(StatusField{OrderStatus::open}, order, summarize_fills(source, order));
}

QueryResult get_order(const QuerySource& source, const OrderParameters& parameters) {
  const exchange::OrderId order_id = parameters.order_id;
  if (const auto order = source.get_exchange().find_order(order_id)) {
    return describe_open_order(source, *order);
  }
  if (order_id.value == 0 || order_id > source.get_exchange().get_totals().last_order_id) {
    return source.report_missing(fmt::format("order with order_id {}", order_id));
  }
  Result<ClosedOrder> order = read_closed_order(*source.results, order_id, source.get_height());
  if (!order) return report_unavailable(order.error());
  if (!parameters.proofs) order->proof.reset();
  return source.make_response(*order, summarize_fills(source, *order));
}

QueryResult get_client_order(const QuerySource& source, exchange::AccountId account,
                             const ClientOrderParameters& parameters) {
  if (const auto order = source.get_exchange().find_client_order(account, parameters.client_order_id)) {
    return describe_open_order(source, *order);
  }
  auto answer = find_closed_client_order(*source.results, account, parameters.client_order_id, source.get_height());
  if (!answer) return report_unavailable(answer.error());
  if (!*answer) return source.report_missing(fmt::format("order with client_order_id {}", parameters.client_order_id));
  ClosedClientOrder& closed = **answer;
  if (!parameters.proofs) closed.order.proof.reset();
  FillSummary fills = summarize_fills(source, closed.order);
  add_earlier_firings(*source.results, closed, fills);
  return source.make_response(closed.order, fills);
}

}  // namespace

void add_order_routes(const QueryRouter& router) {
  router.add_state_route("/v1/orders/{order_id}", get_order);
  router.add_state_route("/v1/accounts/{key}/orders", resolve_account<OrderListParameters, list_orders>);
  router.add_state_route("/v1/accounts/{key}/orders/{client_order_id}",
                         resolve_account<ClientOrderParameters, get_client_order>);
  router.add_state_route("/v1/accounts/{key}/order-history",
                         resolve_account<AccountHistoryParameters, list_order_history>);
  router.add_state_route("/v1/accounts/{key}/trigger-history",
                         resolve_account<TriggerHistoryParameters, list_trigger_history>);
}

}  // namespace furrow::gateway
