#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace furrow::execution {

// Calls process_item(0), process_item(1) and so on, one at a time, for the items that its owner has submitted.
//
// An item runs on the stage's thread, or on the owner's if the owner waits for it before it has started. The owner
// therefore never waits for a wakeup, and a stage without a thread runs each item inside wait_for_items().
class PipelineStage {
 public:
  PipelineStage(const std::string& name, bool has_thread, std::function<void(std::size_t)> process_item);
  PipelineStage(const PipelineStage&) = delete;
  PipelineStage& operator=(const PipelineStage&) = delete;
  // Items that have not started never do.
  ~PipelineStage();

  void submit_item() { ++submitted_count_; }
  // The thread then works until no submitted item is left. A wakeup costs its caller microseconds.
  void wake_thread();
  // Returns when the first `item_count` items, which have been submitted, are finished.
  void wait_for_items(std::size_t item_count);
  void wait_until_idle() { wait_for_items(submitted_count_); }
  // Waits for a running item, drops those that have not started, and numbers the next item 0.
  void clear_items();

  [[nodiscard]] std::size_t get_submitted_count() const { return submitted_count_; }
  [[nodiscard]] std::size_t get_finished_count() const { return finished_count_; }

 private:
  void run_thread();
  void process_next_item(std::unique_lock<std::mutex>& lock);

  std::function<void(std::size_t)> process_item_;
  std::atomic<std::size_t> submitted_count_ = 0;
  std::mutex mutex_;  // Guards the writes of the members below.
  std::atomic<std::size_t> finished_count_ = 0;
  bool is_item_running_ = false;
  bool is_thread_awake_ = false;
  bool is_stopping_ = false;
  std::condition_variable thread_woken_;
  std::condition_variable item_finished_;
  std::jthread thread_;
};

}  // namespace furrow::execution
