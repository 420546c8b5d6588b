#include "gateway/queries/account_history.h"

#include <charconv>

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

Result<const AccountBlock*> AccountHistory::read_block(Height height) {
  if (const auto cached = blocks_.find(height); cached != blocks_.end()) return &cached->second;
  if (budget_.is_exhausted()) return report_read_limit(height);
  const std::optional<ProvenResults> recent = source_->results->get_history().find_block(height);
  const Result<ProvenResults> results = recent ? *recent : source_->results->read_results(height);
  if (!results) return results.error();
  recent ? budget_.charge_recent_block(*recent) : budget_.charge_block(*results, ReadBudget::kMaxBlockCostBytes);
  AccountBlock& block = blocks_[height];
  if (results->header.height != height) return &block;
  block = {results->header, results->results,
           filter_events(results->results->pages, {StreamKey::Kind::account, account_.value})};
  return &block;
}

Result<const AccountBlock*> AccountHistory::read_previous_block(const history_index::Key& key, Height max_height) {
  budget_.charge_reads();
  while (const std::optional<Height> height = source_->results->get_index().find_candidate(key, {}, max_height)) {
    Result<const AccountBlock*> block = read_block(*height);
    if (!block || !(*block)->content.is_empty()) return block;
    max_height = *height - 1;
  }
  return static_cast<const AccountBlock*>(nullptr);
}

Result<const AccountBlock*> AccountHistory::read_next_block(const history_index::Key& key, Height min_height) {
  while (const std::optional<Height> height =
             source_->results->get_index().find_first_candidate(key, min_height, source_->get_height())) {
    Result<const AccountBlock*> block = read_block(*height);
    if (!block || !(*block)->content.is_empty()) return block;
    min_height = *height + 1;
  }
  return static_cast<const AccountBlock*>(nullptr);
}

Result<void> AccountHistory::visit_blocks(const history_index::Key& key,
                                          const std::function<Result<void>(const AccountBlock&)>& add_rows) {
  const UnixTimeMs start_ms = parameters_->start_ms;
  const Height min_height =
      start_ms == 0 ? Height{} : source_->results->get_history().find_heights_at_time(start_ms).after + 1;
  for (Height max_height = cursor_.height; !is_full_; max_height = cursor_.height - 1) {
    const std::optional<Height> height = source_->results->get_index().find_candidate(key, min_height, max_height);
    if (!height || !advance_cursor({*height})) break;
    const Result<const AccountBlock*> block = read_block(*height);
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

AccountHistory::PageFields AccountHistory::make_page_fields(bool has_next_page) const {
  return {account_, has_next_page ? std::optional{format_cursor(cursor_)} : std::nullopt};
}

}  // namespace furrow::gateway
