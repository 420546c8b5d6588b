#include "test_keys/test_keys.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>

#include "crypto/key_validation.h"

namespace furrow {

PublicKey make_test_key(std::uint64_t number) {
  // By number: the least next byte that makes the key a point of the curve.
  thread_local boost::unordered_flat_map<std::uint64_t, std::uint8_t> counters;
  PublicKey key;
  std::memcpy(key.data(), &number, sizeof number);
  key.bytes.back() = 1;  // No literal such as PublicKey{{9}} equals it.
  const auto [entry, is_new] = counters.try_emplace(number);
  std::uint8_t& counter = key.bytes[sizeof number] = entry->second;
  while (is_new && !crypto::can_sign_requests(key)) entry->second = ++counter;
  return key;
}

}  // namespace furrow
