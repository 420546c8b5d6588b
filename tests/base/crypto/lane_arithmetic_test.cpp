#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "crypto/cpu_features.h"
#include "crypto/point_lanes.h"
#include "crypto/scalar_lanes.h"

// Random signatures never reach the limb bounds or the edges of a reduction, so these tests compare the arithmetic on
// such inputs with arbitrary-precision integers.
namespace furrow::crypto::FURROW_KERNEL {
namespace {

using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<1024, 1024>>;

Integer get_field_modulus() { return (Integer{1} << 255) - 19; }
Integer get_group_order() { return (Integer{1} << 252) + Integer{"27742317777372353535851937790883648493"}; }

// Prefers the values next to 0, to `mask` and to the exclusive `limit`. An odd multiple of mask + 1 is a tie for a
// rounding multiplier.
std::uint64_t generate_limb(std::mt19937_64& random, std::uint64_t mask, std::uint64_t limit) {
  const std::uint64_t distance = random() % 2 == 0 ? 0 : random() % 40;
  const std::array<std::uint64_t, 6> choices{distance,  mask - distance, mask + 1, limit - 1 - distance,
                                             limit - 1, random() % limit};
  return choices[random() % choices.size()];
}

}  // namespace
}  // namespace furrow::crypto::FURROW_KERNEL

FURROW_BEGIN_KERNEL
namespace furrow::crypto::FURROW_KERNEL {
namespace {

template <std::size_t Count>
Integer read_lane(const Limbs<Count>& limbs, int radix_bits, std::size_t lane) {
  Integer value;
  for (std::size_t index = Count; index-- > 0;) value = (value << radix_bits) + std::uint64_t{limbs[index][lane]};
  return value;
}

template <std::uint64_t Bound>
Integer read_lane(const FieldElement<Bound>& element, std::size_t lane) {
  return read_lane(element.limbs, 51, lane);
}

Words256 broadcast_integer(const Integer& value) {
  Words256 words;
  for (std::size_t index = 0; index < 4; ++index)
    words[index] = broadcast_word(static_cast<std::uint64_t>((value >> (64 * index)) & ~0ULL));
  return words;
}

template <std::uint64_t Bound>
FieldElement<Bound> generate_element(std::mt19937_64& random) {
  FieldElement<Bound> element{};
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) {
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      element.limbs[index][lane] = generate_limb(random, kFieldLimbMask, Bound << 52U);
    }
  }
  return element;
}

template <std::uint64_t Bound>
void expect_element(const FieldElement<Bound>& actual, std::size_t lane, const Integer& expected) {
  for (std::size_t index = 0; index < kFieldLimbCount; ++index) {
    EXPECT_LT(actual.limbs[index][lane] >> 52U, Bound);
  }
  const Integer modulus = get_field_modulus();
  EXPECT_EQ(read_lane(encode_element(actual), 64, lane), (expected % modulus + modulus) % modulus);
}

void check_field_operations(std::mt19937_64& random) {
  const Factor left = generate_element<1>(random);
  const Factor right = generate_element<1>(random);
  const auto minuend = generate_element<kMaxFieldBound / 4>(random);
  const auto subtrahend = generate_element<kMaxFieldBound / 8 * 5>(random);
  const auto largest = generate_element<kMaxFieldBound - 1>(random);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    expect_element(carry_limbs(largest), lane, read_lane(largest, lane));
    const Integer left_value = read_lane(left, lane);
    const Integer minuend_value = read_lane(minuend, lane);
    const Integer subtrahend_value = read_lane(subtrahend, lane);
    expect_element(left * right, lane, left_value * read_lane(right, lane));
    expect_element(square_element(left), lane, left_value * left_value);
    expect_element(minuend - subtrahend, lane, minuend_value - subtrahend_value);
    expect_element(carry_limbs(minuend + subtrahend), lane, minuend_value + subtrahend_value);
  }
}

void check_encoding(const Integer& value) { expect_element(decode_element(broadcast_integer(value)), 0, value); }

void check_scalar_reduction(const Integer& value) {
  const Scalar reduced = reduce_scalar(broadcast_integer(value), broadcast_integer(value >> 256));
  EXPECT_EQ(read_lane(reduced, 52, 0), value % get_group_order());
}

bool is_below_group_order(const Integer& value) {
  return test_below_group_order(convert_radix<64, 52, 5>(broadcast_integer(value))) != 0;
}

bool is_valid_key(const Integer& encoding) {
  return decode_keys(std::vector<PointEncoding>{{broadcast_integer(encoding)}})[0].valid_mask != 0;
}

}  // namespace
}  // namespace furrow::crypto::FURROW_KERNEL
FURROW_END_KERNEL

namespace furrow::crypto::FURROW_KERNEL {
namespace {

#ifdef FURROW_KERNEL_AVX2
#define LaneArithmeticTest Avx2LaneArithmeticTest
constexpr auto kIsSupported = has_avx2;
#else
constexpr auto kIsSupported = has_avx512_ifma;
#endif

class LaneArithmeticTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!kIsSupported()) GTEST_SKIP() << "the processor lacks " FURROW_KERNEL_TARGET;
  }

  std::mt19937_64 random_{1};
};

TEST_F(LaneArithmeticTest, FieldOperationsAreExactAtLimbBounds) {
  for (int round = 0; round < 5000 && !HasFailure(); ++round) check_field_operations(random_);
}

TEST_F(LaneArithmeticTest, EncodingIsCanonicalAroundModulus) {
  for (int offset = -40; offset < 19; ++offset) check_encoding(get_field_modulus() + offset);
}

TEST_F(LaneArithmeticTest, ScalarReductionIsExactAroundMultiplesOfGroupOrder) {
  const Integer order = get_group_order();
  const Integer maximum = (Integer{1} << 512) - 1;
  for (int round = 0; round < 5000; ++round) {
    Integer value;
    for (int word = 0; word < 8; ++word) value = (value << 64) + random_();
    const Integer multiple = (value >> (round % 260)) / order * order;
    for (const Integer& input : {value, multiple, multiple + 1, multiple + order - 1, maximum >> (round % 513)}) {
      check_scalar_reduction(std::min(input, maximum));
    }
  }
}

TEST_F(LaneArithmeticTest, GroupOrderIsFirstRejectedScalar) {
  EXPECT_TRUE(is_below_group_order(get_group_order() - 1));
  EXPECT_FALSE(is_below_group_order(get_group_order()));
}

// Nobody can sign for these keys, so only their decoding shows that a non-canonical encoding is rejected.
TEST_F(LaneArithmeticTest, RejectsNonCanonicalEncodingOfValidKey) {
  EXPECT_TRUE(is_valid_key(3));
  EXPECT_FALSE(is_valid_key(2));  // Not on the curve.
  for (int y = 0; y < 19; ++y) EXPECT_FALSE(is_valid_key(get_field_modulus() + y)) << "y=" << y;
}

}  // namespace
}  // namespace furrow::crypto::FURROW_KERNEL
