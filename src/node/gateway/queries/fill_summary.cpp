#include "gateway/queries/fill_summary.h"

#include <ranges>

#include "gateway/committed_frames.h"
#include "gateway/queries/block_search.h"

namespace furrow::gateway {
namespace {

// Accounts for an order's filled lots from its latest event to its earliest. A resting order fills at its own price, so
// only the blocks that placed or replaced it are needed.
class NotionalTrace {
 public:
  NotionalTrace(exchange::OrderId order_id, exchange::Quantity filled_quantity)
      : order_id_{order_id}, filled_lots_{filled_quantity.value}, remaining_lots_{filled_lots_} {}

  [[nodiscard]] bool is_complete() const { return remaining_lots_ == 0; }
  // The order whose creation comes next.
  [[nodiscard]] exchange::OrderId get_order_id() const { return order_id_; }

  void apply_event(const auto& /*other*/) {}
  void apply_event(const exchange::OrderPlaced& placed) { apply_creation(placed, {}); }
  void apply_event(const exchange::OrderReplaced& replaced) {
    if (replaced.order_id != replaced.old_order_id) apply_creation(replaced, replaced.old_order_id);
  }
  void apply_event(const exchange::Fill& fill) {
    if (fill.taker.order_id == taker_id_) add_lots(fill.price, fill.quantity.value);
  }

  [[nodiscard]] FillSummary make_summary() const {
    FillSummary summary{static_cast<exchange::Amount>(std::min<Notional>(notional_, INT64_MAX))};
    if (filled_lots_ == 0) return summary;
    summary.average_fill_price = {static_cast<std::uint32_t>((notional_ + filled_lots_ / 2) / filled_lots_)};
    return summary;
  }

 private:
  using Notional = __uint128_t;

  // An order's fills as a taker precede the event that creates it.
  void apply_creation(const auto& creation, exchange::OrderId previous_order_id) {
    if (creation.order_id != order_id_) return;
    add_lots(creation.price, remaining_lots_ - creation.filled_quantity.value);
    taker_id_ = order_id_;
    order_id_ = previous_order_id;
  }

  void add_lots(exchange::Price price, std::uint64_t lots) {
    notional_ += Notional{price.value} * lots;
    remaining_lots_ -= lots;
  }

  exchange::OrderId order_id_;
  std::optional<exchange::OrderId> taker_id_;
  std::uint64_t filled_lots_;
  std::uint64_t remaining_lots_;
  Notional notional_ = 0;
};

}  // namespace

FillSummary read_fill_summary(ResultsReader& reader, exchange::OrderId order_id, exchange::Quantity filled_quantity,
                              Height height) {
  NotionalTrace trace{order_id, filled_quantity};
  BlockSearch search{reader, {}, height};
  while (!trace.is_complete()) {
    search.include_creation(trace.get_order_id());
    const auto block = search.read_previous_block();
    if (!block || !*block) return {};
    std::vector<exchange::Event> events;
    for_each_event((*block)->results->pages,
                   [&](const exchange::Event& event, std::uint32_t /*page_index*/) { events.push_back(event); });
    for (const exchange::Event& event : std::views::reverse(events)) {
      std::visit([&](const auto& alternative) { trace.apply_event(alternative); }, event);
    }
  }
  return trace.make_summary();
}

}  // namespace furrow::gateway
