#pragma once

#include "protocol/hashed.h"
#include "simulated_disk/random.h"

namespace furrow::liar {

// Changes one random field of `value`, at any depth. The result can be encoded, and decoded unless a version changed.
template <typename T>
void corrupt_value(T& value, sim::Random& random) {
  if constexpr (std::is_same_v<T, bool>) {
    value = !value;
  } else if constexpr (std::is_integral_v<T>) {
    constexpr auto kMax = static_cast<std::uint64_t>(std::numeric_limits<T>::max());
    const auto original = static_cast<std::uint64_t>(value);  // NOLINT(bugprone-signed-char-misuse): a number.
    value = static_cast<T>(random.draw_one_of<std::uint64_t>({0, original - 1, original + 1, 1'000'000'000, kMax}));
  } else if constexpr (std::is_enum_v<T>) {
    value = T{};
  } else if constexpr (Record<T>) {
    std::size_t count = 0;
    for_each_member(value, [&](const char*, auto&) { ++count; });
    std::size_t remaining_count = count == 0 ? 0 : random.draw_below(count);
    for_each_member(value, [&](const char*, auto& member) {
      if (remaining_count-- == 0) corrupt_value(member, random);
    });
  } else if constexpr (requires { value.get_digest(); }) {
    auto record = *value;
    corrupt_value(record, random);
    value = T{std::move(record)};
  } else if constexpr (requires { value.has_value(); }) {
    if (value && random.draw_chance(80)) return corrupt_value(*value, random);
    value.reset();
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    std::visit([&](auto& alternative) { corrupt_value(alternative, random); }, value);
  } else if constexpr (requires { value.pop_back(); }) {
    if (value.empty()) return;
    if (random.draw_chance(70)) return corrupt_value(random.draw_element(value), random);
    if (random.draw_chance(50)) return value.pop_back();
    const auto duplicate = random.draw_element(value);
    value.push_back(duplicate);
  } else if constexpr (requires { value.bytes; }) {
    random.draw_element(value.bytes) ^= 1U;
  } else {
    corrupt_value(value.value, random);
  }
}

}  // namespace furrow::liar
