#include "gateway/queries/account_history.h"
#include "gateway/routes.h"
#include "gateway/streams/event_filter.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxFillsPerPage = 1'000;

struct AccountParameters {
  PublicKey key;
  FURROW_RECORD(AccountParameters, key)
};

struct AccountIdParameters {
  exchange::AccountId id;
  FURROW_RECORD(AccountIdParameters, id)
};

struct OwnerField {
  PublicKey owner;
  FURROW_RECORD(OwnerField, owner)
};

struct FillListParameters {
  PublicKey key;
  std::optional<Height> cursor;
  std::uint32_t limit = 100;
  bool proofs = false;
  bool events = true;
  FURROW_RECORD(FillListParameters, key, cursor, limit, proofs, events)
};

struct PositionList {
  std::vector<exchange::PositionInfo> positions;
  FURROW_RECORD(PositionList, positions)
};

struct BlockFills {
  Height height;
  UnixTimeMs time_ms = 0;
  std::uint32_t fill_count = 0;  // Also if `fills` is omitted.
  std::vector<exchange::Fill> fills;
  std::optional<EventProof> proof;
  FURROW_RECORD(BlockFills, height, time_ms, fill_count, fills, proof)
};

struct FillPage {
  exchange::AccountId account;
  std::vector<BlockFills> blocks;  // The latest first.
  std::optional<Height> next_cursor;
  FURROW_RECORD(FillPage, account, blocks, next_cursor)
};

QueryResult get_account(const QuerySource& source, exchange::AccountId account,
                        const AccountParameters& /*parameters*/) {
  return source.make_response(source.get_exchange().find_account(account).value());
}

QueryResult get_owner(const QuerySource& source, const AccountIdParameters& parameters) {
  const auto account = source.get_exchange().find_account(parameters.id);
  if (!account) return source.report_missing(fmt::format("account with id {}", parameters.id));
  return source.make_response(parameters, OwnerField{account->owner});
}

QueryResult list_positions(const QuerySource& source, exchange::AccountId account,
                           const AccountParameters& /*parameters*/) {
  return source.make_response(PositionList{source.get_exchange().find_account(account).value().positions});
}

BlockFills collect_fills(const ProvenResults& block, exchange::AccountId account, bool includes_proof) {
  const StreamContent content = filter_events(block.results->pages, {StreamKey::Kind::account_fills, account.value});
  BlockFills result{block.header.height, block.header.time_ms, static_cast<std::uint32_t>(content.events.size())};
  for (const exchange::Event& event : content.events) result.fills.push_back(std::get<exchange::Fill>(event));
  if (includes_proof) result.proof = make_event_proof(block, content);
  return result;
}

// Follows the links from each fill to the account's previous block with a fill, so it reads no other block.
QueryResult list_fills(const QuerySource& source, exchange::AccountId account, const FillListParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxFillsPerPage)) return *error;
  FillPage page{account};
  Height height = parameters.cursor.value_or(source.get_exchange().find_account(account).value().last_fill_height);
  if (height > source.get_height()) return source.report_missing(fmt::format("block for cursor {}", height));
  ReadBudget budget;
  for (std::size_t fill_count = 0; height != Height{} && fill_count < parameters.limit && !budget.is_exhausted();) {
    const Result<ProvenResults> block = source.results->read_results(height);
    if (!block && !page.blocks.empty()) break;
    if (!block) return report_unavailable(block.error());
    budget.charge_block(*block);
    auto& fills = page.blocks.emplace_back(collect_fills(*block, account, parameters.proofs)).fills;
    if (fills.empty() || block->header.height != height) {
      return make_refusal(ErrorCode::malformed,
                          fmt::format("cursor {} is not a height with a fill of the account", height));
    }
    fill_count += fills.size();
    height = (fills[0].maker.account.id == account ? fills[0].maker : fills[0].taker).previous_fill_height;
    if (!parameters.events) fills.clear();
  }
  if (height != Height{}) page.next_cursor = height;
  return source.make_response(page);
}

}  // namespace

void add_account_routes(const QueryRouter& router) {
  router.add_state_route("/v1/accounts/{key}", resolve_account<AccountParameters, get_account>);
  router.add_state_route("/v1/accounts/{key}/positions", resolve_account<AccountParameters, list_positions>);
  router.add_state_route("/v1/accounts/{key}/fills", resolve_account<FillListParameters, list_fills>);
  router.add_state_route("/v1/accounts/{key}/ledger", resolve_account<AccountHistoryParameters, list_ledger_entries>);
  router.add_state_route("/v1/accounts/{key}/funding",
                         resolve_account<AccountHistoryParameters, list_funding_payments>);
  router.add_state_route("/v1/account-ids/{id}", get_owner);
}

}  // namespace furrow::gateway
