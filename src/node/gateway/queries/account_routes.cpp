#include "gateway/routes.h"
#include "gateway/streams/event_filter.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxFillsPerPage = 1'000;

struct AccountParameters {
  PublicKey key;
  bool allow_stalled = false;
  FURROW_RECORD(AccountParameters, key, allow_stalled)
};

struct FillListParameters {
  PublicKey key;
  std::optional<Height> cursor;
  std::uint32_t limit = 100;
  bool proofs = false;
  bool events = true;
  bool allow_stalled = false;
  FURROW_RECORD(FillListParameters, key, cursor, limit, proofs, events, allow_stalled)
};

struct PositionList {
  std::vector<exchange::PositionInfo> positions;
  FURROW_RECORD(PositionList, positions)
};

struct BlockFills {
  Height height;
  UnixTimeMs time_ms = 0;
  std::vector<exchange::Fill> fills;
  std::optional<EventProof> proof;
  FURROW_RECORD(BlockFills, height, time_ms, fills, proof)
};

struct FillPage {
  exchange::AccountId account;
  std::vector<BlockFills> blocks;  // The latest first.
  std::optional<Height> next_cursor;
  FURROW_RECORD(FillPage, account, blocks, next_cursor)
};

HttpResponse get_account(const QuerySource& source, exchange::AccountId account,
                         const AccountParameters& /*parameters*/) {
  return source.make_response(source.get_exchange().find_account(account).value());
}

HttpResponse list_positions(const QuerySource& source, exchange::AccountId account,
                            const AccountParameters& /*parameters*/) {
  return source.make_response(PositionList{source.get_exchange().find_account(account).value().positions});
}

BlockFills collect_fills(const ProvenResults& block, exchange::AccountId account, bool includes_proof) {
  const StreamContent content = filter_events(block.results->pages, {StreamKey::Kind::account_fills, account.value});
  BlockFills result{block.header.height, block.header.time_ms};
  for (const exchange::Event& event : content.events) result.fills.push_back(std::get<exchange::Fill>(event));
  if (includes_proof) result.proof = make_event_proof(block, content);
  return result;
}

// Follows the links from each fill to the account's previous block with a fill, so it reads no other block.
HttpResponse list_fills(const QuerySource& source, exchange::AccountId account, const FillListParameters& parameters) {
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
      return make_error_response(ErrorCode::malformed,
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

void add_account_routes(Router& router, Environment& environment) {
  const QueryRoutes routes{router, environment, QueryKind::current_state};
  routes.add_route("/v1/accounts/{key}", resolve_account<AccountParameters, get_account>);
  routes.add_route("/v1/accounts/{key}/positions", resolve_account<AccountParameters, list_positions>);
  routes.add_route("/v1/accounts/{key}/fills", resolve_account<FillListParameters, list_fills>);
}

}  // namespace furrow::gateway
