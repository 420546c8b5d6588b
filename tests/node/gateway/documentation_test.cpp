// Keeps the documents that clients are written from equal to the code. FURROW_UPDATE_DOCS=1 rewrites what differs.

#include <boost/core/demangle.hpp>
#include <fstream>
#include <set>
#include <sstream>
#include <typeindex>

#include "gateway/transport/frame_json.h"
#include "gateway_test_fixture.h"

namespace furrow::gateway {
namespace {

using json::detail::kIsInstance;

std::string get_document_path(std::string_view name) { return fmt::format("{}/{}", FURROW_DOCS_DIRECTORY, name); }

std::string read_document(std::string_view name) {
  return (std::ostringstream{} << std::ifstream{get_document_path(name)}.rdbuf()).str();
}

void expect_document(std::string_view name, const std::string& expected) {
  if (std::getenv("FURROW_UPDATE_DOCS") != nullptr) std::ofstream{get_document_path(name)} << expected;
  EXPECT_TRUE(read_document(name) == expected) << name << " is out of date; rerun with FURROW_UPDATE_DOCS=1";
}

// Renders a Markdown table row for each record, variant and enumeration that the added types contain.
class TypeTables {
 public:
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
    } else if constexpr (std::same_as<T, Bytes> || std::same_as<T, ByteView>) {
      return "bytes";
    } else if constexpr (kIsInstance<T, std::optional>) {
      return add_type<typename T::value_type>() + "?";
    } else if constexpr (kIsInstance<T, std::vector>) {
      return add_type<typename T::value_type>() + "[]";
    } else if constexpr (kIsInstance<T, Hashed>) {
      return add_type<boost::mp11::mp_first<T>>();
    } else {
      const std::string name = get_name<T>();
      if (known_names_.insert(name).second) add_row<T>(name);
      return name;
    }
  }

  [[nodiscard]] std::string render_tables() const {
    return fmt::format(
        "| Record | Fields, in order |\n|---|---|\n{}\n| Variant | Index, JSON `type` and record of each alternative "
        "|\n"
        "|---|---|\n{}\n| Enumeration | Values |\n|---|---|\n{}",
        record_rows_, variant_rows_, enumeration_rows_);
  }

 private:
  template <typename T>
  static std::string get_name() {
    const std::map<std::type_index, std::string> variant_names{
        {typeid(exchange::Action), "Action"}, {typeid(Event), "Event"},
        {typeid(Stream), "Stream"},           {typeid(ClientFrame), "ClientFrame"},
        {typeid(ServerFrame), "ServerFrame"}, {typeid(SignedStatement), "SignedStatement"}};
    if (kIsInstance<T, std::variant>) return variant_names.at(typeid(T));
    const std::string qualified = boost::core::demangle(typeid(T).name());
    return qualified.substr(qualified.rfind(':') + 1);
  }

  template <typename T>
  void add_row(const std::string& name) {
    std::vector<std::string> cells;
    if constexpr (std::is_enum_v<T>) {
      boost::mp11::mp_for_each<boost::describe::describe_enumerators<T>>(
          [&](auto value) { cells.push_back(fmt::format("{} `{}`", cells.size(), value.name)); });
    } else if constexpr (kIsInstance<T, std::variant>) {
      boost::mp11::mp_for_each<T>([&]<typename Alternative>(const Alternative&) {
        cells.push_back(fmt::format("{} `{}` {}", cells.size(), Alternative::kName, add_type<Alternative>()));
      });
    } else {
      const T record{};
      for_each_member(record, [&]<typename Member>(const char* field, const Member&) {
        cells.push_back(fmt::format("`{}` {}", field, add_type<Member>()));
      });
    }
    std::string& rows = std::is_enum_v<T>              ? enumeration_rows_
                        : kIsInstance<T, std::variant> ? variant_rows_
                                                       : record_rows_;
    rows += fmt::format("| {} | {} |\n", name, fmt::join(cells, ", "));
  }

  std::set<std::string> known_names_;
  std::string record_rows_;
  std::string variant_rows_;
  std::string enumeration_rows_;
};

template <typename T>
json::Object describe_value(const T& value) {
  return {{"json", json::to_json(value)}, {"encoded", json::to_json(encode(value))}};
}

template <typename T>
json::Object describe_hashed_value(const T& value, const Hash& digest) {
  json::Object description = describe_value(value);
  description.emplace("digest", json::to_json(digest));
  return description;
}

json::Object make_test_vectors() {
  const FakeValidator validator;
  const Chain& chain = validator.get_chain();
  const crypto::Signer& signer = get_test_signer(FakeValidator::kTraderIndex);
  const exchange::RequestBody body{
      signer.get_public_key(),
      std::nullopt,
      UINT64_MAX,
      1'800'000'030'000,
      {exchange::PlaceOrder{{1}, exchange::Side::sell, {100}, {2}, {300}}, exchange::CancelAll{}}};
  const EncodedRequest request = sign_request(chain.get_id(), body, signer);
  const Batch batch{BatchContent{2, {}, body.expiry_ms, encode(request.bytes)}};
  const Block block{BlockContent{{5}, 1'800'000'000'000, 1, {0}, chain.get_id(), {make_batch_reference(batch)}}};

  const Event rejected = exchange::ActionRejected{1, {}, exchange::RejectReason::rate_limited};
  const Event liquidated = exchange::AccountLiquidated{{kTrader, {3}}, -129, 64, 129};
  const BlockResults results{
      make_pages({{{}, {make_placed(kTrader, 1)}}, {request.id, {make_fill(2), rejected}}, {{}, {liquidated}}})};
  const ExecutionHeader header{block->height,
                               block.get_digest(),
                               block->time_ms,
                               Hash{{1}},
                               results.tree.get_root(),
                               3,
                               hash_invalid_signatures({}),
                               Hash{{2}}};
  const QuorumCertificate certificate =
      certify_header(chain, {.height = {6}, .previous_header_hash = hash_header(header)});
  const CommittedFrame frame{
      {{header}, certificate}, {make_page_proof(results, 1), make_page_proof(results, 2)}, {request.id}};

  json::Object vectors;
  vectors["genesis"] = describe_hashed_value(chain.get_genesis(), chain.get_id());
  vectors["private_key"] = json::to_json(crypto::PrivateKey{{FakeValidator::kTraderIndex}});
  vectors["request"] = describe_hashed_value(*decode<SignedRequest>(request.bytes),
                                             compute_request_digest(chain.get_id(), request.bytes));
  vectors["request_id"] = json::to_json(request.id);
  vectors["batch"] = describe_hashed_value(batch, batch.get_digest());
  vectors["block"] = describe_hashed_value(block, block.get_digest());
  vectors["event"] = describe_value(liquidated);
  vectors["result_pages"] = describe_value(results.pages);
  vectors["header"] = describe_hashed_value(header, hash_header(header));
  vectors["vote_data"] = describe_hashed_value(certificate.data, hash_vote(chain, certificate.data));
  vectors["committed_frame"] = describe_value(ServerFrame{frame});
  vectors["committed_frame"].get_object()["json"] = *json::parse_text(encode_json_frame(frame).render_whole());
  return vectors;
}

TEST(DocumentationTest, ListsTheFieldsOfEveryPublicRecord) {
  TypeTables tables;
  using PublicTypes = boost::mp11::mp_list<SignedRequest, Receipt, Event, ResultPages, EventProof, FullBlock,
                                           ClientFrame, ServerFrame, Genesis, Equivocation>;
  boost::mp11::mp_for_each<PublicTypes>([&]<typename T>(const T&) { tables.add_type<T>(); });
  const std::string document = read_document("encoding.md");
  expect_document("encoding.md", document.substr(0, document.find("| Record | Fields")) + tables.render_tables());
}

TEST(DocumentationTest, HasCurrentTestVectors) {
  expect_document("test-vectors.json", json::format_indented(make_test_vectors()));
}

TEST(DocumentationTest, DescribesEveryErrorCodeWithItsHttpStatus) {
  const std::string document = read_document("api.md");
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<ErrorCode>>([&](auto code) {
    const ErrorDescription error = describe_error(code.value);
    const std::string row = fmt::format("| `{}` | {} | {} |", code.name, error.http_status, error.retry_after_ms);
    EXPECT_NE(document.find(row), std::string::npos) << row;
  });
}

}  // namespace
}  // namespace furrow::gateway
