#pragma once

#include <boost/describe/class.hpp>
#include <boost/describe/enum.hpp>
#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

// Declares, inside a struct, the members that the binary codec and the JSON codec serialize, in order, and defaults
// operator==. The struct stays an aggregate. Changing the list changes every wire and disk format that contains it.
#define FURROW_RECORD(Type, ...)                \
  bool operator==(const Type&) const = default; \
  BOOST_DESCRIBE_CLASS(Type, (), (__VA_ARGS__), (), ())

namespace furrow {

template <typename T>
concept Record = boost::describe::has_describe_members<T>::value;

template <typename T>
struct MemberTypeOf {
  template <typename Descriptor>
  using Type = std::remove_cvref_t<decltype(std::declval<T>().*Descriptor::pointer)>;
};

// The list of the types of a record's serialized members, in order.
template <Record T>
using MemberTypes = boost::mp11::mp_transform<MemberTypeOf<T>::template Type,
                                              boost::describe::describe_members<T, boost::describe::mod_public>>;

// Calls visit(name, member) for each serialized member of `record`, in order.
template <typename T, typename Visitor>
constexpr void for_each_member(T& record, Visitor&& visit) {
  using Members = boost::describe::describe_members<std::remove_const_t<T>, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>([&](auto descriptor) { visit(descriptor.name, record.*descriptor.pointer); });
}

}  // namespace furrow
