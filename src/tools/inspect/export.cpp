#include "inspect/export.h"

#include "inspect/replay.h"
#include "storage/statements.h"

namespace furrow::inspect {
namespace {

using json::to_json;

json::Value describe_request(const Chain& chain, ByteView encoded) {
  json::Object object{{"bytes", to_json(encoded)}};
  if (const auto request = decode<SignedRequest>(encoded)) {
    const Hash digest = compute_request_digest(chain.get_id(), encoded);
    object["request_id"] = to_json(make_request_id(digest, request->body.expiry_ms));
    object["body"] = to_json(request->body);
    object["signature"] = to_json(request->signature);
  }
  return object;
}

json::Value describe_batch(const Chain& chain, const Batch& batch) {
  json::Array requests;
  for_each_request(*batch, [&](ByteView request) { requests.push_back(describe_request(chain, request)); });
  return {{"digest", to_json(batch.get_digest())},
          {"author", batch->author},
          {"previous_digest", to_json(batch->previous_digest)},
          {"expiry_ms", to_json(batch->expiry_ms)},
          {"requests", std::move(requests)}};
}

json::Object describe_block(const Chain& chain, const FullBlock& full_block, BlockDetail detail, bool is_committed) {
  json::Object object{{"height", to_json(full_block.block->height)},
                      {"block_id", to_json(full_block.block.get_digest())},
                      {"is_committed", is_committed},
                      {"block", to_json(full_block.block)}};
  if (detail == BlockDetail::with_requests) {
    json::Array& batches = object["batches"].emplace_array();
    for (const Batch& batch : full_block.batches) batches.push_back(describe_batch(chain, batch));
  }
  return object;
}

json::Value describe_receipts(const ResultPages& pages) {
  std::vector<DecodedReceipt> receipts;
  append_receipts(pages.bytes, receipts);
  return to_json(receipts);
}

Height get_statement_height(const SignedStatement& statement) {
  return std::visit(Overloaded{[](const SignedBlockId& proposal) { return proposal.height; },
                               [](const Vote& vote) { return vote.data.height; }},
                    statement);
}

template <typename T>
void write_typed_line(const LineWriter& write_line, const char* type, const T& value) {
  write_line(json::Object{{"type", type}, {type, to_json(value)}});
}

}  // namespace

void export_blocks(const Chain& chain, const storage::RecoveredDirectory& directory, HeightRange heights,
                   BlockDetail detail, const LineWriter& write_line) {
  for_each_commit(*directory.history, heights, [&](const auto& blocks, const QuorumCertificate& certificate) {
    for (const auto& [full_block, header, invalid_signature_indexes] : blocks) {
      if (!heights.contains(header.height)) continue;
      json::Object object = describe_block(chain, full_block, detail, true);
      object["header"] = to_json(header);
      object["invalid_signature_indexes"] = to_json(invalid_signature_indexes);
      object["certificate"] = header.height == certificate.get_committed_height() ? to_json(certificate) : nullptr;
      write_line(object);
    }
  });
  heights.after = std::max(heights.after, directory.history->get_view()->get_last_height(storage::EntryKind::commit));
  storage::Checkpoint checkpoint = directory.checkpoint;
  for (const FullBlock& full_block : checkpoint.read_blocks_above(*directory.history, heights.after)) {
    if (heights.contains(full_block.block->height)) write_line(describe_block(chain, full_block, detail, false));
  }
}

void export_results(const storage::RecoveredDirectory& directory, HeightRange heights, const LineWriter& write_line) {
  for_each_commit(*directory.history, heights, [&](const auto& blocks, const QuorumCertificate& /*certificate*/) {
    for (const CommittedBlock& block : blocks) {
      if (!heights.contains(block.header.height)) continue;
      const auto proven = directory.history->read_results(block.header.height);
      if (!proven) continue;
      write_line(json::Object{{"height", to_json(block.header.height)},
                              {"header", to_json(block.header)},
                              {"pages", to_json(proven->results->pages)},
                              {"receipts", describe_receipts(proven->results->pages)}});
    }
  });
}

Result<void> export_statements(const storage::RecoveredDirectory& directory, HeightRange heights,
                               const LineWriter& write_line) {
  return storage::for_each_statement(directory.history->get_catalog(), [&](const SignedStatement& statement) {
    if (heights.contains(get_statement_height(statement))) write_line(to_json(statement));
  });
}

void export_equivocations(const storage::RecoveredDirectory& directory, const LineWriter& write_line) {
  for (const Equivocation& equivocation : directory.checkpoint.equivocations) write_line(to_json(equivocation));
}

void export_state(const CommittedState& state, const LineWriter& write_line) {
  constexpr std::size_t kOrdersPerPage = 1024;
  const exchange::ExchangeReader& reader = state.get_exchange();
  const exchange::ExchangeTotals totals = reader.get_totals();
  write_typed_line(write_line, "header", state.get_header());
  write_typed_line(write_line, "totals", totals);
  for (const exchange::MarketInfo& market : reader.list_markets()) write_typed_line(write_line, "market", market);
  for (std::uint32_t number = 0; number <= totals.account_count; ++number) {
    const auto account = reader.find_account({number});
    if (!account) continue;
    write_typed_line(write_line, "account", *account);
    for (std::optional<exchange::ClientOrderId> cursor{std::in_place}; cursor;) {
      const exchange::OrderPage page = reader.list_open_orders(account->id, *cursor, kOrdersPerPage);
      for (const exchange::OrderInfo& order : page.orders) write_typed_line(write_line, "order", order);
      cursor = page.next_cursor;
    }
  }
}

}  // namespace furrow::inspect
