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

// Validators sample different keys.
TEST(OwnerKeysTest, PrecedingSlotDoesNotDependOnTheSample) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    state::Store store;
    OwnerKeys keys{store, 1'000, SeededHasher{seed}};
    store.open_layer();
    std::map<Hash, Slot> slots{{Hash{}, 0}};
    for (std::uint8_t number = 0; number < 200; ++number)
      slots[compute_key_digest(PublicKey{{number}})] = keys.add_key(PublicKey{{number}});
    for (std::uint8_t number = 0; number < 200; ++number) {
      const Hash absent_digest = compute_key_digest(PublicKey{{number, 1}});
      ASSERT_EQ(keys.find_preceding_slot(kNewestLayer, absent_digest),
                std::prev(slots.lower_bound(absent_digest))->second);
    }
  }
}

}  // namespace
}  // namespace furrow::exchange
