#include "exchange/owner_keys.h"

#include <gtest/gtest.h>

#include <map>

namespace furrow::exchange {
namespace {

TEST(OwnerKeysTest, ListIsSortedByDigestEvenIfIndexedPrefixesCollide) {
  for (const unsigned prefix_bit_count : {1, 4, 63}) {
    state::Store store;
    OwnerKeys keys{store, 1'000, SeededHasher{prefix_bit_count}, prefix_bit_count};
    store.open_layer();
    std::map<Hash, Slot> slots;
    for (std::uint8_t number = 0; number < 200; ++number) {
      const PublicKey key{{number}};
      slots[compute_key_digest(key)] = keys.add_key(key);
    }
    Slot previous_slot = 0;
    for (const auto& [digest, slot] : slots) {
      ASSERT_EQ(keys.get(previous_slot).next_slot, slot);
      ASSERT_EQ(keys.find_preceding_slot(kNewestLayer, digest), previous_slot);
      previous_slot = slot;
    }
    EXPECT_EQ(keys.get(previous_slot).next_slot, kNoSlot);
  }
}

}  // namespace
}  // namespace furrow::exchange
