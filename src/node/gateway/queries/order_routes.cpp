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
  bool allow_stalled = false;
  FURROW_RECORD(OrderListParameters, key, cursor, limit, allow_stalled)
};

struct ClientOrderParameters {
  PublicKey key;
  exchange::ClientOrderId client_order_id;
  bool proofs = false;
  bool allow_stalled = false;
  FURROW_RECORD(ClientOrderParameters, key, client_order_id, proofs, allow_stalled)
};

struct OrderParameters {
  exchange::OrderId order_id;
  bool proofs = false;
  bool allow_stalled = false;
  FURROW_RECORD(OrderParameters, order_id, proofs, allow_stalled)
};

struct StatusField {
  OrderStatus status{};
  FURROW_RECORD(StatusField, status)
};

HttpResponse list_orders(const QuerySource& source, exchange::AccountId account,
                         const OrderListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxOrdersPerPage)) return *error;
  return source.make_response(source.get_exchange().list_open_orders(account, parameters.cursor, parameters.limit));
}

FillSummary summarize_fills(const QuerySource& source, exchange::OrderId order_id,
                            std::optional<exchange::Quantity> filled_quantity) {
  if (!filled_quantity) return {};
  return read_fill_summary(*source.results, order_id, *filled_quantity, source.get_height());
}

HttpResponse describe_open_order(const QuerySource& source, const exchange::OrderInfo& order) {
  return source.make_response(StatusField{OrderStatus::open}, order,
                              summarize_fills(source, order.order_id, order.filled_quantity));
}

HttpResponse get_order(const QuerySource& source, const OrderParameters& parameters) {
  const exchange::OrderId order_id = parameters.order_id;
  if (const auto order = source.get_exchange().find_order(order_id)) {
    return describe_open_order(source, *order);
  }
  if (order_id.value == 0 || order_id > source.get_exchange().get_totals().last_order_id) {
    return source.report_never_created(fmt::format("order with order_id {}", order_id), parameters.allow_stalled);
  }
  Result<ClosedOrder> order = read_closed_order(*source.results, order_id, source.get_height());
  if (!order) return report_unavailable(order.error());
  if (!parameters.proofs) order->proof.reset();
  return source.make_response(*order, summarize_fills(source, order_id, order->filled_quantity));
}

HttpResponse get_client_order(const QuerySource& source, exchange::AccountId account,
                              const ClientOrderParameters& parameters) {
  if (const auto order = source.get_exchange().find_client_order(account, parameters.client_order_id)) {
    return describe_open_order(source, *order);
  }
  const auto order_id = find_closed_order_id(*source.results, account, parameters.client_order_id, source.get_height());
  if (!order_id) return report_unavailable(order_id.error());
  if (!*order_id)
    return source.report_never_created(fmt::format("order with client_order_id {}", parameters.client_order_id),
                                       parameters.allow_stalled);
  return get_order(source, {**order_id, parameters.proofs});
}

}  // namespace

void add_order_routes(Router& router, Environment& environment) {
  const QueryRoutes routes{router, environment, QueryKind::current_state};
  routes.add_route("/v1/orders/{order_id}", get_order);
  routes.add_route("/v1/accounts/{key}/orders", resolve_account<OrderListParameters, list_orders>);
  routes.add_route("/v1/accounts/{key}/orders/{client_order_id}",
                   resolve_account<ClientOrderParameters, get_client_order>);
}

}  // namespace furrow::gateway
