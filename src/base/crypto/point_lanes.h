#pragma once

#include <span>
#include <vector>

#include "crypto/comb_table.h"
#include "crypto/field_lanes.h"

// One point per lane on the curve -x^2 + y^2 = 1 + d * x^2 * y^2, with the formulas of Hisil, Wong, Carter and
// Dawson. They are complete: for any points on the curve, including those with a torsion component, no denominator is
// zero.
FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {

// d = -121665 / 121666, 2 * d and 2^((p - 1) / 4), a square root of -1.
inline constexpr std::array<std::uint64_t, 5> kCurveD{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029,
                                                      0x739c663a03cbb, 0x52036cee2b6ff};
inline constexpr std::array<std::uint64_t, 5> kTwiceCurveD{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052,
                                                           0x6738cc7407977, 0x2406d9dc56dff};
inline constexpr std::array<std::uint64_t, 5> kSqrtMinusOne{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60,
                                                            0x78595a6804c9e, 0x2b8324804fc1d};

inline constexpr std::uint64_t kSignBit = 1ULL << 63;

struct AffinePoint {
  Factor x;
  Factor y;
};

// x = e / g and y = h / f. Every operation ends in this form and the next one derives only the coordinates it needs,
// out of X = e * f, Y = g * h, Z = f * g and T = e * h.
struct Point {
  Factor e;
  Factor f;
  Factor g;
  Factor h;
};

// The second operand of an addition: Y + X, Y - X and 2 * d * T. Its Z is 1 unless it is passed along with it.
struct Addend {
  Factor sum;
  Factor difference;
  Factor product;
};

struct ProjectiveAddend {
  Addend addend;
  Factor z;
};

FURROW_INLINE Point make_point(const AffinePoint& point) {
  return {point.x, make_small_element(1), make_small_element(1), point.y};
}

FURROW_INLINE AffinePoint make_identity() { return {make_small_element(0), make_small_element(1)}; }

FURROW_INLINE Addend make_addend(const Factor& x, const Factor& y, const Factor& t) {
  return {carry_limbs(y + x), carry_limbs(y - x), multiply_elements(t, make_constant_element(kTwiceCurveD))};
}

inline ProjectiveAddend make_projective_addend(const Point& point) {
  return {make_addend(multiply_elements(point.e, point.f), multiply_elements(point.g, point.h),
                      multiply_elements(point.e, point.h)),
          multiply_elements(point.f, point.g)};
}

// 3 multiplications and 4 squarings.
[[gnu::noinline]] inline void double_point(Point& point) {
  const Product x = point.e * point.f;
  const Product y = point.g * point.h;
  const Product z = point.f * point.g;
  const Product xx = square_element(carry_limbs(x));
  const Product yy = square_element(carry_limbs(y));
  const Product sum_squared = square_element(carry_limbs(x + y));
  const Product zz = square_element(carry_limbs(z));
  const auto h = yy + xx;
  const auto g = yy - xx;
  point.h = carry_limbs(h);
  point.g = carry_limbs(g);
  point.e = carry_limbs(sum_squared - h);
  point.f = carry_limbs(zz + zz - g);
}

// `z_product` is the product of both operands' Z. To subtract instead, swap addend.sum with addend.difference and set
// the lane in `subtraction_mask`, which negates addend.product.
FURROW_INLINE void add_addend(Point& point, const Addend& addend, const Product& z_product, LaneMask subtraction_mask) {
  const Product x = point.e * point.f;
  const Product y = point.g * point.h;
  const Product t = point.e * point.h;
  const Product a = carry_limbs(y - x) * addend.difference;
  const Product b = carry_limbs(y + x) * addend.sum;
  const Product c = carry_limbs(t) * addend.product;
  point.e = carry_limbs(b - a);
  point.h = carry_limbs(b + a);
  const auto d = z_product + z_product;
  const Factor f = carry_limbs(d - c);
  const Factor g = carry_limbs(d + c);
  point.f = select_element(subtraction_mask, g, f);
  point.g = select_element(subtraction_mask, f, g);
}

// 8 multiplications.
[[gnu::noinline]] inline void add_point(Point& point, const ProjectiveAddend& other) {
  add_addend(point, other.addend, carry_limbs(point.f * point.g) * other.z, 0);
}

// Writes a CombEntry at `offset` of each destination that is not null.
inline void store_entries(const AffinePoint& point, const LaneDestinations& destinations, std::size_t offset) {
  const Addend addend = make_addend(point.x, point.y, multiply_elements(point.x, point.y));
  store_words(encode_element(addend.sum), destinations, offset + CombEntry::kSumOffset);
  store_words(encode_element(addend.difference), destinations, offset + CombEntry::kDifferenceOffset);
  store_words(encode_element(addend.product), destinations, offset + CombEntry::kProductOffset);
}

// Adds or subtracts one CombEntry in each lane, with 7 multiplications.
[[gnu::noinline]] inline void add_entries(Point& point, const LaneSources& entries, LaneMask subtraction_mask) {
  const Words256 sum = load_words(entries, CombEntry::kSumOffset);
  const Words256 difference = load_words(entries, CombEntry::kDifferenceOffset);
  const Addend addend{decode_element(select_limbs(subtraction_mask, difference, sum)),
                      decode_element(select_limbs(subtraction_mask, sum, difference)),
                      decode_element(load_words(entries, CombEntry::kProductOffset))};
  add_addend(point, addend, point.f * point.g, subtraction_mask);
}

// Requires at least one point.
inline std::vector<AffinePoint> normalize_points(std::span<const Point> points) {
  std::vector<Factor> z_inverses;
  z_inverses.reserve(points.size());
  for (const Point& point : points) z_inverses.push_back(multiply_elements(point.f, point.g));
  invert_elements(z_inverses);
  std::vector<AffinePoint> results;
  results.reserve(points.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    const Factor x = multiply_elements(points[index].e, points[index].f);
    const Factor y = multiply_elements(points[index].g, points[index].h);
    results.push_back({multiply_elements(x, z_inverses[index]), multiply_elements(y, z_inverses[index])});
  }
  return results;
}

// The order is 1 or 2 exactly if x = 0, 4 exactly if y = 0, and 8 exactly if the double has y = 0, i.e. x^2 + y^2 = 0.
inline LaneMask test_small_order(const AffinePoint& point) {
  const Factor squares_sum = carry_limbs(square_element(point.x) + square_element(point.y));
  return test_zero(multiply_elements(point.x, point.y) * squares_sum);
}

// The test above is homogeneous, so it needs no division by Z.
inline LaneMask test_small_order(const Point& point) {
  return test_small_order(AffinePoint{multiply_elements(point.e, point.f), multiply_elements(point.g, point.h)});
}

inline Words256 encode_point(const AffinePoint& point) {
  Words256 words = encode_element(point.y);
  words[3] |= encode_element(point.x)[0] << 63;
  return words;
}

struct alignas(64) PointEncoding {
  Words256 words;
};

struct DecodedKey {
  AffinePoint point;  // The identity in the invalid lanes, so that every lane holds a point on the curve.
  LaneMask valid_mask;
};

// x^2 = numerator / denominator.
struct RootInput {
  Factor numerator;
  Factor denominator;
};

// Given a `root` whose square is x^2 or -x^2 if the encoding is on the curve, selects x and validates the key.
inline DecodedKey select_key_root(const Words256& words, const RootInput& input, const Factor& root) {
  const Product scaled_square = multiply_elements(root, root) * input.denominator;
  const LaneMask is_root = test_zero(scaled_square - input.numerator);
  const LaneMask is_on_curve = is_root | test_zero(scaled_square + input.numerator);
  const Factor x = select_element(is_root, root, multiply_elements(root, make_constant_element(kSqrtMinusOne)));
  const LaneMask has_wrong_sign = test_bits(encode_element(x)[0], 1) ^ test_bits(words[3], kSignBit);
  const AffinePoint point{select_element(has_wrong_sign, negate_element(x), x), decode_element(words)};
  const LaneMask valid_mask = is_on_curve & compare_words(encode_point(point), words) & ~test_small_order(point);
  const AffinePoint identity = make_identity();
  return {{select_element(valid_mask, point.x, identity.x), select_element(valid_mask, point.y, identity.y)},
          valid_mask};
}

// A key is valid if it is the canonical encoding of a point on the curve whose order is greater than 8.
inline std::vector<DecodedKey> decode_keys(std::span<const PointEncoding> encodings) {
  std::vector<RootInput> inputs;
  std::vector<Factor> products;
  for (const PointEncoding& encoding : encodings) {
    const Factor yy = carry_limbs(square_element(decode_element(encoding.words)));
    const Factor one = make_small_element(1);
    inputs.push_back({carry_limbs(yy - one), carry_limbs(yy * make_constant_element(kCurveD) + one)});
    products.push_back(multiply_elements(inputs.back().numerator, inputs.back().denominator));
  }
  // With r = u * (u * v)^((p - 5) / 8), r^2 * v = u * (u * v)^((p - 1) / 4), which is u or -u exactly if u / v is a
  // square. v = d * y^2 + 1 is never zero, because -1 / d is not a square.
  const std::vector<Factor> powers = raise_to_root_exponent(products);
  std::vector<DecodedKey> keys;
  keys.reserve(encodings.size());
  for (std::size_t index = 0; index < encodings.size(); ++index) {
    keys.push_back(select_key_root(encodings[index].words, inputs[index],
                                   multiply_elements(inputs[index].numerator, powers[index])));
  }
  return keys;
}

}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL
