#pragma once

#include "exchange/sharded_window.h"
#include "execution/block_order.h"
#include "execution/results_builder.h"

namespace furrow::execution {

// Executes one block at a time, in the store's open layer.
//
// The ordered requests are divided into windows. A sequential window is decoded, executed and recorded on the calling
// thread. A large block uses an exchange::ShardedWindow wherever it can, which has the same results, so neither the
// windows nor the threads affect a result. No task runs between two calls.
class BlockExecutor {
 public:
  // `hash_seed` is a local secret against hash flooding.
  BlockExecutor(const Genesis& genesis, exchange::Exchange& exchange, ReplayFilter& filter, std::uint64_t hash_seed,
                Options options);

  // StateMachine specifies these four.
  void begin_block(const BlockContent& block);
  [[nodiscard]] bool execute_step(const BlockInput& input, std::size_t action_limit);
  [[nodiscard]] ResultPages end_block();
  void discard_block();

  // Those of the last block, in execution order.
  [[nodiscard]] std::span<const OrderedRequest> get_requests() const { return requests_; }

 private:
  struct PendingReceipt {
    OrderedRequest* request;  // Null for the exchange's own steps.
    std::size_t event_end_offset;
  };
  // The buffers are reused.
  struct alignas(state::kCacheLineSize) Window {
    std::span<OrderedRequest> requests;
    std::vector<exchange::RequestBody> bodies;
    std::vector<exchange::ResolvedRequest> resolved_requests;
    std::vector<exchange::Event> events;
    std::vector<PendingReceipt> receipts;
  };
  // Of the requests with one id.
  enum class CopyState : std::uint8_t { not_executed, in_run, executed };

  struct alignas(state::kCacheLineSize) EncodingTask {
    ReceiptBuffer receipts;
  };

  static constexpr std::size_t kEncodingTaskCount = 12;

  void order_requests(const BlockInput& input);
  // These two return their number of executed actions.
  std::size_t execute_sequential_window(const BlockInput& input);
  std::size_t execute_sharded_window(const BlockInput& input);
  [[nodiscard]] std::size_t fill_sharded_window();
  void settle_sharded_window(std::span<OrderedRequest> requests);
  void log_requests(std::span<OrderedRequest> requests);
  static void decode_window(const BlockInput& input, Window& window);

  void execute_window(Window& window);
  [[nodiscard]] std::size_t find_run_end(const Window& window, std::size_t begin);
  void execute_run(Window& window, std::size_t begin, std::size_t end);
  void enter_phase(Window& window, Phase phase);
  static void add_system_receipts(Window& window);
  void record_window(Window& window);

  exchange::Exchange& exchange_;
  ReplayFilter& filter_;
  Options options_;
  BlockOrder order_;
  exchange::ShardedWindow sharded_window_;
  std::size_t max_request_event_count_;

  std::vector<OrderedRequest> requests_;
  bool is_ordered_ = false;
  bool is_parallel_ = false;
  std::size_t taken_request_count_ = 0;
  Window window_;
  std::size_t sequential_action_count_ = 0;  // These execute before the next sharded window.
  std::size_t backoff_action_count_ = 0;     // Doubles with each sharded window that is truncated early.
  std::size_t sharded_action_limit_ = 0;
  std::array<EncodingTask, kEncodingTaskCount> encoding_tasks_;

  // The state of execute_window().
  Phase phase_ = Phase::system;
  std::size_t remaining_event_count_ = 0;
  std::vector<CopyState> copy_states_;  // By OrderedRequest::copy_group.
  std::vector<std::uint32_t> event_end_offsets_;

  // The state of record_window().

  ResultsBuilder results_;
};

}  // namespace furrow::execution
