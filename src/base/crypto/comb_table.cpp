#include "crypto/ed25519_kernel.h"
#include "crypto/point_lanes.h"

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {
namespace {

// Bounds the temporary points that share one inversion to about 650 KiB, unless a single table has more entries.
constexpr std::size_t kMaxPointsPerInversion = 288;

// Appends the entries of the comb whose first tooth is `tooth`, and advances `tooth` to that comb's last tooth.
void append_comb(const CombShape& shape, Point& tooth, std::vector<Point>& entries) {
  std::vector<ProjectiveAddend> negated_teeth;
  std::vector<ProjectiveAddend> doubled_teeth;
  negated_teeth.reserve(shape.tooth_count);
  doubled_teeth.reserve(shape.tooth_count);
  for (std::size_t index = 0; index + 1 < shape.tooth_count; ++index) {
    negated_teeth.push_back(make_projective_addend({negate_element(tooth.e), tooth.f, tooth.g, tooth.h}));
    double_point(tooth);
    doubled_teeth.push_back(make_projective_addend(tooth));
    for (std::size_t bit = 1; bit < shape.spacing; ++bit) double_point(tooth);
  }
  const std::size_t first_index = entries.size();
  entries.push_back(tooth);
  for (const ProjectiveAddend& negated_tooth : negated_teeth) add_point(entries.back(), negated_tooth);
  // Setting bit j of an entry's index adds tooth j twice.
  for (const ProjectiveAddend& doubled_tooth : doubled_teeth) {
    for (std::size_t index = first_index, end = entries.size(); index < end; ++index) {
      entries.push_back(entries[index]);
      add_point(entries.back(), doubled_tooth);
    }
  }
}

void append_table(const CombShape& shape, const AffinePoint& key, std::vector<Point>& entries) {
  Point tooth = make_point(key);
  append_comb(shape, tooth, entries);
  for (std::size_t comb = 1; comb < shape.comb_count; ++comb) {
    for (std::size_t bit = 0; bit < shape.spacing; ++bit) double_point(tooth);
    append_comb(shape, tooth, entries);
  }
  entries.push_back(make_point(key));
}

// Sets tables[lane] for each lane that is in `valid_mask` and less than tables.size().
void store_tables(std::span<const AffinePoint> entries, LaneMask valid_mask, std::span<CombTable> tables) {
  LaneDestinations destinations{};
  for (std::size_t lane = 0; lane < std::min(kLaneCount, tables.size()); ++lane) {
    if ((valid_mask >> lane) % 2 == 0) continue;
    const auto table = std::make_shared_for_overwrite<CombEntry[]>(entries.size());
    destinations[lane] = reinterpret_cast<std::uint8_t*>(table.get());
    tables[lane] = table;
  }
  for (std::size_t index = 0; index < entries.size(); ++index)
    store_entries(entries[index], destinations, index * sizeof(CombEntry));
}

void build_table_slice(const CombShape& shape, std::span<const PublicKey> keys, std::span<CombTable> tables) {
  std::vector<PointEncoding> encodings;
  for (std::size_t first = 0; first < keys.size(); first += kLaneCount) {
    LaneSources sources;
    for (std::size_t lane = 0; lane < kLaneCount; ++lane)
      sources[lane] = keys[std::min(first + lane, keys.size() - 1)].data();
    encodings.push_back({load_words(sources)});
  }
  const std::vector<DecodedKey> groups = decode_keys(encodings);
  const std::size_t entry_count = shape.get_entry_count();
  std::vector<Point> points;
  points.reserve(groups.size() * entry_count);
  for (const DecodedKey& group : groups) append_table(shape, group.point, points);
  const std::vector<AffinePoint> entries = normalize_points(points);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    store_tables(std::span{entries}.subspan(index * entry_count, entry_count), groups[index].valid_mask,
                 tables.subspan(index * kLaneCount));
  }
}

}  // namespace
}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL

namespace furrow::crypto::FURROW_KERNEL {

std::vector<CombTable> build_comb_tables(const CombShape& shape, std::span<const PublicKey> keys) {
  const std::size_t slice_size =
      kLaneCount * std::max<std::size_t>(1, kMaxPointsPerInversion / shape.get_entry_count());
  std::vector<CombTable> tables(keys.size());
  for (std::size_t first = 0; first < keys.size(); first += slice_size) {
    const std::size_t count = std::min(slice_size, keys.size() - first);
    build_table_slice(shape, keys.subspan(first, count), std::span{tables}.subspan(first, count));
  }
  return tables;
}

}  // namespace furrow::crypto::FURROW_KERNEL
