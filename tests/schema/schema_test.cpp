// Keeps docs/schema.json, from which the clients' decoders are generated, equal to the C++ records.

#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>
#include <fstream>
#include <set>
#include <sstream>
#include <typeindex>

#include "exchange/table_layout.h"
#include "json/json.h"
#include "protocol/client_frames.h"
#include "protocol/consensus_records.h"
#include "protocol/state_proof.h"

namespace furrow {
namespace {

using json::detail::kIsInstance;

// The schema has these types, and all that they contain.
using PublicTypes =
    boost::mp11::mp_list<SignedRequest, Receipt, exchange::Event, ResultPages, EventProof, exchange::StateQuery,
                         StateProof, FullBlock, ClientFrame, ServerFrame, Genesis, Equivocation, EpochProof>;

// A variant is an alias, so reflection does not give its name.
const std::map<std::type_index, std::string> kVariantNames{
    {typeid(exchange::Action), "Action"},         {typeid(exchange::Event), "Event"},
    {typeid(ChangeOperation), "ChangeOperation"}, {typeid(Stream), "Stream"},
    {typeid(ClientFrame), "ClientFrame"},         {typeid(ServerFrame), "ServerFrame"},
    {typeid(SignedStatement), "SignedStatement"}, {typeid(exchange::StateQuery), "StateQuery"},
};

template <typename T>
std::string get_type_name() {
  if (kIsInstance<T, std::variant>) return kVariantNames.at(typeid(T));
  const std::string qualified_name = boost::core::demangle(typeid(T).name());
  return qualified_name.substr(qualified_name.rfind(':') + 1);
}

std::string get_field_type(const exchange::FieldLayout& field) {
  if (field.kind == exchange::FieldKind::bytes) return fmt::format("bytes{}", field.size);
  return fmt::format("{}{}", field.kind == exchange::FieldKind::signed_integer ? 'i' : 'u', 8 * field.size);
}

// Collects the definition of each record, variant and enumeration, after those of the types that it contains.
class SchemaBuilder {
 public:
  // Returns the type in the notation of docs/encoding.md.
  template <typename T>
  std::string add_type() {
    if constexpr (std::same_as<T, bool>) {
      return "bool";
    } else if constexpr (std::integral<T>) {
      return fmt::format("{}{}", std::signed_integral<T> ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (kIsInstance<T, StrongInteger>) {
      return add_type<decltype(T::value)>();
    } else if constexpr (json::detail::HexadecimalArray<T>) {
      return fmt::format("bytes{}", T::size());
    } else if constexpr (std::same_as<T, std::string>) {
      return "string";
    } else if constexpr (std::same_as<T, Bytes> || std::same_as<T, ByteView> || json::detail::InlineByteString<T>) {
      return "bytes";
    } else if constexpr (kIsInstance<T, std::optional>) {
      return add_type<typename T::value_type>() + "?";
    } else if constexpr (kIsInstance<T, std::vector>) {
      return add_type<typename T::value_type>() + "[]";
    } else if constexpr (kIsInstance<T, Hashed>) {
      return add_type<boost::mp11::mp_first<T>>();
    } else {
      const std::string name = get_type_name<T>();
      if (known_names_.insert(name).second) add_definition(name, define_type<T>());
      return name;
    }
  }

  void add_table(const exchange::TableLayout& table) {
    json::Object fields;
    for (const exchange::FieldLayout& field : table.fields) fields[field.name] = {field.offset, get_field_type(field)};
    add_definition(table.name, {{"kind", "table"},
                                {"record", table.record_name},
                                {"first_page", table.first_page},
                                {"capacity", table.capacity},
                                {"record_size", table.record_size},
                                {"fields", fields}});
  }

  [[nodiscard]] std::string render_schema() const { return fmt::format("{{\n{}\n}}\n", fmt::join(lines_, ",\n")); }

 private:
  void add_definition(const std::string& name, const json::Object& definition) {
    lines_.push_back(fmt::format(R"(  "{}": {})", name, json::format_compact(definition)));
  }

  template <typename T>
    requires std::is_enum_v<T>
  json::Object define_type() {
    json::Array values;
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<T>>(
        [&](auto enumerator) { values.emplace_back(enumerator.name); });
    return {{"kind", "enumeration"}, {"values", values}};
  }

  template <typename T>
    requires kIsInstance<T, std::variant>
  json::Object define_type() {
    json::Object alternatives;
    boost::mp11::mp_for_each<T>(
        [&]<typename Alternative>(const Alternative&) { alternatives[Alternative::kName] = add_type<Alternative>(); });
    json::Object definition{{"kind", "variant"}, {"alternatives", alternatives}};
    if constexpr (requires { Codec<T>::kFirstDelimitedIndex; }) {
      definition["first_delimited_index"] = Codec<T>::kFirstDelimitedIndex;
    }
    return definition;
  }

  template <Record T>
  json::Object define_type() {
    json::Object fields;
    const T record{};
    for_each_member(record,
                    [&]<typename Member>(const char* name, const Member&) { fields[name] = add_type<Member>(); });
    return {{"kind", "record"}, {"fields", fields}};
  }

  std::set<std::string> known_names_;
  std::vector<std::string> lines_;
};

TEST(SchemaTest, DefinesEveryPublicType) {
  SchemaBuilder builder;
  boost::mp11::mp_for_each<PublicTypes>([&]<typename T>(const T&) { builder.add_type<T>(); });
  for (const exchange::TableLayout& table : exchange::list_table_layouts()) builder.add_table(table);
  const std::string expected = builder.render_schema();
  if (std::getenv("FURROW_UPDATE_DOCS") != nullptr) std::ofstream{FURROW_SCHEMA_FILE} << expected;
  const std::string committed = (std::ostringstream{} << std::ifstream{FURROW_SCHEMA_FILE}.rdbuf()).str();
  EXPECT_TRUE(committed == expected) << "docs/schema.json is out of date; run `make schema`";
}

}  // namespace
}  // namespace furrow
