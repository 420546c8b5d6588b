#include "v4/arithmetic.h"

#include <boost/multiprecision/cpp_int.hpp>

#include "common/assert.h"

namespace furrow::frozen::exchange {

Int128 compute_share(Int128 total, Int128 weight, Int128 total_weight) {
  FURROW_ASSERT(total >= 0 && weight >= 0 && weight <= total_weight && total_weight > 0,
                "total={} weight={} total_weight={}", total, weight, total_weight);
  if (total <= INT64_MAX && weight <= INT64_MAX) return total * weight / total_weight;
  return static_cast<Int128>(boost::multiprecision::int256_t{total} * weight / total_weight);
}

}  // namespace furrow::frozen::exchange
