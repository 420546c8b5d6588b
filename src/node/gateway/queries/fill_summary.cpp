#include "gateway/queries/fill_summary.h"

#include <ranges>

#include "gateway/streams/event_filter.h"

namespace furrow::gateway {
namespace {

// Accounts for an order's filled lots from its latest event to its earliest. A resting order fills at its own price, so
// only the last fill and the creation of each order id with a fill are needed.
class NotionalTrace {
 public:
  NotionalTrace(const history_index::OrderIds& order, exchange::Quantity filled_quantity)
      : order_{order},
        awaited_order_id_{order.order_id},
        filled_lots_{filled_quantity.value},
        remaining_lots_{filled_lots_} {}

  bool operator==(const NotionalTrace&) const = default;
  [[nodiscard]] bool is_complete() const { return remaining_lots_ == 0; }
  // The order whose creation comes next. Without one, the next event is the last fill of an order that was replaced.
  [[nodiscard]] std::optional<exchange::OrderId> get_awaited_order_id() const { return awaited_order_id_; }

  void apply_events(std::span<const exchange::Event> events) {
    for (const exchange::Event& event : std::views::reverse(events)) {
      if (is_complete()) return;
      std::visit([&](const auto& alternative) { apply_event(alternative); }, event);
    }
  }

  [[nodiscard]] FillSummary make_summary() const {
    FillSummary summary{static_cast<exchange::Amount>(std::min<Notional>(notional_, INT64_MAX))};
    if (filled_lots_ == 0) return summary;
    summary.average_fill_price = {static_cast<std::uint32_t>((notional_ + filled_lots_ / 2) / filled_lots_)};
    return summary;
  }

 private:
  using Notional = __uint128_t;

  void apply_event(const auto& /*other*/) {}
  void apply_event(const exchange::OrderPlaced& placed) { apply_creation(placed); }
  void apply_event(const exchange::OrderReplaced& replaced) {
    if (replaced.order_id != replaced.old_order_id) apply_creation(replaced);
  }

  void apply_event(const exchange::Fill& fill) {
    const auto is_order = [this](const exchange::FillParty& party) {
      return party.account.id == order_.account && party.client_order_id == order_.client_order_id &&
             party.order_id.value != 0;
    };
    if (awaited_order_id_ || !(is_order(fill.maker) || is_order(fill.taker))) return;
    add_lots(fill.price, fill.quantity.value);
    if (is_order(fill.maker)) awaited_order_id_ = fill.maker.order_id;
  }

  // An order's fills as a taker precede the event that creates it.
  void apply_creation(const auto& creation) {
    if (creation.order_id != awaited_order_id_) return;
    add_lots(creation.price, remaining_lots_ - creation.filled_quantity.value);
    awaited_order_id_.reset();
  }

  void add_lots(exchange::Price price, std::uint64_t lots) {
    notional_ += Notional{price.value} * lots;
    remaining_lots_ -= lots;
  }

  history_index::OrderIds order_;
  std::optional<exchange::OrderId> awaited_order_id_;
  std::uint64_t filled_lots_;
  std::uint64_t remaining_lots_;
  Notional notional_ = 0;
};

}  // namespace

FillSummary read_fill_summary(BlockSearch& search, const history_index::OrderIds& order,
                              exchange::Quantity filled_quantity, std::span<const exchange::Event> later_events) {
  NotionalTrace trace{order, filled_quantity};
  trace.apply_events(later_events);
  while (!trace.is_complete()) {
    if (const std::optional<exchange::OrderId> order_id = trace.get_awaited_order_id()) {
      search.set_keys({});
      search.include_creation(*order_id);
    } else {
      search.set_keys({history_index::make_client_order_key(order.account, order.client_order_id)});
      search.exclude_creation();
    }
    const auto block = search.read_previous_block();
    if (!block || !*block) return {};
    const auto events = filter_events((*block)->results->pages, {StreamKey::Kind::account, order.account.value}).events;
    const NotionalTrace previous_trace = trace;
    trace.apply_events(events);
    if (trace == previous_trace) search.refund_collision(**block);
  }
  return trace.make_summary();
}

}  // namespace furrow::gateway
