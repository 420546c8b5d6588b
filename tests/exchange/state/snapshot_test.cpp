#include <gtest/gtest.h>

#include <random>

#include "common/codec.h"
#include "state_fixture.h"

namespace furrow::state {
namespace {

class SnapshotTest : public testing::Test {
 protected:
  SnapshotTest() {
    std::mt19937_64 random{1};
    for (int count = 0; count < 300; ++count) model_[random() % 500'000] = random() >> (random() % 64);
    state_hash_ = source_.add_layer(model_);
    manifest_ = source_.hasher.get_manifest();
    source_.store.promote_layer();
    target_.store.open_layer();
  }

  Bytes read_source_chunk(std::size_t index) const {
    return read_chunk(*source_.store.create_view().get_hashed_pin(), manifest_.chunks[index].position);
  }

  Model model_;
  HashedStore source_;
  HashedStore target_;
  Hash state_hash_;
  SnapshotManifest manifest_;
};

TEST_F(SnapshotTest, RestoresHashedTablesFromChunksInReverseOrder) {
  source_.add_layer({{1, 2}, {9'000'000, 3}});
  ASSERT_TRUE(verify_manifest(encode(manifest_), state_hash_));
  ASSERT_EQ(manifest_.chunks.size(), 4);
  for (std::size_t index = manifest_.chunks.size(); index-- > 0;) {
    ASSERT_TRUE(restore_chunk(target_.store, manifest_.chunks[index], read_source_chunk(index)));
  }
  EXPECT_EQ(target_.hasher.apply_delta(target_.store.seal_layer()), state_hash_);
  for (const auto& [index, value] : model_) {
    EXPECT_EQ(target_.hashed.get(index), value);
    EXPECT_EQ(target_.derived.get(index), 0);
  }
}

TEST_F(SnapshotTest, DeltaDoesNotDependOnLaterLayersOrOnTheStoreOfItsBase) {
  const auto commit_changes = [](HashedStore& state, const Model& changes) {
    state.add_layer(changes);
    state.store.promote_layer();
    return state.store.create_view().get_hashed_pin();
  };
  const SharedPagePin base_pin = source_.store.create_view().get_hashed_pin();
  const SharedPagePin pin = commit_changes(source_, {{1, 2}, {model_.begin()->first, 0}, {70'000, 5}});
  const ChunkDescriptor descriptor = source_.hasher.get_manifest().chunks[0];
  const Bytes delta = read_chunk(*pin, 0, base_pin.get());
  commit_changes(source_, {{1, 3}, {80'000, 6}});
  source_.add_layer({{70'000, 7}, {90'000, 8}});
  source_.store.discard_layer();
  source_.store.collect_garbage();
  EXPECT_EQ(read_chunk(*pin, 0, base_pin.get()), delta);

  // This base has a page that the source has never written, and a higher layer number.
  HashedStore other;
  for (int count = 0; count < 5; ++count) commit_changes(other, {});
  const SharedPagePin other_pin = commit_changes(other, {{100'000, 9}});
  for (const SharedPagePin& base : {base_pin, other_pin}) {
    Bytes chunk = read_chunk(*base, 0);
    std::ranges::copy(read_chunk(*pin, 0, base.get()), std::back_inserter(chunk));
    HashedStore target;
    target.store.open_layer();
    EXPECT_TRUE(restore_chunk(target.store, descriptor, chunk));
  }
}

TEST_F(SnapshotTest, ManifestDoesNotDependOnDiscardedLayers) {
  source_.add_layer({{9'000'000, 3}});
  source_.store.discard_layer();
  source_.add_layer({});
  EXPECT_EQ(source_.hasher.get_manifest(), manifest_);
}

TEST_F(SnapshotTest, RejectsEveryCorruptedManifestByte) {
  const Bytes encoded = encode(manifest_);
  for (std::size_t offset = 0; offset < encoded.size(); ++offset) {
    Bytes corrupted = encoded;
    corrupted[offset] ^= 1U;
    EXPECT_FALSE(verify_manifest(corrupted, state_hash_)) << offset;
  }
}

TEST_F(SnapshotTest, RejectsAManifestWithAMissingRepeatedEmptyOrOutOfRangeChunk) {
  const ChunkDescriptor last = manifest_.chunks.back();
  for (const ChunkDescriptor& extra : {last, ChunkDescriptor{100, Hash{}}, ChunkDescriptor{1U << 20U, last.digest}}) {
    SnapshotManifest edited = manifest_;
    edited.chunks.push_back(extra);
    EXPECT_FALSE(verify_manifest(encode(edited), state_hash_)) << extra.position;
  }
  manifest_.chunks.pop_back();
  EXPECT_FALSE(verify_manifest(encode(manifest_), state_hash_));
}

TEST_F(SnapshotTest, RejectsCorruptedTruncatedAndMisplacedChunksWithoutWriting) {
  const Bytes chunk = read_source_chunk(0);
  for (std::size_t offset = 0; offset < chunk.size(); offset += 7) {
    Bytes corrupted = chunk;
    corrupted[offset] ^= 0x10U;
    EXPECT_FALSE(restore_chunk(target_.store, manifest_.chunks[0], corrupted)) << offset;
    EXPECT_FALSE(restore_chunk(target_.store, manifest_.chunks[0], ByteView{chunk}.first(offset))) << offset;
  }
  EXPECT_FALSE(restore_chunk(target_.store, manifest_.chunks[1], chunk));
  EXPECT_EQ(target_.store.get_used_bytes(), 0);
}

}  // namespace
}  // namespace furrow::state
