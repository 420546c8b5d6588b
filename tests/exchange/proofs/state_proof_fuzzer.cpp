// The input selects a query and a true proof, and then edits that proof or replaces it. Whatever the verifier accepts
// must be the true answer.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/assert.h"
#include "common/codec.h"
#include "proving_exchange/proving_exchange.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace furrow;
  using namespace furrow::exchange;
  static ProvingExchange exchange{make_default_config(2, PublicKey{{9}}, {})};
  static const std::vector<StateQuery> queries = commit_example_state(exchange);
  FuzzedDataProvider input{data, size};
  const auto select_query = [&] { return queries[input.ConsumeIntegralInRange<std::size_t>(0, queries.size() - 1)]; };

  const StateQuery query = select_query();
  std::vector<state::PageIndex> pages = *exchange.create_reader()->list_proof_pages(select_query());
  std::erase_if(pages, [&](state::PageIndex page) { return page != 0 && input.ConsumeBool(); });
  Bytes bytes = encode(exchange.prove_pages(pages).front());
  if (input.ConsumeBool()) bytes = input.ConsumeRemainingBytes<std::uint8_t>();
  while (input.remaining_bytes() != 0) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
    bytes[offset] ^= input.ConsumeIntegral<std::uint8_t>();
  }

  const auto proof = decode<StateProof>(bytes);
  if (!proof) return 0;
  if (const Result<StateAnswer> answer = exchange.verify_proof(query, {*proof})) {
    FURROW_ASSERT(*answer == *exchange.verify_proof(query, exchange.prove_query(query)),
                  "a false answer to a query of kind {} is accepted", query.index());
  }
  return 0;
}
