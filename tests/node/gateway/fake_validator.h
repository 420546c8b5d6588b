#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "crypto/ed25519.h"
#include "gateway/gateway.h"
#include "protocol/client_frames.h"
#include "temporary_directory/temporary_directory.h"

namespace furrow::gateway {

struct TestReceipt {
  std::optional<RequestId> request_id;
  std::vector<exchange::Event> events;
};

[[nodiscard]] const crypto::Signer& get_test_signer(std::uint8_t index);
// One receipt per page.
[[nodiscard]] ResultPages make_pages(const std::vector<TestReceipt>& receipts);
[[nodiscard]] QuorumCertificate certify_header(const Chain& chain, const ExecutionHeader& header);

// A real gateway on a free loopback port. The test plays the rest of the validator and decides what each block holds.
// Initially the validator is ready, has committed no block, accepts every submission, and has the account kTrader.
// Unless it is a follower, it has links to all other validators, which answer its polls.
class FakeValidator final : private Outbox, private crypto::Verifier {
 public:
  static constexpr std::uint8_t kBridgeIndex = 10;
  static constexpr std::uint8_t kTraderIndex = 11;
  static constexpr std::uint8_t kStrangerIndex = 12;
  static constexpr std::uint8_t kOracleIndex = 13;
  static constexpr std::uint32_t kAllowanceRetryMs = 750;
  static constexpr std::uint64_t kSessionNumber = 5;  // Every session has executed it.
  static constexpr exchange::AccountId kTrader{7};
  static constexpr std::size_t kMarketCount = 2;

  explicit FakeValidator(Options options = {}, std::uint32_t block_interval_ms = 250,
                         std::uint64_t uplink_bytes_per_s = kDefaultUplinkBytesPerS,
                         std::optional<ErrorCode> initial_refusal = {});
  ~FakeValidator() override;
  // Opens the history. The constructor does so unless `initial_refusal` is `recovering`.
  void finish_startup(std::optional<ErrorCode> refusal = {});
  // Reports the appended blocks as the content of the disk at the start.
  void announce_history();

  [[nodiscard]] const Chain& get_chain() const { return chain_; }
  [[nodiscard]] const Gateway& get_gateway() const { return *gateway_; }
  [[nodiscard]] const crypto::Verifier& get_verifier() const { return *verifier_; }

  // Each call returns a different request.
  [[nodiscard]] EncodedRequest make_request(std::int64_t lifetime_ms = 30'000, std::uint8_t signer_index = kTraderIndex,
                                            std::vector<exchange::Action> actions = {exchange::PlaceOrder{}});

  // Returns once the gateway has handled the message.
  void deliver_message(GatewayInput message);
  // Until the result is destroyed, the gateway's I/O thread blocks, and deliver_message() does not wait for it.
  [[nodiscard]] std::shared_ptr<void> stall_gateway();
  [[nodiscard]] std::int64_t get_gauge(std::string_view name) { return metrics_.get_gauge(name, "").get(); }
  // After the appended blocks.
  [[nodiscard]] SharedState make_state() const;
  [[nodiscard]] std::shared_ptr<const CommittedHistory> get_history() const;
  // The gateway's signature checks, its proofs, or its reads of result pages block while the returned lock is held.
  [[nodiscard]] std::unique_lock<std::mutex> block_verifier() { return std::unique_lock{verifier_mutex_}; }
  [[nodiscard]] std::unique_lock<std::mutex> block_provers() { return std::unique_lock{prover_mutex_}; }
  [[nodiscard]] std::unique_lock<std::mutex> block_history();
  // Unlike block_history(), it lets the test append blocks.
  [[nodiscard]] std::unique_lock<std::mutex> block_result_reads();
  [[nodiscard]] std::size_t get_history_read_count() const;
  // Each later read of results reports that it decoded an archive of this size.
  void set_archive_bytes(std::size_t size_bytes);
  // The mempool's answers pass through the gateway's queue this many more times.
  void set_admission_delay(int turn_count) { admission_delay_turn_count_ = turn_count; }
  void set_admission_unconfirmed() { is_admission_unconfirmed_ = true; }
  void set_mempool_refusal(std::optional<ErrorCode> refusal);
  [[nodiscard]] std::vector<RequestId> list_submitted_ids();
  [[nodiscard]] RequestPriority get_last_priority() const { return last_priority_; }
  [[nodiscard]] bool was_last_client_small() const { return was_last_client_small_; }

  // The peers answer later polls with `height`, or leave them to the test if it is absent.
  void set_peer_height(std::optional<Height> height);
  // The last VotingStatus that the gateway has sent. The functions below omit these messages.
  [[nodiscard]] bool is_voting_reported() const { return is_voting_reported_; }
  // Waits for the gateway's next message to a peer, and throws unless it is a `Message`.
  template <typename Message>
  [[nodiscard]] Message receive_peer_message() {
    return std::get<Message>(receive_any_peer_message());
  }
  [[nodiscard]] GatewayPeerMessage receive_any_peer_message();
  [[nodiscard]] std::deque<GatewayPeerMessage> take_peer_messages();
  // It has every page of the block.
  [[nodiscard]] ReceiptResponse make_receipt_response(Height height) const;

  // Appends a block to the chain and the history without telling the gateway. Returns its header.
  ExecutionHeader append_block(const std::vector<TestReceipt>& receipts, std::uint64_t skipped_height_count = 0);
  // Announces the appended blocks in one StoreCommit.
  void announce_commit();
  void announce_durable_commit();  // The part of announce_commit() that storage sends.
  // Announces the state after the appended blocks as a restored snapshot.
  void announce_restored_state();
  void withhold_commit();
  ExecutionHeader commit_block(const std::vector<TestReceipt>& receipts);
  void execute_shadow_block(Height height, const Hash& block_id, const std::vector<TestReceipt>& receipts);

  // Waits until the gauge `name` is at least `min_value`.
  void wait_for_metric(std::string_view name, std::int64_t min_value);
  // Commits an empty block a second later, and waits until the index covers it.
  void update_index();

  void advance_block_time(UnixTimeMs duration_ms) { block_time_ms_ += duration_ms; }
  void set_block_time_to_now();
  // In actions. It applies from the next commit.
  void set_allowance(std::uint32_t allowance) { allowance_ = allowance; }
  void remove_history(HeightRange heights);
  void prune_history_below(Height height) { remove_history({{}, height - 1}); }
  void add_account(const PublicKey& key, exchange::AccountId account) { accounts_[key] = account; }
  // Of every account, from the next commit.
  void set_positions(std::vector<exchange::PositionInfo> positions) { positions_ = std::move(positions); }

 private:
  class History;
  class State;

  void verify_signatures(std::span<crypto::SignatureCheck> checks) const override;
  void send_envelope(Envelope envelope) override;
  void send_to_peers(std::span<const PeerIndex> peers, PeerMessage message) override;
  void stop_validator(StopReason /*reason*/, Error /*error*/) override { std::abort(); }
  // Calls `callback` on the gateway's thread, after the messages that are queued for it.
  void post_callback(std::function<void()> callback);
  void post_admission(RequestsAdmitted admitted, int delay_turn_count);

  TemporaryDirectory index_directory_;
  Chain chain_;
  std::unique_ptr<crypto::Verifier> verifier_ = crypto::make_ed25519_verifier();
  MetricRegistry metrics_;
  std::shared_ptr<History> history_;
  ExecutionHeader header_;
  UnixTimeMs block_time_ms_;
  std::uint64_t nonce_ = 0;
  std::vector<ExecutedBlock> unannounced_blocks_;
  std::map<RequestId, Height> request_heights_;
  std::map<PublicKey, exchange::AccountId> accounts_;
  std::vector<exchange::PositionInfo> positions_{{.size = -3}};
  Height last_fill_height_;
  exchange::OrderId last_order_id_;
  std::uint32_t allowance_ = UINT32_MAX;
  std::weak_ptr<void> stall_;

  mutable std::mutex verifier_mutex_;
  mutable std::mutex prover_mutex_;
  std::mutex mutex_;
  std::optional<ErrorCode> mempool_refusal_;
  std::optional<Height> peer_height_;
  std::vector<RequestId> submitted_ids_;
  std::deque<GatewayPeerMessage> peer_messages_;
  std::condition_variable peer_message_sent_;
  std::atomic<int> admission_delay_turn_count_ = 0;
  std::atomic<bool> is_admission_unconfirmed_ = false;
  std::atomic<RequestPriority> last_priority_{};
  std::atomic<bool> was_last_client_small_ = false;
  std::atomic<bool> is_voting_reported_ = false;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace furrow::gateway
