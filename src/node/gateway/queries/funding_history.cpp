#include <ranges>

#include "gateway/queries/account_history.h"

// No event names the accounts that pay funding. A payment is the position after the account's last earlier fill, times
// the growth of the market's funding index.
namespace furrow::gateway {
namespace {

using exchange::MarketId;
using history_index::FundingSummary;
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

class FundingReader {
 public:
  FundingReader(const QuerySource& source, exchange::AccountId account, const AccountHistoryParameters& parameters,
                AccountHistory& history)
      : source_{source}, account_{account}, parameters_{parameters}, history_{history} {}

  [[nodiscard]] Result<void> read_page(FundingRows& rows) {
    for (std::size_t block_index = 0;; ++block_index) {
      const auto block = find_funding_block(block_index, parameters_.start_ms);
      if (!block) return block.error();
      if (!*block || (*block)->time_ms < parameters_.start_ms) return {};
      const Height height = (*block)->height;
      if (!history_.advance_cursor({height})) return {};
      // The markets above a cursor within the block have not been examined.
      bool may_have_earlier_rows = history_.get_cursor().index != UINT64_MAX;
      for (auto market = find_market(history_.get_cursor().index, height); market;
           market = market->value == 0 ? std::nullopt : find_market(market->value - 1U, height)) {
        if (!history_.advance_cursor({height, market->value})) return {};
        const Result<Position> position = find_position(*market, height);
        if (!position) return position.error();
        may_have_earlier_rows = may_have_earlier_rows || position->fill_height != Height{};
        if (position->size != 0) FURROW_RETURN_IF_ERROR(add_payment(block_index, *market, position->size, rows));
      }
      if (!may_have_earlier_rows) return {};
    }
  }

 private:
  struct FundingBlock {
    Height height;
    UnixTimeMs time_ms = 0;
  };

  struct Position {
    Height fill_height;  // 0 without an earlier fill.
    exchange::SignedQuantity size = 0;
  };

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
      if (scan.records.empty() && scan.covered_from_ms > start_ms)
        return make_error("the funding below height {} is missing or not yet indexed", max_height_);
      if (scan.records.empty()) break;
      for (const history_index::MarketRecord& record : std::views::reverse(scan.records)) {
        end_ms_ = record.key.time_ms;
        if (record.get_funding().height > max_height_) continue;
        max_height_ = blocks_.emplace_back(FundingBlock{record.get_funding().height, end_ms_}).height - 1;
      }
    }
    return index < blocks_.size() ? std::optional{blocks_[index]} : std::nullopt;
  }

  // The highest market up to `max_market` that the page covers. `height` never grows from one call to the next.
  [[nodiscard]] std::optional<MarketId> find_market(std::uint64_t max_market, Height height) {
    if (parameters_.market) return parameters_.market->value <= max_market ? parameters_.market : std::nullopt;
    const MarketId bound{static_cast<std::uint16_t>(std::min(max_market, source_.get_config().markets.size() - 1))};
    const auto [entry, is_new] = traded_markets_.try_emplace(bound);
    if (is_new) {
      history_.get_budget().charge_reads(kIndexSearchReadCount);
      entry->second = source_.results->get_index().find_traded_market(account_, bound, height);
    }
    return entry->second;
  }

  [[nodiscard]] Result<Position> find_position(MarketId market, Height funding_height) {
    history_.get_budget().charge_bytes(sizeof(FundingPayment));
    const auto known = positions_.find(market);
    if (known != positions_.end() && known->second.fill_height < funding_height) return known->second;
    for (Height max_height = funding_height;;) {
      const auto block = history_.read_previous_block(history_index::make_position_key(account_, market), max_height);
      if (!block) return block.error();
      if (*block == nullptr) return positions_[market] = {};
      const Height height = (*block)->header.height;
      if (const auto size = find_last_size(**block, market, height == funding_height))
        return positions_[market] = {height, *size};
      max_height = height - 1;
    }
  }

  // The position after the block's last fill in `market`. Under rules version 1, fills preceded their block's funding.
  [[nodiscard]] std::optional<exchange::SignedQuantity> find_last_size(const AccountBlock& block, MarketId market,
                                                                       bool stops_at_funding) const {
    std::optional<exchange::SignedQuantity> size;
    bool has_stopped = false;
    const auto apply_event = [&](const exchange::Event& event) {
      has_stopped = has_stopped || std::holds_alternative<exchange::FundingApplied>(event);
      const auto* fill = std::get_if<exchange::Fill>(&event);
      if (has_stopped || fill == nullptr || fill->market != market) return;
      for (const exchange::FillParty* party : {&fill->maker, &fill->taker}) {
        if (party->account.id == account_) size = party->position;
      }
    };
    if (!stops_at_funding) std::ranges::for_each(block.content.events, apply_event);
    const ResultPages& pages = block.results->pages;
    for (std::size_t index = 0; stops_at_funding && !has_stopped && index < pages.get_page_count(); ++index) {
      for_each_encoded<Receipt>(pages.get_page(index), [&](const Receipt& receipt) {
        for_each_encoded<exchange::Event>(receipt.encoded_events, apply_event);
      });
    }
    return size;
  }

  // Absent if the market was stale in that block.
  [[nodiscard]] Result<std::optional<FundingSummary>> read_funding(const FundingBlock& block, MarketId market) {
    const auto scan = scan_records({Series::funding, market.value, market.value + 1U, block.time_ms, block.time_ms + 1},
                                   block.height, 1);
    if (!scan.records.empty()) return std::optional{scan.records.front().get_funding()};
    if (scan.covered_from_ms > block.time_ms) return make_error("the funding of height {} is missing", block.height);
    return std::optional<FundingSummary>{};
  }

  [[nodiscard]] Result<std::int64_t> read_previous_funding_index(std::size_t block_index, MarketId market) {
    while (!history_.get_budget().is_exhausted()) {
      const auto block = find_funding_block(++block_index, 0);
      if (!block) return block.error();
      if (!*block) return 0;
      const auto funding = read_funding(**block, market);
      if (!funding) return funding.error();
      if (*funding) return (*funding)->funding_index;
    }
    return report_read_limit(blocks_[block_index].height);
  }

  [[nodiscard]] Result<void> add_payment(std::size_t block_index, MarketId market, exchange::SignedQuantity position,
                                         FundingRows& rows) {
    const FundingBlock block = blocks_[block_index];
    const auto funding = read_funding(block, market);
    if (!funding) return funding.error();
    if (!*funding) return {};
    const Result<std::int64_t> previous_index = read_previous_funding_index(block_index, market);
    if (!previous_index) return previous_index.error();
    rows.payments.push_back({block.height, block.time_ms, market, position, (*funding)->rate_ppm,
                             compute_amount(position, (*funding)->funding_index - *previous_index)});
    history_.count_row();
    return {};
  }

  // A search through all runs of the index costs about as much as this many block reads.
  static constexpr std::size_t kIndexSearchReadCount = 4;

  const QuerySource& source_;
  exchange::AccountId account_;
  const AccountHistoryParameters& parameters_;
  AccountHistory& history_;
  std::vector<FundingBlock> blocks_;
  // The bounds of the search for further blocks.
  Height max_height_ = history_.get_cursor().height;
  UnixTimeMs end_ms_ = parameters_.end_ms;
  std::map<MarketId, std::optional<MarketId>> traded_markets_;  // The results of find_market().
  std::map<MarketId, Position> positions_;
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
