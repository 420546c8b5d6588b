#include "exchange/books.h"

#include <atomic>
#include <mutex>

namespace furrow::exchange {
namespace {

constexpr std::size_t kRebuildPrefetchDistance = 32;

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
      levels.back().add_quantity(order.get_resting_quantity());
      ++levels.back().order_count;
      levels.back().last_order = entry.get_slot();
    }
    entries = entries.subspan(batch.size());
  }
  return levels;
}

}  // namespace

Books::Books(state::Store& store, const ExchangeConfig& config, const state::DerivedTable<OrderLinks>& links,
             const SeededHasher& hasher)
    : hasher_{hasher},
      levels_{store, get_order_capacity(config.limits)},
      links_{links},
      best_levels_{store, 2 * kMaxMarketCount},
      watched_end_ranks_{store, 2 * kMaxMarketCount},
      level_index_{store, get_order_capacity(config.limits), hasher},
      ranks_{store, 2 * kMaxMarketCount, get_order_capacity(config.limits), hasher} {}

Slot Books::add_level(Key key, Level level) {
  level.side_index = key.set_index;
  const Slot slot = levels_.add_record(level);
  levels_.prefetch_next_allocation();
  level_index_.insert_slot(hash_key(key), slot);
  ranks_.insert_rank(key);
  return slot;
}

void Books::append_order(Slot order, MarketId market, Side side, Price price, Quantity quantity) {
  const Key key = make_key({market, side, price});
  record_change(key);
  Slot level_slot = find_level(kNewestLayer, key);
  if (level_slot == kNoSlot) {
    level_slot = add_level(key, {.price = price, .first_order = order});
    const Level& best_level = get_best_level(market, side);
    if (best_level.order_count == 0 || key.rank < get_price_rank(side, best_level.price))
      best_levels_.mutate(key.set_index) = level_slot;
  }
  Level& level = levels_.mutate(level_slot);
  if (level.last_order != kNoSlot) links_.mutate(level.last_order).next_order = order;
  OrderLinks& links = links_.mutate(order);
  links.previous_order = level.last_order;
  links.next_order = kNoSlot;
  links.level = level_slot;
  level.last_order = order;
  level.add_quantity(quantity);
  ++level.order_count;
}

void Books::remove_order(Slot order, MarketId market, Side side, Quantity quantity) {
  const Slot previous_order = links_.get(order).previous_order;
  const Slot next_order = links_.get(order).next_order;
  const Slot level_slot = links_.get(order).level;
  Level& level = levels_.mutate(level_slot);
  const Key key = make_key({market, side, level.price});
  record_change(key);
  if (--level.order_count == 0) {
    level_index_.erase_slot(hash_key(key), level_slot);
    ranks_.erase_rank(key);
    levels_.release_slot(level_slot);
    if (best_levels_.get(key.set_index) == level_slot) update_best_level(key);
    return;
  }
  level.subtract_quantity(quantity);
  (previous_order == kNoSlot ? level.first_order : links_.mutate(previous_order).next_order) = next_order;
  (next_order == kNoSlot ? level.last_order : links_.mutate(next_order).previous_order) = previous_order;
}

void Books::watch_levels(BookSide book_side, Price last_price) {
  watched_end_ranks_.mutate(get_side_index(book_side.market, book_side.side)) =
      last_price.value == 0 ? UINT32_MAX : get_price_rank(book_side.side, last_price) + 1;
}

void Books::update_best_level(Key first_key) {
  Slot& best_level = best_levels_.mutate(first_key.set_index) = kNoSlot;
  visit_level_slots(kNewestLayer, first_key, [&](Slot slot) {
    best_level = slot;
    return false;
  });
}

std::vector<BookLevel> Books::list_levels(const state::View& view, MarketId market, Side side,
                                          std::size_t depth) const {
  std::vector<BookLevel> levels;
  visit_level_slots(view, {get_side_index(market, side), 0}, [&](Slot slot) {
    if (levels.size() == depth) return false;
    const Level& level = view.get(levels_, slot);
    levels.push_back({level.price, level.get_quantity(), level.order_count});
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

void Books::prefetch_first_levels(std::span<const BookSide> sides, std::size_t count) const {
  prefetch_reads(levels_, sides, [&](BookSide book_side) {
    return best_levels_.get(get_side_index(book_side.market, book_side.side));
  });
  PrefetchBatch<Key> first_keys;
  for (const auto [market, side] : sides)
    first_keys.push_back(make_key({market, side, get_best_level(market, side).price}));
  ranks_.prefetch_visits(first_keys);
  PrefetchBatch<std::uint32_t> hashes;
  for (const Key first_key : first_keys) {
    ranks_.visit_ranks(kNewestLayer, first_key, [&, end_size = hashes.size() + count](std::uint32_t rank) {
      hashes.push_back(hash_key({first_key.set_index, rank}));
      return hashes.size() < end_size;
    });
  }
  level_index_.prefetch_buckets(hashes);
  PrefetchBatch<Slot> slots;
  for (const std::uint32_t hash : hashes) slots.push_back(level_index_.predict_slot(hash));
  prefetch_reads(levels_, slots);
}

void Books::prefetch_appends(const PrefetchBatch<LevelKey>& keys) const {
  PrefetchBatch<std::uint32_t> hashes;
  for (const LevelKey& key : keys) hashes.push_back(hash_key(make_key(key)));
  level_index_.prefetch_buckets(hashes);
  PrefetchBatch<Slot> slots;
  for (const std::uint32_t hash : hashes) slots.push_back(level_index_.predict_slot(hash));
  prefetch_writes(levels_, slots);
  PrefetchBatch<Key> new_keys;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (slots[index] == kNoSlot) new_keys.push_back(make_key(keys[index]));
  }
  ranks_.prefetch_segments(new_keys);
  prefetch_writes(links_, slots, [&](Slot slot) { return levels_.get(slot).last_order; });
}

void Books::prefetch_removals(const PrefetchBatch<Slot>& orders, const PrefetchBatch<LevelKey>& keys) const {
  prefetch_writes(links_, orders);
  PrefetchBatch<OrderLinks> links;
  for (const Slot order : orders) links.push_back(links_.get(order));
  prefetch_writes(levels_, links, &OrderLinks::level);
  prefetch_writes(links_, links, &OrderLinks::previous_order);
  prefetch_writes(links_, links, &OrderLinks::next_order);
  PrefetchBatch<Key> emptied_keys;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (links[index].previous_order == links[index].next_order) emptied_keys.push_back(make_key(keys[index]));
  }
  for (const Key key : emptied_keys) level_index_.prefetch_bucket(hash_key(key));
  ranks_.prefetch_segments(emptied_keys);
}

std::vector<Slot> Books::load_levels(TreeIndex side_index, const std::vector<Level>& levels) {
  const auto get_key = [&](std::size_t index) {
    const Price price = levels[std::min(index, levels.size() - 1)].price;
    return Key{side_index, get_price_rank(static_cast<Side>(side_index % 2), price)};
  };
  std::vector<Slot> slots(levels.size());
  for (std::size_t index = 0; index < levels.size(); ++index) {
    level_index_.prefetch_bucket(hash_key(get_key(index + kRebuildPrefetchDistance)));
    slots[index] = add_level(get_key(index), levels[index]);
  }
  update_best_level({side_index, 0});
  return slots;
}

// `levels` is the result of compute_levels() for `entries`.
void Books::load_queues(const std::vector<Level>& levels, std::span<const Slot> level_slots,
                        std::span<const TreeEntry> entries) {
  for (std::size_t level_index = 0, index = 0; level_index < levels.size(); ++level_index) {
    const Level& level = levels[level_index];
    for (const std::size_t end = index + level.order_count; index < end; ++index) {
      links_.prefetch_for_write(entries[std::min(index + kRebuildPrefetchDistance, entries.size() - 1)].get_slot());
      const Slot order = entries[index].get_slot();
      OrderLinks& links = links_.mutate(order);
      links.previous_order = order == level.first_order ? kNoSlot : entries[index - 1].get_slot();
      links.next_order = order == level.last_order ? kNoSlot : entries[index + 1].get_slot();
      links.level = level_slots[level_index];
    }
  }
}

// The first run groups the orders by side. Each run then sorts, sums and links the sides that no other has taken.
std::function<void()> Books::make_rebuild_task(const HashedPool<Order>& orders, std::function<void()> prepare_links) {
  struct Rebuild {
    std::once_flag grouping_flag;
    std::optional<GroupedEntries> sides;
    std::atomic<TreeIndex> next_side_index = 0;
    std::mutex level_mutex;  // The levels of all sides share tables.
  };
  return [this, &orders, prepare_links = std::move(prepare_links), rebuild = std::make_shared<Rebuild>()] {
    std::call_once(rebuild->grouping_flag, [&] {
      rebuild->sides.emplace([&](const auto& add) {
        orders.visit_records([&](Slot slot, const Order& order) {
          if (order.is_detached == 0)
            add(get_side_index(order.get_market(), order.get_side()),
                TreeEntry{order.price.value, order.id.value, slot});
        });
      });
    });
    prepare_links();
    while (true) {
      const TreeIndex side_index = rebuild->next_side_index++;
      if (side_index >= rebuild->sides->get_tree_count()) return;
      const std::span<const TreeEntry> entries = rebuild->sides->sort_entries(side_index);
      if (entries.empty()) continue;
      const std::vector<Level> levels = compute_levels(orders, entries);
      std::unique_lock lock{rebuild->level_mutex};
      const std::vector<Slot> level_slots = load_levels(side_index, levels);
      lock.unlock();
      load_queues(levels, level_slots, entries);
    }
  };
}

}  // namespace furrow::exchange
