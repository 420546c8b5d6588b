// The books are derived, so a proof needs a hashed copy of their best levels.

#include "common/assert.h"
#include "exchange/provable_tables.h"
#include "exchange/rules.h"

namespace furrow::exchange {
namespace {

constexpr UnixTimeMs kCopyPeriodMs = 250;
// Bounds the work of leaving out the orders that await their removal.
constexpr std::uint32_t kMaxOrderVisitsPerSide = 256;
constexpr std::size_t kSidesPerBatch = 16;
static_assert(kSidesPerBatch * kProvenBookDepth <= kMaxPrefetchBatchSize);

class BookCopier {
 public:
  explicit BookCopier(const BlockContext& block)
      : block_{block},
        state_{block.state},
        books_{state_.orders.get_books()},
        has_pending_cancels_{!state_.bulk_cancels.is_empty() ||
                             state_.accounts.find_due_cancel_all(block.globals.time_ms) ||
                             !state_.orders.list_expired_orders(block.globals.time_ms, 1).empty()} {}

  // A side is watched while its copy is known to be current.
  void copy_books(std::span<const MarketId> markets) const {
    std::vector<BookSide> changed_sides;
    for (const MarketId market : markets) {
      state_.book_headers.mutate(market.value) = {block_.globals.height, block_.globals.time_ms};
      for (const Side side : {Side::buy, Side::sell}) {
        if (has_pending_cancels_ || !books_.is_watched({market, side})) {
          changed_sides.push_back({market, side});
        } else if (state_.verifies_caches) {
          verify_copy({market, side});
        }
      }
    }
    for (std::size_t offset = 0; offset < changed_sides.size(); offset += kSidesPerBatch) {
      const auto batch =
          std::span{changed_sides}.subspan(offset, std::min(kSidesPerBatch, changed_sides.size() - offset));
      for (const BookSide book_side : batch) prefetch_copy(book_side);
      books_.prefetch_first_levels(batch, kProvenBookDepth);
      for (const BookSide book_side : batch) copy_side(book_side);
    }
  }

 private:
  struct SideCopy {
    std::array<BookLevelRecord, kProvenBookDepth> levels{};
    bool is_exact = true;
  };

  void prefetch_copy(BookSide book_side) const {
    constexpr std::uint32_t kLevelsPerLine = state::kCacheLineSize / sizeof(BookLevelRecord);
    for (std::uint32_t offset = 0; offset < kProvenBookDepth; offset += kLevelsPerLine)
      state_.book_levels.prefetch_for_write(get_first_level_index(book_side.market, book_side.side) + offset);
  }

  void copy_side(BookSide book_side) const {
    const auto [market, side] = book_side;
    const SideCopy copy = read_side(market, side);
    if (!copy.is_exact) state_.book_headers.mutate(market.value).may_include_cancelled_orders = 1;
    for (std::uint64_t index = get_first_level_index(market, side); const BookLevelRecord& level : copy.levels) {
      if (state_.book_levels.get(index) != level) state_.book_levels.mutate(index) = level;
      ++index;
    }
    has_pending_cancels_ ? state_.orders.end_watch(book_side)
                         : state_.orders.watch_levels(book_side, copy.levels.back().price);
  }

  void verify_copy(BookSide book_side) const {
    const auto [market, side] = book_side;
    const SideCopy copy = read_side(market, side);
    for (std::uint64_t index = get_first_level_index(market, side); const BookLevelRecord& level : copy.levels) {
      FURROW_ASSERT(state_.book_levels.get(index) == level, "market={} is watched, but its copy differs at index={}",
                    market.value, index);
      ++index;
    }
  }

  [[nodiscard]] SideCopy read_side(MarketId market, Side side) const {
    SideCopy copy;
    std::size_t level_count = 0;
    std::uint32_t visit_budget = kMaxOrderVisitsPerSide;
    books_.visit_levels({market, side, books_.get_best_level(market, side).price}, [&](const Books::Level& level) {
      BookLevelRecord record{level.get_quantity(), level.price, level.order_count};
      if (has_pending_cancels_ && !try_subtract_cancelled_orders(level, record, visit_budget)) copy.is_exact = false;
      if (record.order_count != 0) copy.levels[level_count++] = record;
      return level_count < copy.levels.size();
    });
    return copy;
  }

  // Returns false if `visit_budget` ends before the level does.
  [[nodiscard]] bool try_subtract_cancelled_orders(const Books::Level& level, BookLevelRecord& record,
                                                   std::uint32_t& visit_budget) const {
    for (Slot slot = level.first_order; slot != kNoSlot; slot = books_.get_next_order(slot), --visit_budget) {
      if (visit_budget == 0) return false;
      if (!block_.find_pending_cancel(slot)) continue;
      record.quantity.value -= state_.orders.get_order(kNewestLayer, slot).resting_lots;
      --record.order_count;
    }
    return true;
  }

  const BlockContext& block_;
  State& state_;
  const Books& books_;
  bool has_pending_cancels_;  // In any market.
};

}  // namespace

void copy_books(const BlockContext& block) {
  const ExchangeConfig& config = block.state.config;
  std::vector<MarketId> markets;
  const auto add_market = [&](MarketId id) { markets.push_back(id); };
  if (block.state.book_headers.get(config.markets.size() - 1).height == Height{}) {
    for (MarketId id{0}; id < config.get_end_market(); ++id.value) add_market(id);
  } else {
    visit_due_markets(config, kCopyPeriodMs, block.globals.previous_time_ms, block.globals.time_ms, add_market);
  }
  BookCopier{block}.copy_books(markets);
}

}  // namespace furrow::exchange
