#pragma once

#include "execution/block_order.h"
#include "execution/index_pipeline.h"
#include "execution/results_builder.h"

namespace furrow::execution {

// Executes one block at a time, in the store's open layer.
//
// The ordered requests are divided into windows, and each window is decoded, executed and recorded. A small block does
// this window by window on the calling thread. For a large one the stages form a pipeline, whose step n is four
// concurrent tasks:
//
//   execute:  window n - 2
//   look up:  update the client order id index and the recorded cancels; look up the ids of window n - 1
//   decode:   update the order id indexes; decode window n
//   record:   encode the receipts of window n - 3 and add it to the replay filter
//
// Only the first task applies rules, in the block's order, so neither the windows nor the threads affect a result. No
// task runs between two calls.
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

  static constexpr std::size_t kPipelineDepth = 4;

  void order_requests(const BlockInput& input);
  std::size_t take_requests(Window& window);
  void run_pipeline_step(const BlockInput& input);
  static void decode_window(const BlockInput& input, Window& window);
  static void prefetch_requests(const Window& window, std::size_t begin, std::size_t end);
  void execute_window(Window& window);
  [[nodiscard]] std::size_t find_run_end(const Window& window, std::size_t begin);
  void execute_run(Window& window, std::size_t begin, std::size_t end);
  void enter_phase(Window& window, Phase phase);
  static void add_system_receipts(Window& window);
  void record_window(Window& window);
  [[nodiscard]] Window& get_window(std::size_t age) { return windows_[(step_count_ - age) % kPipelineDepth]; }

  exchange::Exchange& exchange_;
  ReplayFilter& filter_;
  Options options_;
  BlockOrder order_;
  IndexPipeline index_pipeline_;
  std::size_t max_request_event_count_;
  UnixTimeMs barrier_lifetime_ms_;

  std::vector<OrderedRequest> requests_;
  bool is_ordered_ = false;
  bool is_parallel_ = false;
  std::size_t action_count_ = 0;
  std::size_t taken_request_count_ = 0;
  std::size_t taken_action_count_ = 0;
  std::size_t step_count_ = 0;
  std::array<Window, kPipelineDepth> windows_;

  // The state of execute_window().
  Phase phase_ = Phase::system;
  std::size_t remaining_event_count_ = 0;
  std::vector<CopyState> copy_states_;  // By OrderedRequest::copy_group.
  std::vector<std::uint32_t> event_end_offsets_;

  // The state of record_window().
  alignas(state::kCacheLineSize) ResultsBuilder results_;
};

}  // namespace furrow::execution
