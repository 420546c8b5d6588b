#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/record.h"

namespace furrow::migration {

// What a member that has the default of its version becomes.
enum class Defaults : std::uint8_t { keep_old, use_current };

// Converts between two versions of a record. Members that only `New` has keep their values.
template <Defaults Rule = Defaults::keep_old, typename Old, typename New>
void copy_members(const Old& old_value, New& new_value) {
  if constexpr (Record<Old>) {
    using boost::describe::describe_members;
    using boost::describe::mod_public;
    boost::mp11::mp_for_each<describe_members<Old, mod_public>>([&]<typename From>(From) {
      if (Rule == Defaults::use_current && old_value.*From::pointer == Old{}.*From::pointer) return;
      boost::mp11::mp_for_each<describe_members<New, mod_public>>([&]<typename To>(To) {
        if constexpr (std::string_view{From::name} == To::name)
          copy_members<Rule>(old_value.*From::pointer, new_value.*To::pointer);
      });
    });
  } else if constexpr (requires { new_value.emplace_back(); }) {
    for (const auto& element : old_value) copy_members<Rule>(element, new_value.emplace_back());
  } else if constexpr (requires { old_value.has_value(); }) {
    if (old_value) copy_members<Rule>(*old_value, new_value.emplace());
  } else {
    new_value = static_cast<New>(old_value);
  }
}

template <typename New, typename Old>
[[nodiscard]] New convert_record(const Old& old_value, Defaults defaults = Defaults::keep_old) {
  New new_value{};
  defaults == Defaults::keep_old ? copy_members(old_value, new_value)
                                 : copy_members<Defaults::use_current>(old_value, new_value);
  return new_value;
}

}  // namespace furrow::migration
