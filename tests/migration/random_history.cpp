#include "random_history.h"

#if __has_include("exchange_api/subaccounts.h")
#include "exchange_api/subaccounts.h"
#define FURROW_HAS_VERSION5_ACTIONS
#endif

namespace furrow::migration {
namespace {

using namespace exchange;

// Release 0.1.0 has neither a rules version nor action counts.
template <typename Content>
Block make_block(Content content, std::uint32_t version, const auto& batches) {
  for (const auto& batch : batches) {
    content.batches.push_back({batch.get_digest(), static_cast<std::uint32_t>(batch.get_encoded_size())});
    if constexpr (requires { content.rules_version; }) {
      content.rules_version = version;
      if (version > 1) content.batches.back() = make_batch_reference(batch);
    }
  }
  return Block{std::move(content)};
}

}  // namespace

Amount RandomHistory::draw_amount() {
  if (draw_chance(4)) return draw_one_of<Amount>({0, -5, INT64_MAX});
  return static_cast<Amount>(1 + draw_below(is_extreme_ ? 1ULL << 59U : 250'000));
}

UnixTimeMs RandomHistory::draw_time() {
  if (draw_chance(6)) return draw_one_of<UnixTimeMs>({0, time_ms_ - 1, 1ULL << 47U, UINT64_MAX});
  return time_ms_ + (100 * draw_below((kLifetimeMs / 100) + 2));
}

PlaceOrder RandomHistory::draw_order() {
  PlaceOrder order{.market = {static_cast<std::uint16_t>(draw_below(kMarketCount))},
                   .side = draw_one_of({Side::buy, Side::sell})};
  const std::uint64_t permille = (order.side == Side::buy ? 950 : 980) + (5 * draw_below(15));
  order.price = {static_cast<std::uint32_t>(prices_[order.market.value] * permille / 1'000)};
  order.quantity = {is_extreme_ ? kMaxOrderQuantity.value >> draw_below(24) : 1 + draw_below(draw_one_of({20U, 800U}))};
  order.client_order_id = {draw_below(60) - 30};
  if (draw_chance(50)) order.time_in_force = static_cast<TimeInForce>(1 + draw_below(3));
  order.is_reduce_only = draw_chance(15);
  if (draw_chance(20)) order.good_till_ms = draw_time();
  if (draw_chance(2)) order.price = draw_one_of<Price>({{0}, {1}, kMaxPrice, kMaxPrice + 1});
  if (draw_chance(1)) order.quantity = draw_one_of<Quantity>({{0}, kMaxOrderQuantity + 1});
  if (draw_chance(1)) order.market = {kMarketCount};
  return order;
}

Action RandomHistory::draw_action() {
  const PlaceOrder order = draw_order();
  if (draw_chance(65)) return order;
  if (draw_chance(50)) return ReplaceOrder{order.client_order_id, order.price, order.quantity};
  if (draw_chance(35)) return CancelOrder{order.client_order_id};
  if (draw_chance(35)) return CancelOrderById{last_order_id_ - draw_below(15)};
  const PublicKey recipient = make_key(draw_below(kKeyCount));
  const PublicKey trade_key = make_key(kKeyCount + draw_below(kKeyCount));
  if (version_ > 1 && draw_chance(25))
    return draw_one_of<Action>(
        {CancelAllInMarket{order.market}, FundInsurance{draw_amount()}, DepositOnce{recipient, 1}});
  return draw_one_of<Action>({CancelAll{}, ScheduleCancelAll{draw_time()}, Withdraw{draw_amount()},
                              Transfer{recipient, draw_amount()}, AddTradeKey{trade_key}, AddTradeKey{recipient},
                              RevokeTradeKey{trade_key}, Deposit{recipient, 1}, UpdateOraclePrices{}});
}

RequestBody RandomHistory::draw_trader_request() {
  RequestBody body{.signer = make_key(draw_below(kKeyCount))};
  if (draw_chance(entries_.size() < 40 ? 80 : 4))
    return {.signer = make_key(kBridgeNumber), .actions = {Deposit{body.signer, draw_amount()}}};
  if (version_ > 1 && draw_chance(4))
    return {.signer = make_key(kBridgeNumber), .actions = {DepositOnce{body.signer, draw_amount(), draw_below(60)}}};
  if (draw_chance(15)) {
    body.owner = body.signer;
    body.signer = make_key(draw_below(2ULL * kKeyCount));
  }
  for (std::uint64_t count = draw_below(500) == 0 ? 256 + draw_below(2) : draw_below(7); count > 0; --count) {
    body.actions.push_back(draw_action());
  }
  if (version_ > 4) add_version5_actions(body);
  return body;
}

void RandomHistory::add_version5_actions([[maybe_unused]] RequestBody& body) {
#ifdef FURROW_HAS_VERSION5_ACTIONS
  const PublicKey owner = get_account_key(body);
  const PublicKey trade_key = make_key(kKeyCount + draw_below(2));
  const PublicKey subaccount = derive_subaccount_key(owner, static_cast<SubaccountIndex>(draw_below(2)));
  if (draw_chance(40)) body = {.signer = trade_key, .owner = owner, .actions = std::move(body.actions)};
  if (draw_chance(10)) body.owner = subaccount;
  for (Action& action : body.actions) {
    if (draw_chance(60)) continue;
    const PlaceOrder order = draw_order();
    const auto draw_price = [&] {
      return Price{static_cast<std::uint32_t>(std::uint64_t{order.price.value} * (92 + draw_below(17)) / 100)};
    };
    const auto draw_exit = [&](TriggerKind kind) {
      ExitOrder exit{kind, draw_price(), {draw_below(60) - 30}};
      if (draw_chance(30)) exit.limit_price = draw_price();
      return exit;
    };
    const ExitOrder exit = draw_exit(draw_one_of({TriggerKind::stop_loss, TriggerKind::take_profit}));
    PlaceTriggerOrder trigger{order.market, order.side, exit.kind, exit.trigger_price, exit.client_order_id};
    trigger.limit_price = exit.limit_price;
    if (draw_chance(60)) trigger.quantity = order.quantity;
    trigger.is_reduce_only = draw_chance(60);
    PlaceBracketOrder bracket{order.market, order.side, order.time_in_force, order.price, order.quantity};
    bracket.client_order_id = order.client_order_id;
    bracket.exits = {exit};
    if (draw_chance(30)) bracket.exits.push_back(draw_exit(TriggerKind::take_profit));
    action = draw_one_of<Action>({trigger, bracket, ReplaceOrder{order.client_order_id, order.price, order.quantity}});
    if (draw_chance(70)) continue;
    action = draw_one_of<Action>({CancelTriggerOrder{order.client_order_id}, AddTradeKey{trade_key},
                                  AddTradeKey{trade_key}, RevokeTradeKey{trade_key},
                                  Transfer{subaccount, draw_amount()}, ScheduleCancelAll{draw_time()}, CancelAll{},
                                  WithdrawTo{draw_amount(), Bytes(draw_below(200))}, SetLeverageLimit{order.market, 3},
                                  SetTradeKeyLossLimit{draw_one_of({1'000U, 100'000U})}});
  }
  if (draw_chance(70)) return;
  body.nonce = draw_below(8);
  body.actions.emplace_back(Sequence{entries_.size() + 1, draw_chance(90) ? 0 : entries_.size()});
#endif
}

RequestBody RandomHistory::draw_oracle_request(std::uint64_t key_number) {
  UpdateOraclePrices update{draw_chance(10) ? draw_time() - 2'000 : time_ms_};
  for (std::uint16_t market = 0; market < kMarketCount; ++market) {
    if (draw_chance(85))
      update.prices.push_back({{market}, {prices_[market] - static_cast<std::uint32_t>(draw_below(3))}});
  }
  if (version_ > 1 && !update.prices.empty() && draw_chance(10)) update.prices.back().price.value /= 2;
  if (draw_chance(4)) update.prices.push_back(draw_one_of<OraclePrice>({{{kMarketCount}, {1}}, {{0}, {0}}}));
  return {.signer = make_key(key_number), .actions = {update}};
}

// Sometimes returns a repeated, a forged or a truncated entry.
Bytes RandomHistory::draw_entry(RequestBody body) {
  constexpr std::size_t kRepeatWindow = 100;
  if (entries_.size() > kRepeatWindow && draw_chance(4))
    return entries_[entries_.size() - 1 - draw_below(kRepeatWindow)];
  body.expiry_ms = draw_time();
  if (version_ == 3 || version_ == 4)
    body.nonce = (0xC5ULL << 56U) + draw_below(1'000);  // Version 4 gives these nonces a meaning.
  if (version_ == 4) {                                  // Either tag, two sessions, and numbers that roughly ascend.
    body.nonce = (body.nonce & 0xFF00'0000'0000'007F) + entries_.size() + (draw_chance(80) ? 1ULL << 56U : 0);
    body.nonce += draw_below(2) << 32U;
  }
  Bytes& entry = entries_.emplace_back(encode(body, draw_chance(2) ? Signature{} : Signature{{1}}));
  if (draw_chance(1)) entry.pop_back();
  return entry;
}

FullBlock RandomHistory::draw_block(const ExecutionHeader& parent) {
  time_ms_ += draw_chance(3) ? 4'000 : 100 * (1 + draw_below(3));
  for (std::uint32_t& price : prices_) {
    const std::uint64_t range = draw_chance(5) ? 300 : 20;
    price = static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
        ((price * (1'000 - range + draw_below((2 * range) + 1))) + 500) / 1'000, 20, kMaxPrice.value));
    if (is_extreme_ && draw_chance(4)) price = draw_one_of({20U, 3'000U, kMaxPrice.value});
  }
  std::array<Writer, 2> requests;
  for (std::uint64_t count = draw_below(40); count > 0; --count)
    write_value(requests[count % 2], draw_entry(draw_trader_request()));
  for (const std::uint64_t oracle : {1, 2, 3}) {
    if (draw_chance(60)) write_value(requests[oracle % 2], draw_entry(draw_oracle_request(kBridgeNumber + oracle)));
  }
  BlockContent content{parent.height + 1 + draw_below(2), time_ms_, 0, parent.height, parent.block_id};
  const std::vector<Batch> batches{Batch{BatchContent{.requests = requests[0].take_bytes()}},
                                   Batch{BatchContent{.requests = requests[1].take_bytes()}}};
  return {make_block(std::move(content), version_, batches), batches};
}

void RandomHistory::commit_blocks(execution::Harness& validator) {
  for (std::size_t count = version_ * kBlockCount; count < (last_version_ + 1) * kBlockCount; ++count) {
    version_ = count / kBlockCount;
    const ExecutionHeader parent = validator.get_state()->get_header();
    if (draw_chance(20)) validator.execute_block(draw_block(parent));
    validator.sent.clear();
    validator.commit_block(validator.execute_block(draw_block(parent)));
    last_order_id_ = validator.get_state()->get_exchange().get_totals().last_order_id;
  }
}

Hash digest_histories(std::uint64_t seed_count, std::uint32_t last_version, Chain (*make_chain)(RandomHistory&)) {
  Hash digest;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomHistory history{seed, last_version};
    const Chain chain = make_chain(history);
    const execution::StubVerifier verifier;
    execution::Harness validator{chain, verifier};
    history.commit_blocks(validator);
    digest = crypto::compute_sha256(encode(digest, validator.get_state()->get_header()));
  }
  return digest;
}

}  // namespace furrow::migration
