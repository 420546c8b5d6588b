#pragma once

#include "execution/block_order.h"
#include "execution/pipeline_stage.h"
#include "execution/results_builder.h"

namespace furrow::execution {

// Executes one block at a time, in the store's open layer.
//
// The ordered requests are divided into windows, and each window is decoded, executed and recorded. A small block does
// this window by window on the calling thread. For a large one, the admitter's thread decodes ahead of the rules, and
// the publisher's thread encodes the receipts and appends to the replay filter behind them.
//
// Only the calling thread applies rules, in the block's order, so neither the windows nor the threads affect a result.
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

  // The publisher keeps running between two steps. Call this before any other use of the replay filter.
  void wait_for_publisher() { publisher_.wait_until_idle(); }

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
    std::size_t action_count = 0;
    std::vector<exchange::RequestBody> bodies;
    std::vector<exchange::ResolvedRequest> resolved_requests;
    std::vector<exchange::Event> events;
    std::vector<PendingReceipt> receipts;
  };
  // Of the requests with one id.
  enum class CopyState : std::uint8_t { not_executed, in_run, executed };

  static constexpr std::size_t kWindowCount = 64;

  void order_requests(const BlockInput& input);
  void take_requests(Window& window);
  [[nodiscard]] std::size_t run_window_inline(const BlockInput& input);
  [[nodiscard]] std::size_t run_window_in_pipeline();
  void submit_windows();
  void stop_pipeline();
  static void decode_window(const BlockInput& input, Window& window);
  static void prefetch_requests(const Window& window, std::size_t begin, std::size_t end);
  void execute_window(Window& window);
  [[nodiscard]] std::size_t find_run_end(const Window& window, std::size_t begin);
  void execute_run(Window& window, std::size_t begin, std::size_t end);
  void enter_phase(Window& window, Phase phase);
  static void add_system_receipts(Window& window);
  void record_window(Window& window);
  [[nodiscard]] Window& get_window(std::size_t number) { return windows_[number % kWindowCount]; }

  exchange::Exchange& exchange_;
  ReplayFilter& filter_;
  Options options_;
  BlockOrder order_;
  std::size_t max_request_event_count_;
  UnixTimeMs session_lifetime_ms_;

  std::vector<OrderedRequest> requests_;
  bool is_ordered_ = false;
  std::optional<BlockInput> pipeline_input_;  // Keeps the batches allocated while other threads read them.
  std::size_t taken_request_count_ = 0;
  std::size_t finished_request_count_ = 0;    // Those that the rules have executed or skipped.
  std::array<Window, kWindowCount> windows_;  // Without the pipeline only the first is used.

  // The state of execute_window().
  Phase phase_ = Phase::system;
  std::size_t remaining_event_count_ = 0;
  std::vector<CopyState> copy_states_;  // By OrderedRequest::copy_group.
  std::vector<std::uint32_t> event_end_offsets_;

  // The state of record_window().
  alignas(state::kCacheLineSize) ResultsBuilder results_;

  // Last, so that their threads end before the members above do.
  alignas(state::kCacheLineSize) PipelineStage admitter_;
  alignas(state::kCacheLineSize) PipelineStage publisher_;
};

}  // namespace furrow::execution
