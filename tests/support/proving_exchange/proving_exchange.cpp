#include "proving_exchange/proving_exchange.h"
#include "exchange_api/subaccounts.h"
#include "test_keys/test_keys.h"

namespace furrow::exchange {

void ProvingExchange::execute_requests(std::span<const RequestBody> bodies, std::vector<Event>& events) {
  std::vector<ResolvedRequest> requests;
  for (const RequestBody& body : bodies) requests.push_back({&body});
  std::vector<std::uint32_t> event_end_offsets;
  exchange_.execute_requests(requests, events, event_end_offsets);
}

std::vector<Event> ProvingExchange::commit_block(UnixTimeMs time_ms, std::span<const RequestBody> requests,
                                                 std::span<const RequestBody> oracle_requests) {
  std::vector<Event> events;
  store_.open_layer();
  version_.mutate(0).rules_version = rules_version_;
  ++height_.value;
  exchange_.begin_block(height_, time_ms, events);
  execute_requests(oracle_requests, events);
  exchange_.apply_liquidations(events);
  execute_requests(requests, events);
  exchange_.end_block(events);
  state_hash_ = hasher_.apply_delta(store_.seal_layer());
  store_.promote_layer();
  return events;
}

ProofParts ProvingExchange::prove_pages(std::span<const state::PageIndex> pages) const {
  const state::View view = store_.create_view();
  ProofParts parts;
  for (std::uint32_t index = 0; index < count_proof_parts(pages.size()); ++index)
    parts.push_back(make_state_proof(hasher_.get_tree(), *view.get_hashed_pin(), pages, index));
  return parts;
}

Result<StateAnswer> ProvingExchange::verify_proof(const StateQuery& query, const ProofParts& parts) const {
  StateProofVerifier verifier{state_hash_};
  for (const StateProof& part : parts) FURROW_RETURN_IF_ERROR(verifier.add_part(part));
  if (!verifier.is_complete()) return make_error("the state proof lacks part {}", verifier.get_next_part_index());
  return evaluate_query(config_, verifier.get_pages(), query);
}

std::vector<StateQuery> commit_example_state(ProvingExchange& exchange) {
  constexpr UnixTimeMs kTimeMs = 1'800'000'000'000;
  constexpr Amount kDeposit = 2'000'000'000;
  const ExchangeConfig& config = exchange.get_config();
  const PublicKey maker = make_test_key(1);
  const PublicKey taker = make_test_key(2);
  const PublicKey subaccount = derive_subaccount_key(maker, kFirstIsolatedSubaccount + 1);
  const auto get_price = [&](std::uint16_t market, std::int32_t offset) {
    return Price{config.markets[market].initial_price.value + offset};
  };
  const auto make_reports = [&](UnixTimeMs time_ms, std::int32_t offset) {
    std::vector<RequestBody> reports;
    for (const PublicKey& key : config.oracle_keys) {
      const UpdateOraclePrices update{time_ms, {{{0}, get_price(0, offset)}, {{1}, get_price(1, offset)}}};
      reports.push_back({.signer = key, .actions = {update}});
    }
    return reports;
  };
  const std::vector<RequestBody> requests{
      {.signer = config.bridge_key, .actions = {DepositOnce{maker, kDeposit, 1}, DepositOnce{taker, kDeposit / 10, 2}}},
      {.signer = maker,
       .actions = {AddTradeKey{PublicKey{{3}}}, SetLeverageLimit{{1}, 20}, SetLeverageLimit{{0}, 3},
                   PlaceOrder{{0}, Side::sell, get_price(0, 10), {9'000}, {7}},
                   PlaceOrder{{0}, Side::buy, get_price(0, -10), {5'000}, {5}, TimeInForce::post_only},
                   PlaceOrder{{0}, Side::buy, get_price(0, -20), {6'000}, {6}, {}, false, kTimeMs + 60'000},
                   PlaceOrder{{1}, Side::buy, get_price(1, -10), {3'000}, {8}}}},
      {.signer = maker, .actions = {Transfer{subaccount, kDeposit / 20}, Transfer{derive_subaccount_key(maker, 2), 1}}},
      {.signer = maker, .owner = subaccount, .actions = {AddTradeKey{PublicKey{{5}}}}},
      {.signer = taker,
       .actions = {PlaceBracketOrder{{0},
                                     Side::buy,
                                     {},
                                     get_price(0, 10),
                                     {4'000},
                                     {1},
                                     0,
                                     {{TriggerKind::take_profit, get_price(0, 900), {4}, get_price(0, 890)}}},
                   PlaceOrder{{1}, Side::sell, get_price(1, -10), {3'000}, {2}},
                   PlaceTriggerOrder{{1}, Side::buy, TriggerKind::stop_loss, get_price(1, 500), {3}}}}};
  exchange.commit_block(kTimeMs, requests, make_reports(kTimeMs, 0));
  exchange.commit_block(kTimeMs + 1'000, {}, make_reports(kTimeMs + 1'000, 30));
  return {AccountQuery{maker, true},
          AccountQuery{taker, false},
          AccountQuery{PublicKey{{4}}, true},
          OrderQuery{{1}},
          ClientOrderQuery{maker, {6}},
          MarketQuery{MarketId{1}},
          MarketQuery{},
          BookQuery{{0}},
          TotalsQuery{},
          AccountQuery{subaccount, false}};
}

}  // namespace furrow::exchange
