#include "crash_history.h"

namespace furrow::migration {

using namespace exchange;

Hash digest_crash_history(const Chain& chain, std::uint32_t rules_version) {
  constexpr std::uint64_t kAccountCount = 200;
  constexpr std::uint64_t kLots = 100'000;
  constexpr Amount kDollar = 1'000'000;
  const ExchangeConfig& config = chain.get_genesis().exchange;
  const execution::StubVerifier verifier;
  execution::Harness validator{chain, verifier};
  UnixTimeMs time_ms = 1'800'000'000'000;
  Writer entries;
  const auto add_request = [&](const PublicKey& signer, std::vector<Action> actions) {
    const RequestBody body{.signer = signer, .expiry_ms = time_ms + 1'000, .actions = std::move(actions)};
    write_value(entries, encode(body, Signature{{1}}));
  };
  const auto commit_block = [&](std::uint32_t price) {
    add_request(config.oracle_keys[0], {UpdateOraclePrices{time_ms, {{{0}, {price}}, {{1}, {price}}}}});
    const ExecutionHeader parent = validator.get_state()->get_header();
    const Batch batch{BatchContent{.requests = std::exchange(entries, {}).take_bytes()}};
    BlockContent content{parent.height + 1, time_ms += 100, 0, parent.height, parent.block_id};
    content.batches = {make_batch_reference(batch)};
    content.rules_version = rules_version;
    validator.commit_block(validator.execute_block({Block{std::move(content)}, {batch}}));
  };

  const PublicKey maker = RandomHistory::make_key(kAccountCount);
  add_request(config.bridge_key, {Deposit{maker, 10'000'000 * kDollar}});
  for (const MarketId market : {MarketId{0}, MarketId{1}})
    add_request(maker, {PlaceOrder{market, Side::sell, {100'000}, {kAccountCount * kLots}, {market.value}}});
  for (std::uint64_t index = 0; index < kAccountCount; ++index) {
    const PublicKey key = RandomHistory::make_key(index);
    add_request(config.bridge_key, {Deposit{key, static_cast<Amount>(2'100 + index) * kDollar}});
    std::vector<Action> actions{PlaceOrder{{0}, Side::buy, {100'000}, {kLots}},
                                PlaceOrder{{1}, Side::buy, {100'000}, {kLots}}};
    for (std::uint64_t id = 0; index % 20 == 0 && id < 25; ++id)
      actions.emplace_back(
          PlaceOrder{{0}, Side::sell, {105'000}, {kLots / 25}, {id}, TimeInForce::good_till_cancel, true});
    add_request(key, std::move(actions));
  }
  commit_block(100'000);
  for (int count = 0; count < 100; ++count) commit_block(88'000);
  return hash_header(validator.get_state()->get_header());
}

}  // namespace furrow::migration
