#include "gateway/queries/account_history.h"

#include <charconv>

#include "gateway/queries/block_search.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxRowsPerPage = 1'000;

std::string format_cursor(const HistoryCursor& cursor) {
  return cursor.index == UINT64_MAX ? fmt::format("{}", cursor.height)
                                    : fmt::format("{}-{}", cursor.height, cursor.index);
}

std::optional<HistoryCursor> parse_cursor(std::string_view text) {
  HistoryCursor cursor;
  const char* const end = text.end();
  const char* const separator = std::from_chars(text.begin(), end, cursor.height.value).ptr;
  if (separator != end) std::from_chars(separator + 1, end, cursor.index);
  return format_cursor(cursor) == text ? std::optional{cursor} : std::nullopt;
}

bool has_key(const AccountBlock& block, const history_index::Key& key) {
  return std::ranges::any_of(block.content.events,
                             [&](const exchange::Event& event) { return history_index::has_key(event, key); });
}

}  // namespace

RefusalOr<AccountHistory> AccountHistory::open_page(const QuerySource& source, exchange::AccountId account,
                                                    const AccountHistoryParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxRowsPerPage)) return *error;
  if (auto error = check_time_range(parameters.start_ms, parameters.end_ms)) return *error;
  if (auto error = source.check_market(parameters.market)) return *error;
  HistoryCursor cursor{source.results->find_height_before(parameters.end_ms, source.state->get_header())};
  if (parameters.cursor) {
    const std::optional<HistoryCursor> parsed = parse_cursor(*parameters.cursor);
    if (!parsed) return make_refusal(ErrorCode::malformed, "cursor: expected the next_cursor of an earlier page");
    if (parsed->height > source.get_height())
      return source.report_missing(fmt::format("block for cursor {}", parsed->height)).error();
    cursor = std::min(cursor, *parsed);
  }
  return AccountHistory{source, account, parameters, cursor};
}

Result<SharedAccountBlock> AccountHistory::read_block(Height height) {
  if (const auto cached = blocks_.find(height); cached != blocks_.end()) return cached->second;
  const bool is_indexed = source_->results->get_index().is_indexed(height);
  if (!is_indexed && unindexed_budget_.is_exhausted()) return report_read_limit(height);
  const std::optional<ProvenResults> recent = source_->results->get_history().find_block(height);
  const Result<ProvenResults> results = recent ? *recent : source_->results->read_results(height);
  if (!results) return results.error();
  const std::size_t used_bytes = budget_.get_used_bytes();
  recent ? budget_.charge_recent_block(*recent) : budget_.charge_block(*results, ReadBudget::kMaxBlockCostBytes);
  if (!is_indexed) unindexed_budget_.charge_bytes(budget_.get_used_bytes() - used_bytes);
  const auto block = std::make_shared<AccountBlock>();
  if (results->header.height == height) {
    *block = {results->header, results->results,
              filter_events(results->results->pages, {StreamKey::Kind::account, account_.value})};
  }
  if (!is_indexed || !budget_.is_exhausted()) blocks_.emplace(height, block);
  return SharedAccountBlock{block};
}

Result<SharedAccountBlock> AccountHistory::read_last_block(const history_index::Key& key, HeightRange heights) {
  while (const auto height = source_->results->get_index().find_candidate(key, heights.after + 1, heights.last)) {
    Result<SharedAccountBlock> block = read_block(*height);
    if (!block || has_key(**block, key)) return block;
    heights.last = *height - 1;
  }
  return SharedAccountBlock{};
}

Result<SharedAccountBlock> AccountHistory::read_first_block(const history_index::Key& key, HeightRange heights) {
  while (const auto height = source_->results->get_index().find_first_candidate(key, heights.after + 1, heights.last)) {
    Result<SharedAccountBlock> block = read_block(*height);
    if (!block || has_key(**block, key)) return block;
    heights.after = *height;
  }
  return SharedAccountBlock{};
}

Result<std::optional<exchange::MarketId>> AccountHistory::find_traded_market(exchange::MarketId max_market,
                                                                             HeightRange heights) {
  std::optional<exchange::MarketId> market;
  while (market != max_market) {
    const auto search = source_->results->get_index().find_traded_market(account_, max_market, heights);
    market = std::max(market, search.market);
    if (!search.unindexed_height) break;
    const Result<SharedAccountBlock> block = read_block(*search.unindexed_height);
    if (!block) return block.error();
    for (const exchange::Event& event : (*block)->content.events) {
      const auto* fill = std::get_if<exchange::Fill>(&event);
      if (fill != nullptr && fill->market <= max_market) market = std::max(market, std::optional{fill->market});
    }
    heights.last = *search.unindexed_height - 1;
  }
  return market;
}

Result<void> AccountHistory::visit_blocks(const history_index::Key& key,
                                          const std::function<Result<void>(const AccountBlock&)>& add_rows) {
  const UnixTimeMs start_ms = parameters_->start_ms;
  const Height min_height =
      start_ms == 0 ? Height{} : source_->results->get_history().find_heights_at_time(start_ms).after + 1;
  for (Height max_height = cursor_.height; !is_full_; max_height = cursor_.height - 1) {
    const std::optional<Height> height = source_->results->get_index().find_candidate(key, min_height, max_height);
    if (!height || !advance_cursor({*height})) break;
    const Result<SharedAccountBlock> block = read_block(*height);
    if (!block) return block.error();
    const UnixTimeMs time_ms = (*block)->header.time_ms;
    if ((*block)->content.is_empty() || time_ms < start_ms || time_ms >= parameters_->end_ms) continue;
    FURROW_RETURN_IF_ERROR(add_rows(**block));
  }
  return {};
}

bool AccountHistory::advance_cursor(HistoryCursor position) {
  cursor_ = std::min(cursor_, position);
  is_full_ = cursor_ != first_cursor_ &&
             (row_count_ >= parameters_->limit || budget_.get_used_bytes() >= ReadBudget::kPageBytes);
  return !is_full_;
}

bool AccountHistory::is_cursor_before_account() const {
  return is_account_created_after(*source_->results, account_, {cursor_.height, source_->get_height()});
}

AccountHistory::PageFields AccountHistory::make_page_fields(bool has_next_page) const {
  return {account_, has_next_page ? std::optional{format_cursor(cursor_)} : std::nullopt};
}

}  // namespace furrow::gateway
