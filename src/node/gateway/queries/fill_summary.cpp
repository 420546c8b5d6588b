#include "gateway/queries/fill_summary.h"

#include <ranges>

#include "gateway/streams/event_filter.h"

namespace furrow::gateway {
namespace {

using Notional = __uint128_t;

bool has_client_order_id(const exchange::FillParty& party, const history_index::OrderIds& order) {
  return party.account.id == order.account && party.client_order_id == order.client_order_id &&
         party.order_id.value != 0;
}

bool is_fill_of(const exchange::Fill& fill, const history_index::OrderIds& order) {
  return has_client_order_id(fill.maker, order) || has_client_order_id(fill.taker, order);
}

FillSummary make_fill_summary(Notional notional, std::uint64_t filled_lots) {
  FillSummary summary{static_cast<exchange::Amount>(std::min<Notional>(notional, INT64_MAX))};
  if (filled_lots == 0) return summary;
  summary.average_fill_price = {static_cast<std::uint32_t>((notional + filled_lots / 2) / filled_lots)};
  return summary;
}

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

  [[nodiscard]] FillSummary make_summary() const { return make_fill_summary(notional_, filled_lots_); }

 private:
  void apply_event(const auto& /*other*/) {}
  void apply_event(const exchange::OrderPlaced& placed) { apply_creation(placed); }
  void apply_event(const exchange::OrderReplaced& replaced) {
    if (replaced.order_id != replaced.old_order_id) apply_creation(replaced);
  }

  void apply_event(const exchange::Fill& fill) {
    if (awaited_order_id_ || !is_fill_of(fill, order_)) return;
    add_lots(fill.price, fill.quantity.value);
    if (has_client_order_id(fill.maker, order_)) awaited_order_id_ = fill.maker.order_id;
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

// Follows a closed order through its trigger order and that one's earlier firings, from the latest event to the
// earliest.
class FiringTrace {
 public:
  explicit FiringTrace(const ClosedClientOrder& closed)
      : order_{closed.order.account, closed.order.order_id, closed.order.client_order_id},
        trigger_id_{closed.trigger_id.value_or(exchange::TriggerId{})},
        stage_{closed.trigger_id ? Stage::placement : Stage::creation} {}

  bool operator==(const FiringTrace&) const = default;
  [[nodiscard]] bool is_complete() const { return stage_ == Stage::complete; }
  [[nodiscard]] bool has_earlier_firing() const { return has_earlier_firing_; }
  // True if the events that were not applied can show a firing. Only a reduce-only trigger order is armed again.
  [[nodiscard]] bool can_omit_firing() const {
    if (stage_ == Stage::complete) return false;
    return has_earlier_firing_ || stage_ == Stage::creation || (stage_ == Stage::placement && is_reduce_only_);
  }
  // Of the earlier firings.
  [[nodiscard]] std::uint64_t get_filled_lots() const { return filled_lots_; }
  [[nodiscard]] Notional get_notional() const { return notional_; }

  void select_blocks(BlockSearch& search) const {
    if (stage_ == Stage::creation) {
      search.set_keys({});
      search.include_creation(order_.order_id);
    } else {
      search.set_keys({history_index::make_client_order_key(order_.account, order_.client_order_id)});
      search.exclude_creation();
    }
  }

  // `events` are those of the order's account.
  void apply_events(std::span<const exchange::Event> events) {
    for (const exchange::Event& event : std::views::reverse(events))
      std::visit([&](const auto& alternative) { apply_event(alternative); }, event);
  }

 private:
  // The event that comes next.
  enum class Stage : std::uint8_t { creation, firing, placement, complete };

  void apply_event(const auto& /*other*/) {}
  void apply_event(const exchange::OrderPlaced& placed) {
    if (stage_ != Stage::creation || placed.order_id != order_.order_id) return;
    stage_ = placed.action_index == exchange::kNoActionIndex ? Stage::firing : Stage::complete;
  }

  // A replacement has its own terms, and so is no longer the trigger order's.
  void apply_event(const exchange::OrderReplaced& replaced) {
    if (stage_ == Stage::creation && replaced.order_id == order_.order_id && replaced.old_order_id != order_.order_id)
      stage_ = Stage::complete;
  }

  void apply_event(const exchange::TriggerOrderFired& fired) {
    if (stage_ == Stage::firing && fired.order.client_order_id == order_.client_order_id) {
      trigger_id_ = fired.order.trigger_id;
      stage_ = Stage::placement;
    }
    apply_trigger_end(fired.order);
  }

  void apply_event(const exchange::TriggerOrderCancelled& cancelled) { apply_trigger_end(cancelled.order); }

  void apply_trigger_end(const exchange::TriggerOrderInfo& trigger) {
    if (trigger.trigger_id == trigger_id_) is_reduce_only_ = trigger.is_reduce_only;
  }

  void apply_event(const exchange::TriggerOrderPlaced& placed) {
    if (stage_ != Stage::placement || placed.order.trigger_id != trigger_id_) return;
    // A new exit has no action_index either, but its quantity is 0.
    const bool is_rearmed = !placed.action_index && placed.order.quantity != exchange::Quantity{};
    has_earlier_firing_ |= is_rearmed;
    stage_ = is_rearmed ? Stage::firing : Stage::complete;
  }

  void apply_event(const exchange::Fill& fill) {
    if (stage_ != Stage::firing || !has_earlier_firing_ || !is_fill_of(fill, order_)) return;
    filled_lots_ += fill.quantity.value;
    notional_ += Notional{fill.price.value} * fill.quantity.value;
  }

  history_index::OrderIds order_;
  exchange::TriggerId trigger_id_;
  Stage stage_;
  bool has_earlier_firing_ = false;
  bool is_reduce_only_ = true;  // Of the trigger order `trigger_id_`, and true while that is unknown.
  std::uint64_t filled_lots_ = 0;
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

void add_earlier_firings(ResultsReader& reader, ClosedClientOrder& closed, FillSummary& summary) {
  ClosedOrder& order = closed.order;
  const history_index::Key trigger_key = history_index::make_trigger_key(order.account);
  if (!order.filled_quantity || !reader.get_index().find_candidate(trigger_key, {}, order.closed_height)) return;
  BlockSearch search{reader, {}, order.closed_height};
  FiringTrace trace{closed};
  while (!trace.is_complete()) {
    trace.select_blocks(search);
    const auto block = search.read_previous_block();
    if (!block || !*block) break;
    const FiringTrace previous_trace = trace;
    trace.apply_events(filter_events((*block)->results->pages, {StreamKey::Kind::account, order.account.value}).events);
    if (trace == previous_trace) search.refund_collision(**block);
  }
  if (trace.can_omit_firing()) {
    order.filled_quantity.reset();
    summary = {};
    return;
  }
  if (!trace.has_earlier_firing()) return;
  order.filled_quantity->value += trace.get_filled_lots();
  if (!summary.filled_notional) return;
  summary = make_fill_summary(static_cast<Notional>(*summary.filled_notional) + trace.get_notional(),
                              order.filled_quantity->value);
}

}  // namespace furrow::gateway
