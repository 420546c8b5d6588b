#include "crypto/key_table_cache.h"

#include <gtest/gtest.h>

namespace furrow::crypto {
namespace {

HashedKey make_key(std::uint8_t index) { return {.hash = (index + 1) * 0x9e3779b97f4a7c15, .public_key = {{index}}}; }

TEST(FrequencySketchTest, CountsSaturatesAndHalvesAfterPeriod) {
  FrequencySketch sketch{4 * kKibibyte};
  EXPECT_EQ(sketch.record_uses(make_key(0).hash, 7), 7U);
  EXPECT_EQ(sketch.record_uses(make_key(0).hash, 3), 10U);
  EXPECT_EQ(sketch.record_uses(make_key(1).hash, 100'000), FrequencySketch::kMaxFrequency);
  EXPECT_EQ(sketch.estimate_frequency(make_key(2).hash), 0U);
  sketch.advance_period(sketch.get_period_use_count() - 1);
  EXPECT_EQ(sketch.estimate_frequency(make_key(0).hash), 10U);
  sketch.advance_period(1);
  EXPECT_EQ(sketch.estimate_frequency(make_key(0).hash), 5U);
}

class KeyTableCacheTest : public testing::Test {
 protected:
  static constexpr std::size_t kTableBytes = 10 * kKibibyte;

  bool offer_key(std::uint8_t index, std::uint32_t use_count) {
    const HashedKey key = make_key(index);
    if (!cache_.request_admission(key, sketch_.record_uses(key.hash, use_count))) return false;
    cache_.insert_table(key, std::make_shared<CombEntry[]>(1));
    return true;
  }

  FrequencySketch sketch_{64 * kKibibyte};
  KeyTableCache cache_{9 * kTableBytes, kTableBytes, sketch_};  // One set of eight.
};

TEST_F(KeyTableCacheTest, FullCacheEvictsOnlyForMuchMoreFrequentKey) {
  for (std::uint8_t index = 0; index < 8; ++index) ASSERT_TRUE(offer_key(index, index == 2 ? 10 : 100));
  const CombTable held_table = cache_.find_table(make_key(2));
  for (std::uint8_t index = 8; index < 16; ++index) EXPECT_FALSE(offer_key(index, 20));
  EXPECT_FALSE(offer_key(16, 21));
  EXPECT_FALSE(offer_key(16, 0));
  EXPECT_TRUE(offer_key(16, 0));
  EXPECT_EQ(cache_.get_table_count(), 8U);
  EXPECT_TRUE(cache_.find_table(make_key(16)));
  EXPECT_FALSE(cache_.find_table(make_key(2)));
  EXPECT_EQ(held_table.use_count(), 1);
}

TEST_F(KeyTableCacheTest, DistinguishesKeysWithEqualHashAndIgnoresDuplicates) {
  ASSERT_TRUE(offer_key(1, 1));
  ASSERT_TRUE(offer_key(1, 1));
  EXPECT_EQ(cache_.get_table_count(), 1U);
  EXPECT_FALSE(cache_.find_table({.hash = make_key(1).hash, .public_key = make_key(2).public_key}));
}

TEST_F(KeyTableCacheTest, ZeroCapacityAdmitsNothing) {
  KeyTableCache cache{0, kTableBytes, sketch_};
  EXPECT_FALSE(cache.request_admission(make_key(0), 1000));
  EXPECT_FALSE(cache.find_table(make_key(0)));
}

}  // namespace
}  // namespace furrow::crypto
