#include "migration/legacy_rules.h"

#include "common/assert.h"
#include "migration/released_genesis.h"
#include "migration/v1_exchange.h"
#include "migration/v1_queries.h"
#include "migration/v1_request_log.h"

namespace furrow::migration {
namespace v1 {
namespace {

constexpr std::size_t kMaxRequestBytes = 16 * kKibibyte;
constexpr std::size_t kMaxActionsPerRequest = 256;
constexpr std::size_t kMaxSystemReceiptEventCount = 16;

struct SignedRequest {
  Request body;
  Signature signature;
  FURROW_RECORD(SignedRequest, body, signature)
};

std::optional<Request> decode_request(ByteView encoded) {
  if (encoded.size() > kMaxRequestBytes) return std::nullopt;
  auto request = decode<SignedRequest>(encoded);
  if (!request || request->body.actions.empty() || request->body.actions.size() > kMaxActionsPerRequest)
    return std::nullopt;
  const auto has_later_enumerator = [](const Action& action) {
    const auto* order = std::get_if<exchange::PlaceOrder>(&action);
    return order != nullptr && order->time_in_force > exchange::TimeInForce::post_only;
  };
  if (std::ranges::any_of(request->body.actions, has_later_enumerator)) return std::nullopt;
  return std::move(request->body);
}

void add_system_receipts(std::span<const Event> events, const LegacyRules::ReceiptConsumer& add_receipt) {
  while (!events.empty()) {
    const std::size_t count = std::min(kMaxSystemReceiptEventCount, events.size());
    add_receipt(std::nullopt, events.first(count));
    events = events.subspan(count);
  }
}

class Rules final : public LegacyRules {
 public:
  Rules(const Hash& chain_id, const Genesis& genesis, state::Store& store, std::uint64_t hash_seed)
      : chain_id_{chain_id},
        request_log_{store, genesis.max_request_lifetime_ms, hash_seed},
        tables_{std::make_shared<Tables>(genesis.exchange, store, hash_seed)} {}

  void rebuild_indexes() override {
    request_log_.rebuild_index();
    tables_->rebuild_index();
  }

  void execute_block(const FullBlock& full_block, std::vector<std::uint32_t>& invalid_signature_indexes,
                     const ReceiptConsumer& add_receipt) override {
    const BlockContent& block = *full_block.block;
    request_log_.drop_expired_buckets(block.time_ms);
    BlockExecution execution{*tables_};
    add_system_receipts(execution.begin_block(block.height, block.time_ms), add_receipt);

    const std::vector<std::uint32_t> reported_indexes = std::exchange(invalid_signature_indexes, {});
    std::uint32_t entry_count = 0;
    const auto execute_entry = [&](ByteView encoded) {
      const std::uint32_t entry_index = entry_count++;
      const std::optional<Request> request = decode_request(encoded);
      if (!request) return;
      if (std::ranges::binary_search(reported_indexes, entry_index))
        return invalid_signature_indexes.push_back(entry_index);
      const RequestId id = make_request_id(compute_request_digest(chain_id_, encoded), request->expiry_ms);
      if (request_log_.admit_request(id, block.height, block.time_ms))
        add_receipt(id, execution.execute_request(*request));
    };
    for (const Batch& batch : full_block.batches) for_each_request(*batch, execute_entry);
    add_system_receipts(execution.end_block(), add_receipt);
  }

  [[nodiscard]] ExportedState export_state() const override {
    return {export_records(*tables_), request_log_.list_requests()};
  }

  [[nodiscard]] std::shared_ptr<const exchange::ExchangeReader> create_reader(state::View view) const override {
    return make_reader(tables_, std::move(view));
  }

  [[nodiscard]] std::optional<Height> find_request_height(const state::View& view,
                                                          const RequestId& request_id) const override {
    return request_log_.find_request_height(view, request_id);
  }

 private:
  Hash chain_id_;
  RequestLog request_log_;  // Its tables precede the exchange's in the hashed state.
  std::shared_ptr<Tables> tables_;
};

}  // namespace
}  // namespace v1

std::shared_ptr<LegacyRules> make_legacy_rules(RulesVersion version, const Chain& chain, state::Store& store,
                                               std::uint64_t hash_seed) {
  FURROW_ASSERT(version == kFirstRulesVersion && chain.get_initial_rules_version() == version,
                "version={} initial_rules_version={}", version, chain.get_initial_rules_version());
  return std::make_shared<v1::Rules>(chain.get_id(), get_version1_genesis(chain), store, hash_seed);
}

}  // namespace furrow::migration
