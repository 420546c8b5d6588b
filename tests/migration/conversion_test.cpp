#include <gmock/gmock.h>

#include "crash_history.h"
#include "exchange/arithmetic.h"
#include "exchange/proven_state.h"
#include "migration/import.h"
#include "migration/legacy_rules.h"
#include "migration/released_genesis.h"
#include "state/snapshot.h"

namespace furrow::migration {
namespace {

using execution::Harness;

template <typename ReleasedGenesis>
Chain make_upgraded_chain(RandomHistory& history) {
  return upgrade_chain(history.draw_genesis<ReleasedGenesis>());
}

Chain make_version5_chain(RandomHistory& history) {
  return Chain{history.draw_genesis(Genesis{.format_version = kMinGenesisFormatVersion})};
}

// The rules versions of a history's genesis and of its last block.
struct Versions {
  RulesVersion first;
  RulesVersion last;

  [[nodiscard]] auto get_chain_factory() const {
    if (first == kLayoutRulesVersion) return &make_version5_chain;
    if (first == v3::kVersion) return &make_upgraded_chain<v3::Genesis>;
    return first == v1::kVersion ? &make_upgraded_chain<v1::Genesis> : &make_upgraded_chain<v2::Genesis>;
  }
};

std::string format_digest(Versions versions, std::uint64_t seed_count) {
  return fmt::format("{}", digest_histories(seed_count, versions.last, versions.get_chain_factory()));
}

// Each expected digest is the output of print_released_digest.
TEST(LegacyRulesTest, Version1GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({1, 1}, 100), "5a64017a4200b9a955e6b84e4d6c07ff006694dae9dedabc955e9916a1616400");
}

TEST(LegacyRulesTest, Version2GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({2, 2}, 100), "faf89a20d9a5bc1c6d206551c347e3186b9d32ac349691d9c2cf8faf0101cc1e");
}

TEST(LegacyRulesTest, ConversionToVersion2GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({1, 2}, 40), "db5070d1747b1b56d1924abb470e50fba0a632f8c46e4c958f480f353cf7947d");
}

TEST(LegacyRulesTest, Version3GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({3, 3}, 200), "d0984f4f447889e90fb9e9044fc4cf0384d95b44a462538cafad3d6e9a50da57");
}

TEST(LegacyRulesTest, ConversionToVersion3GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({2, 3}, 40), "91ef16288b525b2745cd35bb0a27a7724d635487ff2386ce52a2d8d3d435ab56");
}

TEST(LegacyRulesTest, Version4GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({3, 4}, 200), "ca1968cb54941a76d4c65e8eb2a42c5a89a323655b098fa0eda6c15b9429d8c4");
}

TEST(LegacyRulesTest, ConversionToVersion4GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({2, 4}, 40), "b8168549d0517816b2f823baf60f07c9e1f36811f89198fa06cf40c519987f48");
}

TEST(LegacyRulesTest, Version5GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({5, 5}, 200), "3d9e8144e28458a04f6abc5681c8bb2ff159226051ccbca31bdc340c504c7cb4");
}

TEST(LegacyRulesTest, ConversionToVersion5GivesTheHeadersOfItsRelease) {
  EXPECT_EQ(format_digest({3, 5}, 40), "41b6fa22759b5bce915a645ce4bf5be5903f3393db0759e5ead030218efaedd9");
}

TEST(LegacyRulesTest, CrashOverSeveralBlocksGivesTheHeadersOfEachRelease) {
  const Chain chain = upgrade_chain(make_crash_genesis<v3::Genesis>());
  EXPECT_EQ(fmt::format("{}", digest_crash_history(chain, 3)),
            "e8c8c3eb79c59800ad23654af16b94e2acc973286d2303651219d03e54ec608a");
  EXPECT_EQ(fmt::format("{}", digest_crash_history(chain, 4)),
            "0cfdda1da227831a1e46287c63509c0a3145856a6450e12f9cca23600e2b3d57");
}

// Run it with --gtest_also_run_disabled_tests after any change to src/migration.
TEST(LegacyRulesTest, DISABLED_GiveTheHeadersOfTheReleasesOnManySeeds) {
  EXPECT_EQ(format_digest({1, 1}, 3'000), "bdb92ee0afc863ad54cbe612ce10d529381604cfd346cc1c358acd84776d5245");
  EXPECT_EQ(format_digest({2, 2}, 3'000), "91ea60d6b110bc38b5c51e076c04e5e8131f6b4bcbfb1c081f819c2ad2cb1214");
  EXPECT_EQ(format_digest({1, 2}, 1'000), "3e42af7a8d72588997ca178ec85e66575143e5a3b345355493e15dd9e392191a");
  EXPECT_EQ(format_digest({3, 3}, 3'000), "634263ec3dff75d4ea83197ee39ac065263eb9abf5acc1ae3fa6eee81661fe62");
  EXPECT_EQ(format_digest({2, 3}, 1'000), "d83fe9d464c90ca0dcdf7afdde98cc93284ccdf06b6d295277837765135a552b");
  EXPECT_EQ(format_digest({3, 4}, 3'000), "a3aafc567007f2a7298dc58f571729fa143f9cf760554b7a32c1ca685ead842e");
}

// Run it likewise after any change to a rule of src/exchange.
TEST(LegacyRulesTest, DISABLED_Version5GivesTheHeadersOfItsReleaseOnManySeeds) {
  EXPECT_EQ(format_digest({5, 5}, 3'000), "bedf262f0d6b61bd84963b18eb2d6973f333ff35ba3a362b3c07ece2c1f08045");
}

FullBlock set_version(FullBlock full_block, RulesVersion version) {
  BlockContent content = *full_block.block;
  content.rules_version = version;
  std::ranges::transform(full_block.batches, content.batches.begin(), make_batch_reference);
  return {Block{std::move(content)}, std::move(full_block.batches)};
}

// Omits the balances, and the members that the rules decide.
void expect_equal_accounts(const exchange::ExchangeReader& actual, const exchange::ExchangeReader& expected,
                           exchange::AccountId id) {
  const auto list_members = [](exchange::AccountInfo account) {
    for (exchange::PositionInfo& position : account.positions) position.liquidation_price.reset();
    return std::tuple{account.owner,
                      account.positions,
                      account.trade_keys,
                      account.last_sequence,
                      account.last_fill_height,
                      account.open_order_count,
                      account.cancel_all_deadline_ms};
  };
  const exchange::AccountInfo account = *expected.find_account(id);
  ASSERT_EQ(actual.find_account_id(account.owner), id);
  EXPECT_EQ(list_members(*actual.find_account(id)), list_members(account));
  EXPECT_EQ(actual.list_open_orders(id, {}, 2), expected.list_open_orders(id, {}, 2));
  for (const exchange::OrderInfo& order : expected.list_open_orders(id, {}, SIZE_MAX).orders) {
    for (const exchange::ExchangeReader* reader : {&actual, &expected}) {
      EXPECT_EQ(reader->find_order(order.order_id), order);
      EXPECT_EQ(reader->find_client_order(id, order.client_order_id), order);
    }
  }
}

void expect_equal_exchanges(const exchange::ExchangeReader& actual, const exchange::ExchangeReader& expected) {
  const auto list_totals = [](const exchange::ExchangeTotals& totals) {
    return std::tuple{totals.account_count, totals.resting_order_count, totals.last_order_id,
                      totals.last_trade_id, totals.net_deposits,        totals.funding_balance};
  };
  const auto list_market = [](const exchange::MarketInfo& market) {
    return std::tuple{market.mark_price, market.funding_rate_ppm, market.funding_index, market.open_interest};
  };
  ASSERT_EQ(list_totals(actual.get_totals()), list_totals(expected.get_totals()));
  for (const exchange::MarketInfo& market : expected.list_markets()) {
    EXPECT_EQ(list_market(actual.list_markets()[market.market.value]), list_market(market));
    EXPECT_EQ(actual.find_book(market.market, 5), expected.find_book(market.market, 5));
  }
  for (exchange::AccountId id; id.value < expected.get_totals().account_count; ++id.value)
    expect_equal_accounts(actual, expected, id);
}

// The fund pays each deficit, and only what it cannot pay falls on the accounts that are not idle.
void expect_written_down_balances(const exchange::ExchangeReader& converted, const exchange::ExchangeReader& old,
                                  const StateRecords& records) {
  exchange::Int128 fund_after_deficits = records.insurance_fund;
  exchange::Int128 total_charge = 0;
  exchange::Int128 total_equity = 0;
  std::vector<std::pair<exchange::Amount, exchange::Int128>> equities_and_charges;
  for (exchange::AccountId id; id.value < records.accounts.size(); ++id.value) {
    const exchange::AccountInfo account = *converted.find_account(id);
    const exchange::AccountInfo old_account = *old.find_account(id);
    EXPECT_GE(account.equity, 0);
    for (const exchange::Amount amount : {old_account.equity, old_account.collateral, account.collateral}) {
      if (amount == INT64_MIN || amount == INT64_MAX) return;  // The query saturates.
    }
    const exchange::Int128 charge = exchange::Int128{old_account.collateral} - account.collateral;
    EXPECT_TRUE(old_account.equity < 0 ? charge == old_account.equity : charge >= 0);
    EXPECT_TRUE(charge <= 0 || !records.accounts[id.value].is_idle);
    (charge < 0 ? fund_after_deficits : total_charge) += charge;
    if (old_account.equity <= 0 || records.accounts[id.value].is_idle) continue;
    total_equity += old_account.equity;
    equities_and_charges.emplace_back(old_account.equity, charge);
  }
  const auto debt = std::clamp<exchange::Int128>(-fund_after_deficits, 0, total_equity);
  for (const auto& [equity, charge] : equities_and_charges)
    EXPECT_TRUE(charge == exchange::divide_rounding_up(debt * equity, total_equity)) << "equity=" << equity;
  const exchange::ExchangeTotals totals = converted.get_totals();
  EXPECT_EQ(totals.insurance_fund - totals.uncovered_deficit,
            exchange::saturate_amount(fund_after_deficits + total_charge));
  EXPECT_TRUE(total_charge == 0 || (fund_after_deficits < 0 && totals.insurance_fund < totals.account_count));
}

// The parameter is the rules version of the first block after the conversion.
class Version4ConversionTest : public testing::TestWithParam<RulesVersion> {};

INSTANTIATE_TEST_SUITE_P(Versions, Version4ConversionTest, testing::Range(kLayoutRulesVersion, kRulesVersion + 1));

TEST_P(Version4ConversionTest, CancelledOrdersThatAwaitRemovalCannotFill) {
  using namespace exchange;
  auto genesis = make_crash_genesis<v3::Genesis>();
  genesis.exchange.is_initial_price_tradable = true;
  genesis.exchange.limits.max_matches_per_order = genesis.exchange.limits.max_bulk_cancels_per_second = 1;
  const Chain chain = upgrade_chain(genesis);
  const execution::StubVerifier verifier;
  Harness validator{chain, verifier};
  const auto commit_request = [&](RulesVersion version, const PublicKey& signer, std::vector<Action> actions) {
    const ExecutionHeader parent = validator.get_state()->get_header();
    const UnixTimeMs time_ms = 1'800'000'000'000 + parent.height.value;
    const Bytes request =
        encode(RequestBody{.signer = signer, .expiry_ms = time_ms, .actions = std::move(actions)}, Signature{{1}});
    const Block block{BlockContent{parent.height + 1, time_ms, 0, parent.height, parent.block_id, {{}}}};
    validator.commit_block(
        validator.execute_block(set_version({block, {Batch{BatchContent{.requests = encode(request)}}}}, version)));
    return validator.get_state()->get_exchange().get_totals();
  };
  const PublicKey maker = RandomHistory::make_key(0);
  const PublicKey taker = RandomHistory::make_key(1);
  commit_request(4, genesis.exchange.bridge_key, {Deposit{maker, 1LL << 40U}, Deposit{taker, 1LL << 40U}});
  std::vector<Action> orders(100);
  for (std::uint64_t id = 0; id < orders.size(); ++id)
    orders[id] = PlaceOrder{{0}, Side::sell, {100'000}, {1'000}, {id}};
  commit_request(4, maker, orders);
  ASSERT_GT(commit_request(4, maker, {CancelAllInMarket{}}).resting_order_count, 50);
  const ExchangeTotals totals = commit_request(GetParam(), taker, {PlaceOrder{{0}, Side::buy, {100'000}, {1'000}}});
  EXPECT_EQ(totals.last_order_id.value, orders.size() + 1);
  EXPECT_EQ(totals.last_trade_id.value, 0);
}

// A validator that has committed the history of one seed. The last parameter is the rules version of the later blocks.
class ConversionTest : public testing::TestWithParam<std::tuple<Versions, std::uint64_t, RulesVersion>> {
 protected:
  ConversionTest() { history_.commit_blocks(validator_); }

  // Returns a validator with other hash seeds that has restored a snapshot of validator_.
  std::unique_ptr<Harness> restore_peer() {
    auto peer = std::make_unique<Harness>(chain_, verifier_, execution::Options{}, 2);
    const auto snapshot = validator_.get_state()->create_snapshot();
    peer->process_message(BeginSnapshotRestore{execution::make_certificate(get_tip()), snapshot->read_manifest()});
    for (std::uint32_t index = 0; index < snapshot->get_chunk_count(); ++index) {
      peer->process_message(RestoreSnapshotChunk{get_tip().height, index, snapshot->read_chunk(index)});
    }
    EXPECT_EQ(peer->get_state()->get_header(), get_tip());
    return peer;
  }

  void commit_on_both(Harness& peer, const FullBlock& block) {
    const ExecutionHeader header = validator_.execute_block(block);
    ASSERT_EQ(peer.execute_block(block), header);
    validator_.commit_block(header);
    peer.commit_block(header);
  }

  [[nodiscard]] ExecutionHeader get_tip() const { return validator_.get_state()->get_header(); }
  FullBlock draw_current_block(const ExecutionHeader& parent) {
    return set_version(history_.draw_block(parent), current_version_);
  }
  [[nodiscard]] FullBlock make_child(RulesVersion version, const std::vector<Batch>& batches) const {
    BlockContent content{get_tip().height + 1, get_tip().time_ms + 1, 0, get_tip().height, get_tip().block_id};
    content.rules_version = version;
    std::ranges::transform(batches, std::back_inserter(content.batches), make_batch_reference);
    return {Block{std::move(content)}, batches};
  }

  const Versions versions_ = std::get<Versions>(GetParam());
  const RulesVersion current_version_ = std::get<RulesVersion>(GetParam());
  RandomHistory history_{std::get<std::uint64_t>(GetParam()), versions_.last};
  const Chain chain_ = versions_.get_chain_factory()(history_);
  const execution::StubVerifier verifier_;
  Harness validator_{chain_, verifier_};
};

INSTANTIATE_TEST_SUITE_P(Seeds, ConversionTest,
                         testing::Combine(testing::Values(Versions{1, 1}, Versions{1, 2}, Versions{2, 2},
                                                          Versions{2, 4}, Versions{3, 3}, Versions{3, 4}),
                                          testing::Range<std::uint64_t>(0, 8),
                                          testing::Range(kLayoutRulesVersion, kRulesVersion + 1)),
                         [](const auto& info) {
                           const Versions versions = std::get<0>(info.param);
                           return fmt::format("Versions{}To{}Then{}Seed{}", versions.first, versions.last,
                                              std::get<2>(info.param), std::get<1>(info.param));
                         });

TEST_P(ConversionTest, KeepsEveryAccountPositionAndOrder) {
  state::Store old_store;
  old_store.open_layer();
  const auto snapshot = validator_.get_state()->create_snapshot();
  const auto manifest = *decode<state::SnapshotManifest>(snapshot->read_manifest());
  for (std::uint32_t index = 0; index < manifest.chunks.size(); ++index) {
    ASSERT_TRUE(state::restore_chunk(old_store, manifest.chunks[index], snapshot->read_chunk(index)));
  }
  TaskRunner runner;
  const auto rules = make_legacy_rules(versions_.last, chain_, old_store, 3, runner);

  state::Store store;
  exchange::Exchange converted{chain_.get_genesis().exchange, store, 4};
  store.open_layer();
  const StateRecords records = rules->export_state().exchange;
  import_records(converted, records, runner);
  store.seal_layer();
  store.promote_layer();
  const auto reader = converted.create_reader(store.create_view());
  expect_equal_exchanges(*reader, validator_.get_state()->get_exchange());
  expect_written_down_balances(*reader, validator_.get_state()->get_exchange(), records);
}

exchange::StateAnswer prove_answer(const Chain& chain, const CommittedState& state, const exchange::StateQuery& query) {
  StateProofVerifier verifier{state.get_header().state_hash};
  EXPECT_TRUE(verifier.add_part((*state.create_prover(query))->prove_part(0)));
  return *evaluate_query(chain.get_genesis().exchange, verifier.get_pages(), query);
}

TEST_P(ConversionTest, ConvertedAndRestoredStatesHaveProofsWhileLaterBlocksAreHashed) {
  EXPECT_EQ(validator_.get_state()->create_prover(exchange::TotalsQuery{}).error(), ProofRefusal::unsupported_rules);
  const Height upgrade_height = get_tip().height;
  validator_.commit_block(validator_.execute_block(draw_current_block(get_tip())));
  std::ignore = validator_.execute_block(draw_current_block(get_tip()));
  for (const SharedState& state : {validator_.get_state(), restore_peer()->get_state()}) {
    for (exchange::AccountId id{0}; const auto account = state->get_exchange().find_account(id); ++id.value) {
      exchange::AccountQuery query{account->owner};
      EXPECT_EQ(std::get<exchange::AccountAnswer>(prove_answer(chain_, *state, query)).account, account);
      query.key.bytes.back() ^= 1U;
      EXPECT_EQ(std::get<exchange::AccountAnswer>(prove_answer(chain_, *state, query)).account, std::nullopt);
    }
    const exchange::MarketQuery query{exchange::MarketId{0}};
    const auto market = std::get<exchange::MarketAnswer>(prove_answer(chain_, *state, query));
    EXPECT_GE(std::min(market.last_trade_height, market.last_price_height), upgrade_height);
  }
}

TEST_P(ConversionTest, SnapshotOfEitherVersionLeadsToTheSameHeaders) {
  auto peer = restore_peer();
  for (int count = 0; count < 20; ++count) commit_on_both(*peer, history_.draw_block(get_tip()));
  commit_on_both(*peer, draw_current_block(get_tip()));
  peer = restore_peer();
  for (int count = 0; count < 40; ++count) commit_on_both(*peer, draw_current_block(get_tip()));
}

TEST_P(ConversionTest, DiscardedConversionLeavesNoTrace) {
  const auto peer = restore_peer();
  const SharedState old_state = validator_.get_state();
  const exchange::ExchangeTotals old_totals = old_state->get_exchange().get_totals();
  const FullBlock kept_block = history_.draw_block(get_tip());
  validator_.execute_block(draw_current_block(get_tip()));
  const ExecutionHeader kept_header = validator_.execute_block(kept_block);
  ExecutionHeader header = validator_.execute_block(history_.draw_block(kept_header));
  for (int count = 0; count < 2; ++count) header = validator_.execute_block(draw_current_block(header));
  validator_.execute_block(draw_current_block(kept_header));

  const FullBlock first_block = draw_current_block(kept_header);
  header = validator_.execute_block(first_block);
  commit_on_both(*peer, kept_block);
  expect_equal_exchanges(validator_.get_state()->get_exchange(), peer->get_state()->get_exchange());
  commit_on_both(*peer, first_block);
  EXPECT_EQ(get_tip(), header);
  EXPECT_EQ(old_state->get_exchange().get_totals(), old_totals);
}

TEST_P(ConversionTest, ForksBetweenAllVersionsLeaveNoTrace) {
  const auto peer = restore_peer();
  const auto draw_block = [&](const ExecutionHeader& parent, RulesVersion version) {
    return set_version(history_.draw_block(parent), std::max(version, versions_.last));
  };
  validator_.execute_block(draw_block(validator_.execute_block(draw_block(get_tip(), v2::kVersion)), current_version_));
  validator_.execute_block(draw_block(get_tip(), current_version_));
  std::vector<FullBlock> blocks{history_.draw_block(get_tip())};
  for (const RulesVersion version : {2U, 3U, 4U, kLayoutRulesVersion, current_version_})
    blocks.push_back(draw_block(validator_.execute_block(blocks.back()), version));
  const ExecutionHeader header = validator_.execute_block(blocks.back());
  for (const FullBlock& block : blocks) commit_on_both(*peer, block);
  EXPECT_EQ(get_tip(), header);
}

TEST_P(ConversionTest, RequestOfALegacyBlockDoesNotExecuteAgain) {
  FullBlock block;
  std::vector<RequestId> request_ids;
  while (request_ids.size() < 10) {
    block = history_.draw_block(get_tip());
    validator_.commit_block(validator_.execute_block(block));
    request_ids = list_executed_requests(validator_);
  }
  std::erase_if(request_ids, [&](const RequestId& id) { return get_expiry_ms(id) == get_tip().time_ms; });
  const SharedState old_state = validator_.get_state();
  validator_.commit_block(validator_.execute_block(make_child(current_version_, block.batches)));
  for (const RequestId& id : request_ids) {
    EXPECT_THAT(list_executed_requests(validator_), testing::Not(testing::Contains(id)));
    EXPECT_EQ(old_state->find_request_height(id), block.block->height);
    EXPECT_EQ(validator_.get_state()->find_request_height(id), block.block->height);
  }
}

TEST_P(ConversionTest, ActionOfALaterVersionIsMalformedInALegacyBlock) {
  Writer entries;
  boost::mp11::mp_for_each<exchange::Action>([&](const exchange::Action& action) {
    const exchange::RequestBody body{
        .signer = RandomHistory::make_key(0), .expiry_ms = get_tip().time_ms + 1, .actions = {action}};
    write_value(entries, encode(body, Signature{}));
  });
  std::vector<std::uint32_t> expected_indexes(versions_.last == v1::kVersion ? 12 : 15);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  const FullBlock block = make_child(versions_.last, {Batch{BatchContent{.requests = entries.take_bytes()}}});
  EXPECT_EQ(validator_.execute_block(block).invalid_signatures_hash, hash_invalid_signatures(expected_indexes));
}

}  // namespace
}  // namespace furrow::migration
