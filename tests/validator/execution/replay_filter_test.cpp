#include "execution/replay_filter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "crypto/sha256.h"
#include "exchange/resource_amounts.h"
#include "execution/block_executor.h"
#include "test_keys/test_keys.h"

namespace furrow::execution {
namespace {

constexpr std::uint32_t kLifetimeMs = 1'000;

RequestId make_id(std::uint64_t nonce, UnixTimeMs expiry_ms) {
  return make_request_id(crypto::compute_sha256(encode(nonce, expiry_ms)), expiry_ms);
}

struct FilterState {
  explicit FilterState(std::uint32_t page_capacity) : filter{store, kLifetimeMs, 1, page_capacity} {}

  void begin_block(Height height, UnixTimeMs time_ms) {
    store.open_layer();
    filter.begin_block(height, time_ms);
  }
  bool admit_request(const RequestId& id) {
    const bool is_admitted = filter.is_current(id) && !filter.has_executed(id);
    if (is_admitted) filter.record_request(id);
    return is_admitted;
  }
  void commit_block() {
    store.seal_layer();
    store.promote_layer();
    filter.promote_block();
  }
  void discard_block() {
    store.discard_layer();
    filter.discard_block();
  }

  state::Store store;
  ReplayFilter filter;
};

TEST(ReplayFilterTest, MatchesASetAcrossDiscardsAndTimeJumps) {
  std::mt19937_64 random{3};
  FilterState state{1'000};
  std::map<RequestId, Height> committed;
  UnixTimeMs time_ms = 10'000;
  for (Height height{1}; height < Height{600}; height = height + 1) {
    const UnixTimeMs block_time_ms = time_ms + 1 + (random() % (height.value % 50 == 0 ? 3'000 : 60));
    state.begin_block(height, block_time_ms);
    std::map<RequestId, Height> admitted;
    for (int count = 0; count < 100; ++count) {
      const UnixTimeMs expiry_ms = block_time_ms - 50 + (random() % (kLifetimeMs + 100));
      const RequestId id = make_id(random() % 3, expiry_ms);
      const bool is_expected = expiry_ms >= block_time_ms && expiry_ms <= block_time_ms + kLifetimeMs &&
                               !committed.contains(id) && admitted.emplace(id, height).second;
      ASSERT_EQ(state.admit_request(id), is_expected) << height.value;
    }
    if (random() % 3 == 0) {
      state.discard_block();
    } else {
      state.commit_block();
      committed.merge(admitted);
      time_ms = block_time_ms;
    }
    std::erase_if(committed, [&](const auto& entry) { return get_expiry_ms(entry.first) < time_ms; });
    const state::View view = state.store.create_view();
    for (const auto& [id, expected] : committed) {
      ASSERT_EQ(state.filter.get_finder().find_request_height(view, id), expected);
    }
    for (const auto& entry : admitted) ASSERT_FALSE(state.filter.get_finder().find_request_height(view, entry.first));
  }
}

TEST(ReplayFilterTest, FindsEveryRequestOfALargeBucket) {
  constexpr std::uint64_t kRequestCount = 200'000;
  FilterState state{RequestLog::kDefaultPageCapacity};
  state.begin_block(Height{1}, 100);
  for (std::uint64_t nonce = 0; nonce < 2 * kRequestCount; ++nonce) {
    ASSERT_EQ(state.admit_request(make_id(nonce % kRequestCount, 200)), nonce < kRequestCount) << nonce;
  }
}

TEST(ReplayFilterTest, OldFinderIsUnaffectedWhenExpiredIndexesAreRecycled) {
  FilterState state{1'000};
  const auto make_block_request = [](Height height, std::uint64_t nonce) {
    return make_id(nonce, (10 * height.value) + 100);
  };
  std::optional<std::pair<RequestFinder, state::View>> old_reader;
  for (Height height{1}; height < Height{200}; height = height + 1) {
    state.begin_block(height, 10 * height.value);
    for (std::uint64_t nonce = 0; nonce < 100; ++nonce) {
      ASSERT_EQ(state.admit_request(make_block_request(height, nonce % 50)), nonce < 50);
    }
    state.commit_block();
    if (height == Height{100}) old_reader.emplace(state.filter.get_finder(), state.store.create_view());
  }
  for (Height height{90}; height <= Height{100}; height = height + 1) {
    EXPECT_EQ(old_reader->first.find_request_height(old_reader->second, make_block_request(height, 7)), height);
  }
}

TEST(ReplayFilterTest, AccountsWithLongLifetimesSpendTheirAllowanceBeforeTheLogReachesItsReserve) {
  constexpr std::size_t kRequestsPerBlock = 100;
  constexpr std::uint64_t kAccountCount = 10;  // Their allowance of 21,260 actions is twice the log's capacity.
  Genesis genesis;
  genesis.exchange = exchange::make_default_config(1, make_test_key(kAccountCount), {});
  genesis.exchange.allows_deposit_without_id = true;
  state::Store store;
  ReplayFilter filter{store, genesis.max_request_lifetime_ms, 1, 1'000};
  exchange::Exchange exchange{genesis.exchange, store, 1};
  BlockExecutor executor{genesis, exchange, filter, 1, {}};
  std::uint64_t nonce = 0;
  const auto execute_request = [&](const PublicKey& signer, const exchange::Action& action) {
    const exchange::RequestBody body{
        .signer = signer, .expiry_ms = genesis.max_request_lifetime_ms, .actions = {action}};
    std::vector<exchange::Event> events;
    std::vector<std::uint32_t> offsets;
    exchange.execute_requests(std::array{exchange::ResolvedRequest{&body}}, events, offsets);
    if (!events.empty()) filter.record_request(make_id(++nonce, body.expiry_ms));
  };
  BlockContent block;
  for (std::uint64_t height = 1; height <= 240; ++height) {
    block.height = Height{height};
    block.time_ms = height;
    store.open_layer();
    executor.begin_block(block);
    ASSERT_EQ(filter.find_last_admitted_phase(kRequestsPerBlock), Phase::taking) << "height=" << height;
    const PublicKey owner = make_test_key(height % kAccountCount);
    if (height <= kAccountCount) {
      execute_request(genesis.exchange.bridge_key,
                      exchange::Deposit{owner, exchange::convert_micros(genesis.exchange, 100'000'000)});
    }
    for (std::size_t count = 0; count < kRequestsPerBlock; ++count) execute_request(owner, exchange::CancelAll{});
    store.seal_layer();
    store.promote_layer();
    filter.promote_block();
  }
  EXPECT_TRUE(filter.is_congested());
}

TEST(ReplayFilterTest, ReservesTheEndOfTheLogForCancelsAndThenForOraclePrices) {
  constexpr std::size_t kRequestsPerBlock = 50;
  FilterState state{1'000};
  std::vector<std::optional<Phase>> phases;
  std::uint64_t nonce = 0;
  for (Height height{1}; phases.empty() || phases.back(); height = height + 1) {
    state.begin_block(height, 100);
    const std::optional<Phase> phase = state.filter.find_last_admitted_phase(kRequestsPerBlock);
    if (phases.empty() || phases.back() != phase) phases.push_back(phase);
    for (std::size_t count = 0; phase && count < kRequestsPerBlock; ++count, ++nonce) {
      ASSERT_TRUE(state.admit_request(make_id(nonce, 100 + (nonce % kLifetimeMs))));
    }
    state.commit_block();
  }
  EXPECT_EQ(phases, (std::vector<std::optional<Phase>>{Phase::taking, Phase::cancel, Phase::system, std::nullopt}));
  state.begin_block(Height{1'000}, 100 + (kLifetimeMs / 2));
  EXPECT_EQ(state.filter.find_last_admitted_phase(kRequestsPerBlock), Phase::taking);
}

}  // namespace
}  // namespace furrow::execution
