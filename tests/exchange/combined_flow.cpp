#include "combined_flow.h"

namespace furrow::exchange {

void CombinedFlow::add_follow_up(const RequestBody& request, TestBlock& block) {
  const PublicKey& owner = get_account_key(request);
  const PublicKey trade_key = get_common_trade_key();
  const auto add_request = [&](const PublicKey& signer, std::vector<Action> actions) {
    block.requests.push_back({.signer = signer, .owner = owner, .actions = std::move(actions)});
  };
  for (const Action& action : request.actions) {
    if (const auto* entry = std::get_if<PlaceBracketOrder>(&action); entry != nullptr && draw_flag(0.5)) {
      const Price price{entry->price.value / 100 * static_cast<std::uint32_t>(draw_integer(97, 103))};
      add_request(request.signer, {AddTradeKey{trade_key}});
      add_request(trade_key,
                  {ReplaceOrder{entry->client_order_id, draw_element({price, entry->price}), entry->quantity + 50}});
    } else if (std::holds_alternative<PlaceTriggerOrder>(action) && draw_flag(0.05)) {
      add_request(request.signer, {ScheduleCancelAll{1}, action});
    }
  }
  if (request.signer == trade_key && draw_flag(0.05))
    add_request(owner, {CancelAll{}, RevokeTradeKey{trade_key}, CancelAll{}});
  if (draw_flag(0.01)) add_request(request.signer, {WithdrawTo{1, Bytes(draw_integer(128, 129))}});
}

TestBlock CombinedFlow::generate_block(OrderId last_order_id) {
  if (draw_flag(0.05)) advance_time(draw_element({8U, 12U, 24U}) * UnixTimeMs{3'600'000});
  TestBlock block = RandomFlow::generate_block(last_order_id);
  for (const RequestBody& request : std::vector{block.requests}) add_follow_up(request, block);
  if (draw_flag(0.01)) {
    const UpdateOraclePrices update{0, std::vector<OraclePrice>(2'500)};
    block.system_requests.insert(block.system_requests.begin(), 102, {.signer = kOracleKeys[0], .actions = {update}});
  }
  return block;
}

}  // namespace furrow::exchange
