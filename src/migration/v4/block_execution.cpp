#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "v4/chain_state.h"
#include "v4/phase.h"

namespace furrow::frozen::rules::v4 {
namespace {

constexpr std::size_t kMaxSystemReceiptEventCount = 16;
// A request executes only while the block's requests have fewer events than this times Genesis::max_block_actions.
constexpr std::size_t kEventsPerBlockAction = 4;
constexpr std::uint64_t kLogCapacity = RequestLog<RequestBucket>::kCapacity;

class BlockExecution {
 public:
  BlockExecution(ChainState& state, const DecodedBlock& block, const ReceiptConsumer& add_receipt)
      : state_{state},
        block_{block},
        add_receipt_{add_receipt},
        remaining_event_count_{kEventsPerBlockAction * state.genesis.max_block_actions} {}

  void execute_block() {
    const v3::Genesis& genesis = state_.genesis;
    const std::uint32_t version = std::max(block_.rules_version, v3::kVersion);
    if (state_.version.get(0).rules_version != version) state_.version.mutate(0).rules_version = version;
    state_.request_log.drop_expired_buckets(block_.time_ms);
    state_.exchange.begin_block(
        block_.height, block_.time_ms, events_,
        {.is_request_log_congested = kLogCapacity - state_.request_log.count_free_entries() > kLogCapacity / 4,
         .is_version3 = version == v3::kVersion,
         .barrier_lifetime_ms = genesis.max_request_lifetime_ms + (2ULL * genesis.max_clock_skew_ms)});
    add_system_receipts();
    assign_phases();
    execute_phase(Phase::system);
    state_.exchange.apply_oracle_prices(events_);
    add_system_receipts();
    execute_phase(Phase::cancel);
    execute_phase(Phase::passive);
    state_.exchange.apply_liquidations(events_);
    add_system_receipts();
    execute_phase(Phase::taking);
    state_.exchange.end_block(events_);
    add_system_receipts();
  }

 private:
  struct OrderedRequest {
    const Request* request;
    std::optional<AccountId> account;  // As of the start of the block.
  };

  // The end of the log is reserved for cancels, and the end of that for oracle prices and deposits.
  [[nodiscard]] std::optional<Phase> find_last_admitted_phase() const {
    const std::uint64_t free_count = state_.request_log.count_free_entries();
    const std::size_t request_count = block_.requests.size() + block_.invalid_signature_count;
    if (free_count >= request_count + (kLogCapacity / 8)) return Phase::taking;
    if (free_count >= request_count + (kLogCapacity / 64)) return Phase::cancel;
    if (free_count >= request_count) return Phase::system;
    return std::nullopt;
  }

  // Delays each request to the phase of its account's earlier authorized ones.
  void assign_phases() {
    const std::optional<Phase> last_phase = find_last_admitted_phase();
    boost::unordered_flat_map<std::uint32_t, Phase> account_phases;
    std::map<PublicKey, Phase> unknown_account_phases;
    for (const Request& request : block_.requests) {
      const RequestBody& body = request.body;
      Phase phase = classify_request(state_.genesis.exchange, body);
      if (phase > last_phase || !state_.request_log.can_execute(request.id, block_.time_ms)) continue;
      const PublicKey& key = get_account_key(body);
      const std::optional<AccountId> account = state_.exchange.find_accounts({&key})[0];
      Phase& account_phase = account ? account_phases[account->value] : unknown_account_phases[key];
      phase = account && state_.exchange.replaces_taking_order(*account, body) ? Phase::taking
                                                                               : std::max(phase, account_phase);
      if (key == body.signer || (account && state_.exchange.is_trade_key(*account, body.signer))) account_phase = phase;
      requests_[static_cast<std::size_t>(phase)].push_back({&request, account});
    }
  }

  // A run is one prefetch batch. It ends before a second copy of a request, because only the exchange's result tells
  // whether the first copy executes.
  void execute_phase(Phase phase) {
    for (const auto& [request, account] : requests_[static_cast<std::size_t>(phase)]) {
      if (run_.size() == kPrefetchActionCount || std::ranges::count(run_ids_, request->id) != 0) execute_run();
      if (!state_.request_log.can_execute(request->id, block_.time_ms)) continue;
      run_.push_back({&request->body, account});
      run_ids_.push_back(request->id);
    }
    execute_run();
  }

  // A request without events was skipped. It leaves neither a receipt nor an entry in the request log.
  void execute_run() {
    std::vector<std::uint32_t> offsets{0};
    state_.exchange.execute_requests(run_, events_, offsets, remaining_event_count_);
    remaining_event_count_ -= std::min(remaining_event_count_, events_.size());
    for (std::size_t index = 0; index < run_.size(); ++index) {
      if (offsets[index + 1] == offsets[index]) continue;
      state_.request_log.add_request({run_ids_[index], block_.height});
      add_receipt_(run_ids_[index], std::span{events_}.subspan(offsets[index], offsets[index + 1] - offsets[index]));
    }
    events_.clear();
    run_.clear();
    run_ids_.clear();
  }

  void add_system_receipts() {
    for (std::size_t offset = 0; offset < events_.size(); offset += kMaxSystemReceiptEventCount)
      add_receipt_({},
                   std::span{events_}.subspan(offset, std::min(kMaxSystemReceiptEventCount, events_.size() - offset)));
    events_.clear();
  }

  ChainState& state_;
  const DecodedBlock& block_;
  const ReceiptConsumer& add_receipt_;
  std::size_t remaining_event_count_;
  std::array<std::vector<OrderedRequest>, kPhaseCount> requests_;
  std::vector<ResolvedRequest> run_;
  std::vector<RequestId> run_ids_;
  std::vector<Event> events_;  // Those without a receipt.
};

}  // namespace

void ChainState::execute_block(const DecodedBlock& block, const ReceiptConsumer& add_receipt) {
  BlockExecution{*this, block, add_receipt}.execute_block();
}

}  // namespace furrow::frozen::rules::v4
