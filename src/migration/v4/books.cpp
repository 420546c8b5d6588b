#include "v4/books.h"

#include <mutex>

namespace furrow::frozen::exchange {
namespace {

constexpr std::size_t kRebuildTaskCount = 3;

// `entries` are the orders of one side, by price and then by id.
std::vector<Books::Level> compute_levels(const HashedPool<Order>& orders, std::span<const TreeEntry> entries) {
  std::vector<Books::Level> levels;
  while (!entries.empty()) {
    const auto batch = entries.first(std::min(kPrefetchActionCount, entries.size()));
    prefetch_reads(orders, batch, &TreeEntry::get_slot);
    for (const TreeEntry entry : batch) {
      const Order& order = orders.get(entry.get_slot());
      if (levels.empty() || levels.back().price != order.price) {
        levels.push_back({.price = order.price, .first_order = entry.get_slot()});
      }
      levels.back().quantity.value += order.resting_lots;
      ++levels.back().order_count;
      levels.back().last_order = entry.get_slot();
    }
    entries = entries.subspan(batch.size());
  }
  return levels;
}

}  // namespace

Books::Books(state::Store& store, const ExchangeConfig& config)
    : levels_{store, config.limits.max_orders},
      links_{store, config.limits.max_orders + 1},
      best_levels_{store, 2 * config.markets.size()},
      levels_by_price_{store, static_cast<std::uint32_t>(2 * config.markets.size()), config.limits.max_orders} {}

void Books::append_order(Slot order, MarketId market, Side side, Price price, Quantity quantity) {
  const TreeIndex side_index = get_side_index(market, side);
  Slot level_slot = levels_by_price_.find_slot(kNewestLayer, side_index, make_level_entry(side, price));
  if (level_slot == kNoSlot) {
    level_slot = levels_.add_record({.price = price, .first_order = order});
    levels_.prefetch_next_allocation();
    levels_by_price_.insert_entry(side_index, make_level_entry(side, price, level_slot));
    const Level& best_level = get_best_level(market, side);
    if (best_level.order_count == 0 || make_level_entry(side, price) < make_level_entry(side, best_level.price)) {
      best_levels_.mutate(side_index) = level_slot;
    }
  }
  Level& level = levels_.mutate(level_slot);
  if (level.last_order != kNoSlot) links_.mutate(level.last_order).next_order = order;
  links_.mutate(order) = {level.last_order, kNoSlot, level_slot};
  level.last_order = order;
  level.quantity.value += quantity.value;
  ++level.order_count;
}

void Books::remove_order(Slot order, MarketId market, Side side, Quantity quantity) {
  const auto [previous_order, next_order, level_slot] = links_.get(order);
  Level& level = levels_.mutate(level_slot);
  if (--level.order_count == 0) {
    const TreeIndex side_index = get_side_index(market, side);
    levels_by_price_.erase_entry(side_index, make_level_entry(side, level.price));
    levels_.release_slot(level_slot);
    if (best_levels_.get(side_index) == level_slot) update_best_level(side_index);
    return;
  }
  level.quantity.value -= quantity.value;
  (previous_order == kNoSlot ? level.first_order : links_.mutate(previous_order).next_order) = next_order;
  (next_order == kNoSlot ? level.last_order : links_.mutate(next_order).previous_order) = previous_order;
}

void Books::update_best_level(TreeIndex side_index) {
  const auto entry = levels_by_price_.find_first_entry(side_index);
  best_levels_.mutate(side_index) = entry ? entry->get_slot() : kNoSlot;
}

std::vector<BookLevel> Books::list_levels(const state::View& view, MarketId market, Side side,
                                          std::size_t depth) const {
  std::vector<BookLevel> levels;
  levels_by_price_.visit_entries(view, get_side_index(market, side), {0, 0}, [&](TreeEntry entry) {
    if (levels.size() == depth) return false;
    const Level& level = view.get(levels_, entry.get_slot());
    levels.push_back({level.price, level.quantity, level.order_count});
    return true;
  });
  return levels;
}

void Books::prefetch_best_levels(const PrefetchBatch<MarketId>& markets) const {
  prefetch_reads(best_levels_, markets, [](MarketId market) { return get_side_index(market, Side::buy); });
  for (const MarketId market : markets) {
    for (const Side side : {Side::buy, Side::sell})
      levels_.prefetch_for_read(best_levels_.get(get_side_index(market, side)));
  }
}

void Books::prefetch_appends(const PrefetchBatch<LevelKey>& keys) const {
  PrefetchBatch<Forest::Search> searches;
  for (const LevelKey& key : keys) searches.push_back(make_search(key));
  levels_by_price_.prefetch_searches(searches);
  prefetch_writes(levels_, searches, &Forest::Search::slot);
  prefetch_writes(links_, searches, [&](const Forest::Search& search) { return levels_.get(search.slot).last_order; });
}

void Books::prefetch_removals(const PrefetchBatch<Slot>& orders, const PrefetchBatch<LevelKey>& keys) const {
  prefetch_writes(links_, orders);
  PrefetchBatch<OrderLinks> links;
  for (const Slot order : orders) links.push_back(links_.get(order));
  prefetch_writes(levels_, links, &OrderLinks::level);
  prefetch_writes(links_, links, &OrderLinks::previous_order);
  prefetch_writes(links_, links, &OrderLinks::next_order);
  PrefetchBatch<Forest::Search> emptied_levels;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (links[index].previous_order == links[index].next_order) emptied_levels.push_back(make_search(keys[index]));
  }
  levels_by_price_.prefetch_searches(emptied_levels);
}

// `levels` is the result of compute_levels() for `entries`.
void Books::load_side(TreeIndex side_index, const std::vector<Level>& levels, std::span<const TreeEntry> entries) {
  constexpr std::size_t kPrefetchDistance = 32;
  const auto side = static_cast<Side>(side_index % 2);
  std::size_t index = 0;
  for (const Level& level : levels) {
    const Slot level_slot = levels_.add_record(level);
    levels_by_price_.insert_entry(side_index, make_level_entry(side, level.price, level_slot));
    for (const std::size_t end = index + level.order_count; index < end; ++index) {
      links_.prefetch_for_write(entries[std::min(index + kPrefetchDistance, entries.size() - 1)].get_slot());
      const Slot order = entries[index].get_slot();
      links_.mutate(order) = {order == level.first_order ? kNoSlot : entries[index - 1].get_slot(),
                              order == level.last_order ? kNoSlot : entries[index + 1].get_slot(), level_slot};
    }
  }
  update_best_level(side_index);
}

// Each task sorts and sums a share of the sides. All sides are in the same tables, so one task writes at a time.
std::vector<std::function<void()>> Books::list_rebuild_tasks(const HashedPool<Order>& orders) {
  const auto rebuild_sides = [this, &orders, mutex = std::make_shared<std::mutex>()](std::size_t task_index) {
    const auto enumerate = [&](const auto& add) {
      orders.visit_records([&](Slot slot, const Order& order) {
        const TreeIndex side_index = get_side_index(order.get_market(), order.get_side());
        if (side_index % kRebuildTaskCount == task_index)
          add(side_index, TreeEntry{order.price.value, order.id.value, slot});
      });
    };
    visit_sorted_entries(enumerate, [&](TreeIndex side_index, std::span<const TreeEntry> entries) {
      const std::vector<Level> levels = compute_levels(orders, entries);
      const std::lock_guard lock{*mutex};
      load_side(side_index, levels, entries);
    });
  };
  std::vector<std::function<void()>> tasks(kRebuildTaskCount);
  for (std::size_t index = 0; index < tasks.size(); ++index) tasks[index] = std::bind_front(rebuild_sides, index);
  return tasks;
}

}  // namespace furrow::frozen::exchange
