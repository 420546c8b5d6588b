#include "gateway_fixture/fake_validator.h"

#include <future>
#include <thread>

#include "common/clock.h"

namespace furrow::gateway {
namespace {

constexpr std::uint8_t kValidatorCount = 4;

Genesis make_genesis(std::uint32_t block_interval_ms) {
  Genesis genesis{.chain_name = "gateway-test", .block_interval_ms = block_interval_ms};
  for (std::uint8_t index = 0; index < kValidatorCount; ++index) {
    genesis.validators.push_back({fmt::format("validator-{}", index), get_test_signer(index).get_public_key()});
  }
  genesis.exchange = exchange::make_default_config(FakeValidator::kMarketCount,
                                                   get_test_signer(FakeValidator::kBridgeIndex).get_public_key(),
                                                   {get_test_signer(FakeValidator::kOracleIndex).get_public_key()});
  return genesis;
}

// Each part has one page, whose index is the height of the state.
class Prover final : public StateProver {
 public:
  Prover(Height height, std::uint32_t part_count) : height_{height}, part_count_{part_count} {}

  [[nodiscard]] std::uint32_t get_part_count() const override { return part_count_; }
  [[nodiscard]] StateProof prove_part(std::uint32_t part_index) const override {
    return {part_index, part_count_, {.pages = {{.index = static_cast<std::uint32_t>(height_.value)}}}};
  }

 private:
  Height height_;
  std::uint32_t part_count_;
};

}  // namespace

ResultPages make_pages(const std::vector<TestReceipt>& receipts) {
  Writer writer;
  ResultPages pages;
  for (const TestReceipt& receipt : receipts) {
    Writer events;
    for (const exchange::Event& event : receipt.events) write_value(events, event);
    write_value(writer, Receipt{receipt.request_id, events.get_view()});
    pages.page_end_offsets.push_back(writer.size());
  }
  pages.bytes = writer.take_bytes();
  return pages;
}

QuorumCertificate certify_header(const Chain& chain, const ExecutionHeader& header) {
  QuorumCertificate certificate{{.height = header.height + 2, .committed_header = header}};
  const Hash digest = hash_vote(chain, certificate.data);
  for (PeerIndex signer = 0; certificate.signatures.size() < chain.get_quorum_size(); ++signer) {
    certificate.signatures.push_back({signer, get_test_signer(signer).sign_message(digest.get_view())});
  }
  return certificate;
}

const crypto::Signer& get_test_signer(std::uint8_t index) {
  static std::map<std::uint8_t, crypto::Ed25519Signer> signers;
  return signers.try_emplace(index, crypto::PrivateKey{{index}}).first->second;
}

class FakeValidator::History final : public CommittedHistory {
 public:
  explicit History(const ExecutionHeader& genesis_header) : genesis_header_{genesis_header} {}

  void add_block(const FullBlock& block, ProvenResults results) {
    const std::lock_guard lock{mutex_};
    blocks_.try_emplace(block.block->height, block, std::move(results));
  }

  void remove_blocks(HeightRange heights) {
    const std::lock_guard lock{mutex_};
    gap_ = heights;
  }
  std::unique_lock<std::mutex> block_reads() { return std::unique_lock{mutex_}; }
  std::unique_lock<std::mutex> block_result_reads() { return std::unique_lock{result_read_mutex_}; }
  std::size_t get_read_count() const { return read_count_; }
  void set_archive_bytes(std::size_t size_bytes) { archive_bytes_ = size_bytes; }

  Result<ExecutionHeader> read_header(Height height) const override {
    const std::lock_guard lock{mutex_};
    if (gap_.contains(height)) return make_error("height {} is pruned", height);
    const auto above = blocks_.upper_bound(height);
    return above == blocks_.begin() ? genesis_header_ : std::prev(above)->second.second.header;
  }

  Result<FullBlock> read_block(Height height) const override {
    const std::lock_guard lock{mutex_};
    return blocks_.at(height).first;
  }

  Result<FinalityProof> read_finality(Height height) const override { return read_results(height)->finality; }

  Result<ProvenResults> read_results(Height height) const override {
    const std::scoped_lock lock{result_read_mutex_, mutex_};
    ++read_count_;
    const auto block = blocks_.lower_bound(height);
    if (block == blocks_.end() || gap_.contains(block->first)) return make_error("height {} is not held", height);
    ProvenResults results = block->second.second;
    results.decoded_archive_bytes = archive_bytes_;
    return results;
  }

  HeightRange find_heights_at_time(UnixTimeMs time_ms) const override {
    const std::lock_guard lock{mutex_};
    Height earlier_height;
    for (const auto& [height, block] : blocks_) {
      if (gap_.contains(height)) continue;
      if (block.second.header.time_ms >= time_ms) return {earlier_height, height - 1};
      earlier_height = height;
    }
    return {earlier_height, Height{UINT64_MAX}};
  }

  Height find_stored_height(Height max_height) const override {
    const std::lock_guard lock{mutex_};
    max_height = std::min(max_height, blocks_.empty() ? Height{} : blocks_.rbegin()->first);
    return gap_.contains(max_height) ? gap_.after : max_height;
  }

 private:
  ExecutionHeader genesis_header_;
  mutable std::mutex mutex_;
  mutable std::mutex result_read_mutex_;
  std::map<Height, std::pair<FullBlock, ProvenResults>> blocks_;
  HeightRange gap_;
  mutable std::atomic<std::size_t> read_count_ = 0;
  std::atomic<std::size_t> archive_bytes_ = 0;
};

// Every account has one open order, and every market has one bid. Books are copied at even heights, and the proof of an
// account with its orders has three parts.
class FakeValidator::State final : public CommittedState, public exchange::ExchangeReader {
 public:
  explicit State(const FakeValidator& validator)
      : header_{validator.header_},
        request_heights_{validator.request_heights_},
        accounts_{validator.accounts_},
        positions_{validator.positions_},
        last_fill_height_{validator.last_fill_height_},
        config_{validator.chain_.get_genesis().exchange},
        allowance_{validator.allowance_},
        last_order_id_{validator.last_order_id_},
        prover_mutex_{validator.prover_mutex_} {}

  const ExecutionHeader& get_header() const override { return header_; }
  const exchange::ExchangeReader& get_exchange() const override { return *this; }
  std::optional<Height> find_request_height(const RequestId& request_id) const override {
    const auto entry = request_heights_.find(request_id);
    if (entry == request_heights_.end() || get_expiry_ms(request_id) < header_.time_ms) return std::nullopt;
    return entry->second;
  }
  std::shared_ptr<const Snapshot> create_snapshot() const override { return nullptr; }
  Result<SharedProver, ProofRefusal> create_prover(const exchange::StateQuery& query) const override {
    const std::lock_guard lock{prover_mutex_};
    if (const auto* order = std::get_if<exchange::OrderQuery>(&query); order != nullptr && !find_order(order->order_id))
      return ProofRefusal::not_found;
    const auto* const account = std::get_if<exchange::AccountQuery>(&query);
    return SharedProver{
        std::make_shared<Prover>(header_.height, account != nullptr && account->include_orders ? 3 : 1)};
  }
  Height get_book_height(exchange::MarketId /*market*/) const override { return {header_.height.value / 2 * 2}; }

  exchange::RequestAdmission check_request(const exchange::RequestBody& request, UnixTimeMs /*time_ms*/,
                                           std::uint32_t pending_cost) const override {
    if (is_system_key(config_, request.signer)) return {};
    const std::optional<exchange::AccountId> account = find_account_id(exchange::get_account_key(request));
    if (!account) return {exchange::RejectReason::unknown_account};
    if (const exchange::Sequence* sequence = exchange::find_sequence(request);
        sequence != nullptr && sequence->number <= kSessionNumber) {
      return {.account = account, .is_superseded = true};
    }
    if (is_free(*account, request)) {
      const bool is_exempt = pending_cost <= exchange::kMaxActionsPerRequest;
      return {is_exempt ? std::nullopt : std::optional{exchange::RejectReason::rate_limited}, account, 0, true};
    }
    if (pending_cost + exchange::get_request_cost(request) > allowance_)
      return {exchange::RejectReason::rate_limited, account, kAllowanceRetryMs};
    return {.account = account};
  }
  std::optional<exchange::AccountId> find_account_id(const PublicKey& key) const override {
    return accounts_.contains(key) ? std::optional{accounts_.at(key)} : std::nullopt;
  }
  std::optional<exchange::AccountInfo> find_account(exchange::AccountId account) const override {
    return exchange::AccountInfo{.id = account, .last_fill_height = last_fill_height_, .positions = positions_};
  }
  exchange::OrderPage list_open_orders(exchange::AccountId account, exchange::ClientOrderId cursor,
                                       std::size_t limit) const override {
    return {{{.account = account, .client_order_id = cursor}}, cursor + limit};
  }
  std::optional<exchange::OrderInfo> find_order(exchange::OrderId order_id) const override {
    return order_id.value == 1 ? std::optional{exchange::OrderInfo{.order_id = order_id}} : std::nullopt;
  }
  std::optional<exchange::OrderInfo> find_client_order(exchange::AccountId account,
                                                       exchange::ClientOrderId id) const override {
    return id.value == 1 ? std::optional{exchange::OrderInfo{.account = account, .client_order_id = id}} : std::nullopt;
  }
  std::optional<exchange::BookInfo> find_book(exchange::MarketId market, std::size_t /*depth*/) const override {
    if (market.value >= kMarketCount) return std::nullopt;
    return exchange::BookInfo{.bids = {{exchange::Price{100}, exchange::Quantity{5}, 1}}};
  }
  std::vector<exchange::MarketInfo> list_markets() const override { return {{.market = {0}}, {.market = {1}}}; }
  exchange::ExchangeTotals get_totals() const override {
    return {.account_count = static_cast<std::uint32_t>(accounts_.size()), .last_order_id = last_order_id_};
  }

 private:
  // Any number of CancelAllInMarket is free, and so is one other cancel of the account's open order.
  [[nodiscard]] bool is_free(exchange::AccountId account, const exchange::RequestBody& request) const {
    const exchange::Action& action = request.actions.at(0);
    if (std::holds_alternative<exchange::CancelAllInMarket>(action)) return true;
    if (request.actions.size() > 1) return false;
    if (const auto* cancel = std::get_if<exchange::CancelOrder>(&action))
      return find_client_order(account, cancel->client_order_id).has_value();
    if (const auto* cancel = std::get_if<exchange::CancelOrderById>(&action)) {
      const auto order = find_order(cancel->order_id);
      return order && order->account == account;
    }
    return std::holds_alternative<exchange::CancelAll>(action);
  }

  ExecutionHeader header_;
  std::map<RequestId, Height> request_heights_;
  std::map<PublicKey, exchange::AccountId> accounts_;
  std::vector<exchange::PositionInfo> positions_;
  Height last_fill_height_;
  const exchange::ExchangeConfig& config_;
  std::uint32_t allowance_;
  exchange::OrderId last_order_id_;
  std::mutex& prover_mutex_;
};

FakeValidator::FakeValidator(Options options, std::uint32_t block_interval_ms, std::uint64_t uplink_bytes_per_s,
                             std::optional<ErrorCode> initial_refusal)
    : chain_{make_genesis(block_interval_ms)},
      header_{.block_id = chain_.get_id()},
      block_time_ms_{read_unix_time_ms() - 10'000} {
  history_ = std::make_shared<History>(header_);
  add_account(get_test_signer(kTraderIndex).get_public_key(), kTrader);
  options.admin_port = 0;
  options.index_directory = index_directory_.get_path();
  gateway_ = *make_gateway({chain_, options.upstreams.empty() ? PeerIndex{0} : PeerIndex{kValidatorCount},
                            get_test_signer(0), *this, *this, metrics_, 0, uplink_bytes_per_s},
                           options);
  gateway_->start({});
  if (options.upstreams.empty()) {
    set_peer_height(Height{});
    for (PeerIndex peer = 1; peer < kValidatorCount; ++peer) deliver_message(LinkChanged{peer, true});
  }
  if (initial_refusal != ErrorCode::recovering) finish_startup(initial_refusal);
}

void FakeValidator::announce_history() { deliver_message(HistoryOpened{history_}); }

void FakeValidator::finish_startup(std::optional<ErrorCode> refusal) {
  announce_history();
  announce_restored_state();
  deliver_message(ConsensusStatus{.is_recovering = false, .is_voting = true, .has_quorum_links = true});
  deliver_message(SyncStatus{.is_syncing = false});
  deliver_message(AdmissionChanged{refusal});
}

FakeValidator::~FakeValidator() = default;

void FakeValidator::set_block_time_to_now() { block_time_ms_ = read_unix_time_ms(); }

EncodedRequest FakeValidator::make_request(std::int64_t lifetime_ms, std::uint8_t signer_index,
                                           std::vector<exchange::Action> actions) {
  const crypto::Signer& signer = get_test_signer(signer_index);
  return sign_request(chain_.get_id(),
                      {signer.get_public_key(), {}, ++nonce_, read_unix_time_ms() + lifetime_ms, std::move(actions)},
                      signer);
}

void FakeValidator::deliver_message(GatewayInput message) {
  gateway_->handle_message(std::move(message), {});
  if (!stall_.expired()) return;
  const auto handled = std::make_shared<std::promise<void>>();
  const std::future<void> is_handled = handled->get_future();
  post_callback([handled] { handled->set_value(); });
  is_handled.wait();
}

std::shared_ptr<void> FakeValidator::stall_gateway() {
  // Destroying a promise makes its future ready.
  const auto stall = std::make_shared<std::promise<void>>();
  const auto started = std::make_shared<std::promise<void>>();
  const std::future<void> has_started = started->get_future();
  post_callback([started, has_ended = stall->get_future().share()] {
    started->set_value();
    has_ended.wait();
  });
  has_started.wait();
  stall_ = stall;
  return stall;
}

std::shared_ptr<const CommittedHistory> FakeValidator::get_history() const { return history_; }

// The gateway ignores a shadow block of height 0, and releases its pages.
void FakeValidator::post_callback(std::function<void()> callback) {
  static const ResultPages no_pages;
  const auto release_pages = [callback = std::move(callback)](const ResultPages*) { callback(); };
  gateway_->handle_message(ShadowExecuted{.pages = {&no_pages, release_pages}}, {});
}

void FakeValidator::post_admission(RequestsAdmitted admitted, int delay_turn_count) {
  admitted.is_unconfirmed = is_admission_unconfirmed_;
  if (delay_turn_count == 0) return gateway_->handle_message(std::move(admitted), {});
  post_callback([=, this] { post_admission(admitted, delay_turn_count - 1); });
}

void FakeValidator::set_mempool_refusal(std::optional<ErrorCode> refusal) {
  const std::lock_guard lock{mutex_};
  mempool_refusal_ = refusal;
}

std::vector<RequestId> FakeValidator::list_submitted_ids() {
  const std::lock_guard lock{mutex_};
  return submitted_ids_;
}

std::unique_lock<std::mutex> FakeValidator::block_history() { return history_->block_reads(); }

std::unique_lock<std::mutex> FakeValidator::block_result_reads() { return history_->block_result_reads(); }

void FakeValidator::set_archive_bytes(std::size_t size_bytes) { history_->set_archive_bytes(size_bytes); }

std::size_t FakeValidator::get_history_read_count() const { return history_->get_read_count(); }

void FakeValidator::verify_signatures(std::span<crypto::SignatureCheck> checks) const {
  {
    const std::lock_guard wait_until_unblocked{verifier_mutex_};
  }
  verifier_->verify_signatures(checks);
}

void FakeValidator::send_envelope(Envelope envelope) {
  if (std::holds_alternative<RequestsCommitted>(std::get<MempoolInput>(envelope))) return;
  const auto& submission = std::get<SubmitRequests>(std::get<MempoolInput>(envelope));
  const std::lock_guard lock{mutex_};
  for (const SubmitRequests::Entry& entry : submission.entries) submitted_ids_.push_back(entry.request.id);
  last_priority_ = submission.entries.back().priority;
  was_last_client_small_ = submission.entries.back().is_from_small_client;
  post_admission({submission.submission_id, {submission.entries.size(), mempool_refusal_}},
                 admission_delay_turn_count_);
}

void FakeValidator::set_peer_height(std::optional<Height> height) {
  const std::lock_guard lock{mutex_};
  peer_height_ = height;
}

void FakeValidator::send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) {
  const std::lock_guard lock{mutex_};
  if (const auto* status = std::get_if<VotingStatus>(&std::get<GatewayPeerMessage>(message))) {
    is_voting_reported_ = status->is_voting;
    return;
  }
  if (const auto* poll = std::get_if<HeightRequest>(&std::get<GatewayPeerMessage>(message));
      poll != nullptr && peer_height_) {
    for (const PeerIndex peer : peers)
      gateway_->handle_message(FromGatewayPeer{peer, HeightResponse{poll->poll_id, peer_height_, peer_height_}}, {});
    return;
  }
  peer_messages_.insert(peer_messages_.end(), peers.size(), std::get<GatewayPeerMessage>(message));
  peer_message_sent_.notify_one();
}

GatewayPeerMessage FakeValidator::receive_any_peer_message() {
  std::unique_lock lock{mutex_};
  if (!peer_message_sent_.wait_for(lock, std::chrono::seconds{60}, [this] { return !peer_messages_.empty(); })) {
    throw std::runtime_error{"timeout while waiting for a message to a peer"};
  }
  GatewayPeerMessage message = std::move(peer_messages_.front());
  peer_messages_.pop_front();
  return message;
}

std::deque<GatewayPeerMessage> FakeValidator::take_peer_messages() {
  const std::lock_guard lock{mutex_};
  return std::exchange(peer_messages_, {});
}

ReceiptResponse FakeValidator::make_receipt_response(Height height) const {
  const ProvenResults block = *history_->read_results(height);
  ReceiptResponse response{.certificate = block.finality.certificate};
  while (response.pages.size() < block.header.result_page_count) {
    response.pages.push_back(make_page_proof(*block.results, response.pages.size()));
  }
  return response;
}

ExecutionHeader FakeValidator::append_block(const std::vector<TestReceipt>& receipts,
                                            std::uint64_t skipped_height_count) {
  const auto results = std::make_shared<const BlockResults>(make_pages(receipts));
  const Height height = header_.height + 1 + skipped_height_count;
  const FullBlock block{Block{BlockContent{height, ++block_time_ms_, 1, header_.height, header_.block_id}}};
  header_ = {.height = height,
             .block_id = block.block.get_digest(),
             .time_ms = block_time_ms_,
             .state_hash = hash_values(Domain::block, height),
             .results_root = results->tree.get_root(),
             .result_page_count = static_cast<std::uint32_t>(receipts.size()),
             .previous_header_hash = hash_header(header_)};
  for (const TestReceipt& receipt : receipts) {
    if (receipt.request_id) request_heights_[*receipt.request_id] = height;
    for (const exchange::Event& event : receipt.events) {
      if (std::holds_alternative<exchange::Fill>(event)) last_fill_height_ = height;
      std::visit(
          [&](const auto& alternative) {
            if constexpr (requires { alternative.order_id; })
              last_order_id_ = std::max(last_order_id_, alternative.order_id);
          },
          event);
    }
  }
  history_->add_block(block, {header_, {{}, certify_header(chain_, header_)}, results});
  unannounced_blocks_.push_back({{block, header_}, results});
  return header_;
}

void FakeValidator::announce_commit() {
  deliver_message(StateCommitted{make_state()});
  announce_durable_commit();
}

void FakeValidator::announce_durable_commit() {
  deliver_message(StoreCommit{std::exchange(unannounced_blocks_, {}),
                              std::make_shared<const QuorumCertificate>(certify_header(chain_, header_))});
}

void FakeValidator::withhold_commit() {
  unannounced_blocks_.clear();
  deliver_message(StateCommitted{make_state()});
  deliver_message(CommitWithheld{{header_}});
}

void FakeValidator::announce_restored_state() {
  unannounced_blocks_.clear();
  deliver_message(StateCommitted{make_state()});
  deliver_message(StoreRestoredState{.header = header_});
}

ExecutionHeader FakeValidator::commit_block(const std::vector<TestReceipt>& receipts) {
  append_block(receipts);
  announce_commit();
  return header_;
}

void FakeValidator::execute_shadow_block(Height height, const Hash& block_id,
                                         const std::vector<TestReceipt>& receipts) {
  deliver_message(ShadowExecuted{height, block_id, std::make_shared<const ResultPages>(make_pages(receipts))});
}

void FakeValidator::wait_for_metric(std::string_view name, std::int64_t min_value) {
  const MonotonicTime deadline = read_monotonic_time() + std::chrono::minutes{5};
  while (get_gauge(name) < min_value) {
    if (read_monotonic_time() > deadline) throw std::runtime_error{fmt::format("{} stays below {}", name, min_value)};
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

void FakeValidator::update_index() {
  advance_block_time(1'000);
  wait_for_metric("history_index_heights", static_cast<std::int64_t>(commit_block({}).height.value));
}

void FakeValidator::remove_history(HeightRange heights) { history_->remove_blocks(heights); }

SharedState FakeValidator::make_state() const { return std::make_shared<const State>(*this); }

}  // namespace furrow::gateway
