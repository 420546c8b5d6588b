#pragma once

#include "gateway/queries/query_source.h"
#include "gateway/streams/event_filter.h"

// What the ledger, the funding history and the order history of an account share.
namespace furrow::gateway {

struct AccountHistoryParameters {
  PublicKey key;
  std::optional<exchange::MarketId> market;
  UnixTimeMs start_ms = 0;
  UnixTimeMs end_ms = UINT64_MAX;
  std::optional<std::string> cursor;
  std::uint32_t limit = 100;
  FURROW_RECORD(AccountHistoryParameters, key, market, start_ms, end_ms, cursor, limit)
};

struct TriggerHistoryParameters : AccountHistoryParameters {
  std::optional<exchange::ClientOrderId> client_order_id;
  FURROW_RECORD(TriggerHistoryParameters, key, market, start_ms, end_ms, cursor, limit, client_order_id)
};

// The position of the latest row that a page may have. `index` orders the rows of one block.
struct HistoryCursor {
  Height height;
  std::uint64_t index = UINT64_MAX;
  auto operator<=>(const HistoryCursor&) const = default;
};

// One account's part of a block.
struct AccountBlock {
  ExecutionHeader header;
  SharedResults results;
  StreamContent content;
};
using SharedAccountBlock = std::shared_ptr<const AccountBlock>;

// Reads one page of a history, the latest row first. It reads each block once, and blocks on the disk.
class AccountHistory {
 public:
  // The arguments must outlive the result.
  [[nodiscard]] static RefusalOr<AccountHistory> open_page(const QuerySource& source, exchange::AccountId account,
                                                           const AccountHistoryParameters& parameters);

  // The last or the first block at `heights` in which an event of the account has `key`. Null if there is none. These
  // three fail at a missing block, and once the query has read too many blocks that are not indexed.
  [[nodiscard]] Result<SharedAccountBlock> read_last_block(const history_index::Key& key, HeightRange heights);
  [[nodiscard]] Result<SharedAccountBlock> read_first_block(const history_index::Key& key, HeightRange heights);
  // The highest market up to `max_market` in which the account may have a fill at one of `heights`.
  [[nodiscard]] Result<std::optional<exchange::MarketId>> find_traded_market(exchange::MarketId max_market,
                                                                             HeightRange heights);

  // Calls `add_rows` for each block that may have `key`, from the cursor backwards, until the page or the range ends.
  [[nodiscard]] Result<void> visit_blocks(const history_index::Key& key,
                                          const std::function<Result<void>(const AccountBlock&)>& add_rows);

  [[nodiscard]] const HistoryCursor& get_cursor() const { return cursor_; }
  // Records that the page has every row above `position`. Returns false if it is full, and so ends before that row.
  [[nodiscard]] bool advance_cursor(HistoryCursor position);
  void count_row() { ++row_count_; }
  [[nodiscard]] ReadBudget& get_budget() { return budget_; }

  // `rows` is a record with the page's rows. After an error in `status`, the page ends at the cursor if that has moved.
  template <typename Rows>
  [[nodiscard]] QueryResult make_response(const Result<void>& status, const Rows& rows) const {
    const bool has_failed = !status && !is_cursor_before_account();
    if (has_failed && cursor_ == first_cursor_) return report_unavailable(status.error());
    return source_->make_response(make_page_fields(status ? is_full_ : has_failed), rows);
  }

 private:
  struct PageFields {
    exchange::AccountId account;
    std::optional<std::string> next_cursor;
    FURROW_RECORD(PageFields, account, next_cursor)
  };

  AccountHistory(const QuerySource& source, exchange::AccountId account, const AccountHistoryParameters& parameters,
                 HistoryCursor cursor)
      : source_{&source}, account_{account}, parameters_{&parameters}, first_cursor_{cursor}, cursor_{cursor} {}

  // A skipped height gives a block without content.
  [[nodiscard]] Result<SharedAccountBlock> read_block(Height height);
  [[nodiscard]] bool is_cursor_before_account() const;
  [[nodiscard]] PageFields make_page_fields(bool has_next_page) const;

  const QuerySource* source_;
  exchange::AccountId account_;
  const AccountHistoryParameters* parameters_;
  HistoryCursor first_cursor_;
  HistoryCursor cursor_;
  std::size_t row_count_ = 0;
  bool is_full_ = false;
  // All work. It ends the page between two rows, and limits the cache of blocks.
  ReadBudget budget_{ReadBudget::kQueryBytes};
  // A row needs only a few indexed blocks, so only the others can make it fail.
  ReadBudget unindexed_budget_{ReadBudget::kQueryBytes};
  std::map<Height, SharedAccountBlock> blocks_;
};

[[nodiscard]] QueryResult list_ledger_entries(const QuerySource& source, exchange::AccountId account,
                                              const AccountHistoryParameters& parameters);
[[nodiscard]] QueryResult list_funding_payments(const QuerySource& source, exchange::AccountId account,
                                                const AccountHistoryParameters& parameters);
[[nodiscard]] QueryResult list_trigger_history(const QuerySource& source, exchange::AccountId account,
                                               const TriggerHistoryParameters& parameters);
[[nodiscard]] QueryResult list_order_history(const QuerySource& source, exchange::AccountId account,
                                             const AccountHistoryParameters& parameters);

}  // namespace furrow::gateway
