#include <ranges>

#include "gateway/committed_frames.h"
#include "gateway/queries/block_search.h"
#include "gateway/queries/position_history.h"

// No event names the accounts that pay funding. A payment is the position at that time, times the growth of the
// market's funding index.
namespace furrow::gateway {
namespace {

using exchange::MarketId;
using history_index::FundingSummary;
using history_index::Key;
using history_index::Series;

struct FundingPayment {
  Height height;
  UnixTimeMs time_ms = 0;
  MarketId market;
  exchange::SignedQuantity position = 0;
  std::int64_t rate_ppm = 0;
  exchange::Amount amount = 0;  // Positive if the account receives it.
  FURROW_RECORD(FundingPayment, height, time_ms, market, position, rate_ppm, amount)
};

struct FundingRows {
  std::vector<FundingPayment> payments;
  FURROW_RECORD(FundingRows, payments)
};

// Rounds against the account, as its settlement does.
exchange::Amount compute_amount(exchange::SignedQuantity position, std::int64_t index_growth) {
  const __int128_t micros = -__int128_t{position} * index_growth;
  const __int128_t amount = (micros / exchange::kPartsPerMillion) - (micros % exchange::kPartsPerMillion < 0 ? 1 : 0);
  return static_cast<exchange::Amount>(std::clamp<__int128_t>(amount, INT64_MIN, INT64_MAX));
}

// The growth of the market's index at `funding`, if `block` has an earlier event that shows it.
std::optional<std::int64_t> find_index_growth(const ProvenResults& block, MarketId market,
                                              const FundingSummary& funding) {
  // The exchange clamps an index only beyond this.
  constexpr std::int64_t kMaxUnclampedIndex = std::int64_t{1} << 60U;
  std::optional<std::int64_t> growth;
  bool is_earlier = true;
  for_each_event(block.results->pages, [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
    const auto* applied = std::get_if<exchange::FundingApplied>(&event);
    if (applied != nullptr && applied->market == market) {
      is_earlier = block.header.height < funding.height;
      if (is_earlier) growth = funding.funding_index - applied->funding_index;
    }
    const auto* mark = std::get_if<exchange::MarkPriceUpdated>(&event);
    if (is_earlier && mark != nullptr && mark->market == market && std::abs(funding.funding_index) < kMaxUnclampedIndex)
      growth = funding.rate_ppm * mark->mark_price.value;
  });
  return growth;
}

class FundingReader {
 public:
  FundingReader(const QuerySource& source, exchange::AccountId account, const AccountHistoryParameters& parameters,
                AccountHistory& history)
      : source_{source},
        account_{account},
        parameters_{parameters},
        history_{history},
        positions_{source, account, history} {}

  [[nodiscard]] Result<void> read_page(FundingRows& rows) {
    for (std::size_t block_index = 0;; ++block_index) {
      const auto block = find_funding_block(block_index, parameters_.start_ms);
      if (!block) {
        std::ignore = history_.advance_cursor({max_height_});
        return block.error();
      }
      if (!*block || (*block)->time_ms < parameters_.start_ms) return {};
      const Height height = (*block)->height;
      if (height > history_.get_cursor().height) continue;
      if (!history_.advance_cursor({height})) return {};
      // The markets above a cursor within the block have not been examined.
      bool may_have_position = history_.get_cursor().index != UINT64_MAX;
      for (auto market = find_market(history_.get_cursor().index, height); !market || *market;
           market = (*market)->value == 0 ? std::optional<MarketId>{} : find_market((*market)->value - 1U, height)) {
        if (!market) return market.error();
        if (!history_.advance_cursor({height, (*market)->value})) return {};
        const Result<exchange::SignedQuantity> size = positions_.find_size(**market, height);
        if (!size) return size.error();
        may_have_position = may_have_position || *size != 0;
        if (*size != 0) FURROW_RETURN_IF_ERROR(add_payment(block_index, **market, *size, rows));
      }
      if (!may_have_position && !skip_to_previous_fill(height)) return {};
    }
  }

 private:
  struct FundingBlock {
    Height height;
    UnixTimeMs time_ms = 0;
  };

  // The account has no position at the funding of `height`, and so none since its previous fill. Returns false if the
  // page ends.
  [[nodiscard]] bool skip_to_previous_fill(Height height) {
    const history_index::Key key = parameters_.market ? history_index::make_position_key(account_, *parameters_.market)
                                                      : history_index::make_account_key(account_);
    const std::optional<Height> candidate = source_.results->get_index().find_candidate(key, {}, height);
    if (!candidate) return false;
    max_height_ = std::min(max_height_, *candidate);
    return history_.advance_cursor({std::min(*candidate, height - 1)});
  }

  [[nodiscard]] history_index::RecordScan scan_records(const history_index::RecordRange& range, Height max_height,
                                                       std::size_t min_record_count) {
    history_.get_budget().charge_reads();
    return source_.results->get_index().scan_records(source_.results->get_history(), range, max_height,
                                                     min_record_count);
  }

  // The blocks that applied funding are numbered backwards from the page's first cursor. The result can be absent if
  // the block is earlier than `start_ms`.
  [[nodiscard]] Result<std::optional<FundingBlock>> find_funding_block(std::size_t index, UnixTimeMs start_ms) {
    while (index >= blocks_.size() && end_ms_ > start_ms) {
      const auto scan = scan_records({Series::funding_blocks, 0, 1, start_ms, end_ms_}, max_height_, 1);
      if (scan.records.empty() && scan.covered_from_ms > start_ms) {
        max_height_ = scan.unread_height;
        return make_error("height {} is {}", max_height_,
                          scan.is_history_missing ? "pruned or missing on this node" : "not yet indexed");
      }
      if (scan.records.empty()) break;
      for (const history_index::MarketRecord& record : std::views::reverse(scan.records)) {
        end_ms_ = record.key.time_ms;
        if (record.get_funding().height > max_height_) continue;
        max_height_ = blocks_.emplace_back(FundingBlock{record.get_funding().height, end_ms_}).height - 1;
      }
    }
    return index < blocks_.size() ? std::optional{blocks_[index]} : std::nullopt;
  }

  // The highest market up to `max_market` that the page covers.
  [[nodiscard]] Result<std::optional<MarketId>> find_market(std::uint64_t max_market, Height height) {
    if (parameters_.market) return parameters_.market->value <= max_market ? parameters_.market : std::nullopt;
    const MarketId bound{static_cast<std::uint16_t>(std::min(max_market, source_.get_config().markets.size() - 1))};
    return positions_.find_market(bound, height);
  }

  // Absent if the market was stale in that block.
  [[nodiscard]] Result<std::optional<FundingSummary>> read_funding(const FundingBlock& block, MarketId market) {
    const auto scan = scan_records({Series::funding, market.value, market.value + 1U, block.time_ms, block.time_ms + 1},
                                   block.height, 1);
    if (!scan.records.empty()) return std::optional{scan.records.front().get_funding()};
    if (scan.covered_from_ms > block.time_ms) return make_error("the funding of height {} is missing", block.height);
    return std::optional<FundingSummary>{};
  }

  // `funding` is the market's in the block with `block_index`.
  [[nodiscard]] Result<std::int64_t> read_index_growth(std::size_t block_index, MarketId market,
                                                       const FundingSummary& funding) {
    if (funding.rate_ppm == 0) return 0;
    if (const auto block = find_funding_block(block_index + 1, 0); block && *block) {
      const auto previous = read_funding(**block, market);
      if (previous && *previous) return funding.funding_index - (*previous)->funding_index;
    }
    // The previous interval is pruned, or the market was then stale or not listed, and has since got a mark price.
    BlockSearch search{
        *source_.results, {{Key::Kind::mark_price, market.value}, {Key::Kind::funding, market.value}}, funding.height};
    std::optional<std::int64_t> growth;
    while (!growth) {
      const auto block = search.read_previous_block();
      if (!block) return block.error();
      growth = *block ? find_index_growth(**block, market, funding) : funding.funding_index;
      if (!growth) search.refund_collision(**block);
    }
    history_.get_budget().charge_bytes(search.get_budget().get_used_bytes());
    return *growth;
  }

  [[nodiscard]] Result<void> add_payment(std::size_t block_index, MarketId market, exchange::SignedQuantity position,
                                         FundingRows& rows) {
    const FundingBlock block = blocks_[block_index];
    const auto funding = read_funding(block, market);
    if (!funding) return funding.error();
    if (!*funding) return {};
    const Result<std::int64_t> growth = read_index_growth(block_index, market, **funding);
    if (!growth) return growth.error();
    rows.payments.push_back(
        {block.height, block.time_ms, market, position, (*funding)->rate_ppm, compute_amount(position, *growth)});
    history_.count_row();
    return {};
  }

  const QuerySource& source_;
  exchange::AccountId account_;
  const AccountHistoryParameters& parameters_;
  AccountHistory& history_;
  PositionHistory positions_;
  std::vector<FundingBlock> blocks_;
  // The bounds of the search for further blocks.
  Height max_height_ = history_.get_cursor().height;
  UnixTimeMs end_ms_ = parameters_.end_ms;
};

}  // namespace

QueryResult list_funding_payments(const QuerySource& source, exchange::AccountId account,
                                  const AccountHistoryParameters& parameters) {
  RefusalOr<AccountHistory> history = AccountHistory::open_page(source, account, parameters);
  if (!history) return history.error();
  FundingRows rows;
  const Result<void> status = FundingReader{source, account, parameters, *history}.read_page(rows);
  return history->make_response(status, rows);
}

}  // namespace furrow::gateway
