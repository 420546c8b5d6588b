#include <gtest/gtest.h>

#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "common/codec.h"
#include "state_fixture.h"

namespace furrow::state {
namespace {

constexpr std::uint64_t kRecordsPerPage = HashedTable<std::uint64_t>::kRecordsPerPage;

struct CommittedVersion {
  Hash state_hash;
  StateTree tree;
  SharedPagePin pin;

  [[nodiscard]] Multiproof prove_pages(const std::vector<PageIndex>& pages) const {
    return tree.prove_pages(*pin, pages);
  }
};

CommittedVersion commit_changes(HashedStore& source, const Model& changes) {
  const Hash state_hash = source.add_layer(changes);
  source.store.promote_layer();
  return {state_hash, source.hasher.get_tree(), source.store.create_view().get_hashed_pin()};
}

// Small indexes are the most likely, so the tree has dense and sparse regions.
PageIndex draw_page(std::mt19937_64& random) { return static_cast<PageIndex>(random() % (2U << (random() % 19))); }

Model draw_changes(std::mt19937_64& random) {
  Model changes;
  while (changes.size() < 50) changes[draw_page(random) * kRecordsPerPage] = random() % 4;
  return changes;
}

std::vector<PageIndex> draw_pages(std::mt19937_64& random) {
  std::set<PageIndex> pages;
  for (const std::size_t count = 1 + (random() % 20); pages.size() < count;) pages.insert(draw_page(random));
  return {pages.begin(), pages.end()};
}

TEST(MultiproofTest, ProvesWrittenAndUnwrittenPages) {
  HashedStore source;
  const CommittedVersion version = commit_changes(source, {{5 * kRecordsPerPage, 7}});
  const Multiproof proof = version.prove_pages({5, kHashedPageCount - 1});
  EXPECT_TRUE(verify_multiproof(proof, version.state_hash));
  EXPECT_EQ(proof.pages[0].data[0], 7);
  EXPECT_EQ(proof.pages[1].data, Bytes(kPageSize));
  EXPECT_TRUE(proof.sibling_digests.empty());
}

TEST(MultiproofTest, RetainedTreeProvesItsHeightAfterLaterLayersAndForks) {
  std::mt19937_64 random{1};
  HashedStore source;
  std::vector<CommittedVersion> versions;
  for (int round = 0; round < 300; ++round) {
    versions.push_back(commit_changes(source, draw_changes(random)));
    if (versions.size() > 6) versions.erase(versions.begin() + static_cast<std::ptrdiff_t>(random() % 6));
    if (random() % 3 == 0) {
      source.add_layer(draw_changes(random));
      source.store.discard_layer();
    }
    for (const CommittedVersion& version : versions)
      ASSERT_TRUE(verify_multiproof(version.prove_pages(draw_pages(random)), version.state_hash)) << round;
  }
}

TEST(MultiproofTest, AnotherThreadProvesWhileTheHasherRuns) {
  std::mt19937_64 random{2};
  HashedStore source;
  std::mutex mutex;
  CommittedVersion latest = commit_changes(source, draw_changes(random));
  const auto copy_latest = [&] {
    const std::lock_guard lock{mutex};
    return latest;
  };
  const std::jthread prover{[&](const std::stop_token& stop) {
    std::mt19937_64 prover_random{3};
    while (!stop.stop_requested()) {
      const CommittedVersion version = copy_latest();
      for (std::uint64_t count = prover_random() % 64; count > 0; --count)
        ASSERT_TRUE(verify_multiproof(version.prove_pages(draw_pages(prover_random)), version.state_hash));
    }
  }};
  for (int round = 0; round < 2'000; ++round) {
    CommittedVersion version = commit_changes(source, draw_changes(random));
    const std::lock_guard lock{mutex};
    latest = std::move(version);
  }
}

TEST(MultiproofTest, RejectsEveryFlippedBit) {
  HashedStore source;
  const CommittedVersion version = commit_changes(source, {{0, 1}, {40, 2}, {64, 3}, {9'000, 4}, {700'000, 5}});
  Bytes bytes = encode(version.prove_pages({1, 9'000 / kRecordsPerPage}));
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= 1U << (bit % 8);
    const auto proof = decode<Multiproof>(bytes);
    ASSERT_FALSE(proof && verify_multiproof(*proof, version.state_hash)) << bit;
    bytes[bit / 8] ^= 1U << (bit % 8);
  }
}

TEST(MultiproofTest, RejectsMalformedProofs) {
  HashedStore source;
  const CommittedVersion version = commit_changes(source, {{0, 1}, {40, 2}, {64, 3}});
  const std::vector<std::function<void(Multiproof&)>> mutations{
      [](Multiproof& proof) { proof.pages.clear(); },
      [](Multiproof& proof) { proof.pages.pop_back(); },
      [](Multiproof& proof) { proof.pages.push_back(proof.pages.back()); },
      [](Multiproof& proof) { std::ranges::reverse(proof.pages); },
      [](Multiproof& proof) { proof.pages[0].data.push_back(0); },
      [](Multiproof& proof) {
        for (StatePage& page : proof.pages) page.index += kHashedPageCount;
      },
      [](Multiproof& proof) { proof.sibling_masks.push_back(0); },
      [](Multiproof& proof) { proof.sibling_masks.pop_back(); },
      [](Multiproof& proof) { proof.sibling_digests.push_back(1); },
      [](Multiproof& proof) {
        proof.sibling_masks[0] |= 0x80U;
        proof.sibling_digests.resize(2 * Hash::size());
      }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    Multiproof proof = version.prove_pages({0, 1});
    ASSERT_TRUE(verify_multiproof(proof, version.state_hash));
    mutations[index](proof);
    EXPECT_FALSE(verify_multiproof(proof, version.state_hash)) << index;
  }
}

}  // namespace
}  // namespace furrow::state
