#include <ranges>

#include "gateway/committed_frames.h"
#include "gateway/queries/account_history.h"
#include "history_index/ledger.h"

namespace furrow::gateway {
namespace {

using history_index::LedgerKind;

struct LedgerEntry {
  Height height;
  UnixTimeMs time_ms = 0;
  exchange::AccountSequence sequence;  // Of its event, which can have several entries.
  LedgerKind kind{};
  exchange::Amount amount = 0;  // The change of the collateral.
  std::optional<exchange::MarketId> market;
  std::optional<exchange::TradeId> trade_id;
  std::optional<exchange::AccountId> counterparty;  // Of a transfer.
  // These three are absent under rules versions before 5.
  std::optional<std::uint64_t> deposit_id;
  std::optional<exchange::WithdrawalId> withdrawal_id;
  std::optional<Bytes> destination;
  FURROW_RECORD(LedgerEntry, height, time_ms, sequence, kind, amount, market, trade_id, counterparty, deposit_id,
                withdrawal_id, destination)
};

struct LedgerRows {
  std::vector<LedgerEntry> entries;
  FURROW_RECORD(LedgerRows, entries)
};

// `entries` ascend by sequence. The records name no account, and so are not among the block's selected events.
void add_bridge_fields(const ResultPages& pages, exchange::AccountId account, std::vector<LedgerEntry>& entries) {
  const auto find_entry = [&](const auto& record) -> LedgerEntry* {
    const auto entry = std::ranges::lower_bound(entries, record.account_sequence, {}, &LedgerEntry::sequence);
    return record.account_id == account && entry != entries.end() ? &*entry : nullptr;
  };
  for_each_receipt(pages, [&](const Receipt& receipt, std::uint32_t /*page_index*/) {
    if (receipt.request_id) return;
    for_each_encoded<exchange::Event>(receipt.encoded_events, [&](const exchange::Event& event) {
      if (const auto* deposit = std::get_if<exchange::DepositRecorded>(&event)) {
        if (LedgerEntry* entry = find_entry(*deposit)) entry->deposit_id = deposit->deposit_id;
      } else if (const auto* withdrawal = std::get_if<exchange::WithdrawalRecorded>(&event)) {
        if (LedgerEntry* entry = find_entry(*withdrawal)) {
          const ByteView destination = withdrawal->destination.get_view();
          entry->withdrawal_id = withdrawal->withdrawal_id;
          entry->destination.emplace(destination.begin(), destination.end());
        }
      }
    });
  });
}

// Returns them in execution order.
std::vector<LedgerEntry> list_block_entries(const AccountBlock& block, exchange::AccountId account) {
  std::vector<LedgerEntry> entries;
  for (const exchange::Event& event : block.content.events) {
    const auto add_entry = [&](const exchange::AccountStamp& stamp, LedgerKind kind, exchange::Amount amount) {
      if (stamp.id != account) return;
      LedgerEntry entry{block.header.height, block.header.time_ms, stamp.sequence, kind, amount};
      if (const auto* fill = std::get_if<exchange::Fill>(&event)) {
        entry.market = fill->market;
        entry.trade_id = fill->trade_id;
      } else if (const auto* transfer = std::get_if<exchange::Transferred>(&event)) {
        entry.counterparty = transfer->account.id == account ? transfer->recipient.id : transfer->account.id;
      }
      entries.push_back(entry);
    };
    history_index::for_each_collateral_change(event, add_entry);
  }
  const auto is_bridged = [](LedgerKind kind) { return kind == LedgerKind::deposit || kind == LedgerKind::withdrawal; };
  if (std::ranges::any_of(entries, is_bridged, &LedgerEntry::kind))
    add_bridge_fields(block.results->pages, account, entries);
  return entries;
}

}  // namespace

QueryResult list_ledger_entries(const QuerySource& source, exchange::AccountId account,
                                const AccountHistoryParameters& parameters) {
  RefusalOr<AccountHistory> history = AccountHistory::open_page(source, account, parameters);
  if (!history) return history.error();
  const history_index::Key key = parameters.market ? history_index::make_position_key(account, *parameters.market)
                                                   : history_index::make_ledger_key(account);
  LedgerRows rows;
  const Result<void> status = history->visit_blocks(key, [&](const AccountBlock& block) {
    const std::vector<LedgerEntry> entries = list_block_entries(block, account);
    for (const LedgerEntry& entry : std::views::reverse(entries)) {
      const HistoryCursor position{entry.height, entry.sequence.value};
      if (position > history->get_cursor() || (parameters.market && entry.market != parameters.market)) continue;
      // The entries of one event share a position, so they stay on one page.
      if (position != history->get_cursor() && !history->advance_cursor(position)) break;
      rows.entries.push_back(entry);
      history->count_row();
    }
    return Result<void>{};
  });
  return history->make_response(status, rows);
}

}  // namespace furrow::gateway
