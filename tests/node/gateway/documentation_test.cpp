// Keeps the documents that clients are written from equal to the code. FURROW_UPDATE_DOCS=1 rewrites what differs.

#include <fstream>
#include <sstream>

#include "gateway/transport/frame_json.h"
#include "gateway_test_fixture.h"
#include "proving_exchange/proving_exchange.h"

namespace furrow::gateway {
namespace {

std::string get_document_path(std::string_view name) { return fmt::format("{}/{}", FURROW_DOCS_DIRECTORY, name); }

std::string read_document(std::string_view name) {
  return (std::ostringstream{} << std::ifstream{get_document_path(name)}.rdbuf()).str();
}

void expect_document(std::string_view name, const std::string& expected) {
  if (std::getenv("FURROW_UPDATE_DOCS") != nullptr) std::ofstream{get_document_path(name)} << expected;
  EXPECT_TRUE(read_document(name) == expected) << name << " is out of date; rerun with FURROW_UPDATE_DOCS=1";
}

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

json::Object make_state_proof_vectors(const exchange::ExchangeConfig& config) {
  exchange::ProvingExchange source{config};
  json::Array cases;
  for (const exchange::StateQuery& query : commit_example_state(source)) {
    const exchange::ProofParts parts = source.prove_query(query);
    cases.emplace_back(json::Object{{"query", describe_value(query)},
                                    {"encoded_proof", json::to_json(encode(parts.at(0)))},
                                    {"answer", json::to_json(*source.verify_proof(query, parts))}});
  }
  return {{"state_hash", json::to_json(source.get_state_hash())}, {"cases", cases}};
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
  vectors["state_proofs"] = make_state_proof_vectors(chain.get_genesis().exchange);
  return vectors;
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
