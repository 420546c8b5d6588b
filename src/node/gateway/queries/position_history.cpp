#include "gateway/queries/position_history.h"

#include "gateway/committed_frames.h"

namespace furrow::gateway {
namespace {

using exchange::MarketId;
using exchange::SignedQuantity;

// A search through the runs of the index costs about as much as this many block reads.
constexpr std::size_t kIndexSearchReadCount = 2;

// The position at the funding of `funding_height`, from the closest block with a fill of the account in `market`.
SignedQuantity get_size_at_funding(const AccountBlock& block, exchange::AccountId account, MarketId market,
                                   Height funding_height) {
  std::optional<SignedQuantity> size;
  bool is_after_funding = block.header.height > funding_height;
  const auto apply_event = [&](const exchange::Event& event, std::uint32_t /*page_index*/) {
    is_after_funding = is_after_funding || std::holds_alternative<exchange::FundingApplied>(event);
    const auto* fill = std::get_if<exchange::Fill>(&event);
    if (fill == nullptr || fill->market != market || (is_after_funding && size)) return;
    const auto taker_lots =
        static_cast<SignedQuantity>(fill->quantity.value) * (fill->taker_side == exchange::Side::buy ? 1 : -1);
    const SignedQuantity later_lots = is_after_funding ? taker_lots : 0;
    if (fill->maker.account.id == account) size = fill->maker.position + later_lots;
    if (fill->taker.account.id == account) size = fill->taker.position - later_lots;
  };
  // Under rules version 1, fills preceded their block's funding.
  if (block.header.height == funding_height) {
    for_each_event(block.results->pages, apply_event);
  } else {
    for (const exchange::Event& event : block.content.events) apply_event(event, 0);
  }
  return size.value();
}

}  // namespace

PositionHistory::PositionHistory(const QuerySource& source, exchange::AccountId account, AccountHistory& history)
    : source_{source}, account_{account}, history_{history} {
  const exchange::AccountInfo info = source.get_exchange().find_account(account).value();
  for (const exchange::PositionInfo& position : info.positions) current_sizes_[position.market] = position.size;
}

Result<std::optional<MarketId>> PositionHistory::find_market(MarketId max_market, Height height) {
  history_.get_budget().charge_reads(kIndexSearchReadCount);
  if (has_later_blocks_) {
    Result<std::optional<MarketId>> market = find_later_market(max_market, height);
    if (market) return market;
    has_later_blocks_ = false;
  }
  return history_.find_traded_market(max_market, {{}, height});
}

Result<std::optional<MarketId>> PositionHistory::find_later_market(MarketId max_market, Height height) {
  const auto above = current_sizes_.upper_bound(max_market);
  const auto current_market = above == current_sizes_.begin() ? std::nullopt : std::optional{std::prev(above)->first};
  TradedMarket& traded = traded_markets_.try_emplace(max_market, source_.get_height(), current_market).first->second;
  if (traded.market == max_market) return traded.market;
  const auto market = history_.find_traded_market(max_market, {height - 1, traded.after});
  if (!market) return market.error();
  traded = {height - 1, std::max(traded.market, *market)};
  return traded.market;
}

Result<SignedQuantity> PositionHistory::find_size(MarketId market, Height height) {
  history_.get_budget().charge_reads();
  if (has_later_blocks_) {
    Result<SignedQuantity> size = read_size_before_next_fill(market, height);
    if (size) return size;
    has_later_blocks_ = false;
  }
  return read_size_after_previous_fill(market, height);
}

Result<SignedQuantity> PositionHistory::read_size_before_next_fill(MarketId market, Height height) {
  const auto current = current_sizes_.find(market);
  Position& position =
      positions_.try_emplace(market, source_.get_height(), current == current_sizes_.end() ? 0 : current->second)
          .first->second;
  const auto block =
      history_.read_first_block(history_index::make_position_key(account_, market), {height - 1, position.height});
  if (!block) return block.error();
  position = {height, *block ? get_size_at_funding(**block, account_, market, height) : position.size};
  return position.size;
}

Result<SignedQuantity> PositionHistory::read_size_after_previous_fill(MarketId market, Height height) {
  const auto block = history_.read_last_block(history_index::make_position_key(account_, market), {{}, height});
  if (!block) return block.error();
  return *block ? get_size_at_funding(**block, account_, market, height) : 0;
}

}  // namespace furrow::gateway
