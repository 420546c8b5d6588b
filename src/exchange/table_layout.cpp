#include "exchange/table_layout.h"

#include <boost/core/type_name.hpp>
#include <utility>

#include "exchange/provable_tables.h"

namespace furrow::exchange {
namespace {

template <typename T>
constexpr FieldKind get_field_kind() {
  if (std::is_same_v<T, PublicKey>) return FieldKind::bytes;
  return std::is_signed_v<T> || std::is_same_v<T, Int128> ? FieldKind::signed_integer : FieldKind::unsigned_integer;
}

template <typename T>
TableLayout describe_table(const ProvableTable<T>& table) {
  static_assert(std::has_unique_object_representations_v<T>, "a hashed record must have no padding");
  const std::string type_name = boost::core::type_name<T>();
  TableLayout layout{std::string{table.name}, type_name.substr(type_name.rfind(':') + 1), table.first_page,
                     table.capacity, sizeof(T)};
  const T record{};
  for_each_member(record, [&]<typename Field>(const char* name, const Field& field) {
    const std::size_t offset = std::bit_cast<std::uintptr_t>(&field) - std::bit_cast<std::uintptr_t>(&record);
    layout.fields.push_back({name, offset, sizeof(Field), get_field_kind<Field>()});
  });
  return layout;
}

consteval bool are_tables_disjoint() {
  state::PageIndex end_page = 0;
  return std::apply(
             [&](const auto&... table) {
               return ((std::exchange(end_page, table.get_end_page()) <= table.first_page) && ...);
             },
             kProvableTables) &&
         end_page <= state::kHashedPageCount;
}
static_assert(are_tables_disjoint());

}  // namespace

std::vector<TableLayout> list_table_layouts() {
  return std::apply([](const auto&... table) { return std::vector{describe_table(table)...}; }, kProvableTables);
}

}  // namespace furrow::exchange
