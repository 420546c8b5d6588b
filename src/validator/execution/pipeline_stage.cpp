#include "execution/pipeline_stage.h"

#include <utility>

#include "common/assert.h"
#include "common/thread.h"

namespace furrow::execution {

PipelineStage::PipelineStage(const std::string& name, bool has_thread, std::function<void(std::size_t)> process_item)
    : process_item_{std::move(process_item)} {
  if (!has_thread) return;
  thread_ = std::jthread{[this, name] {
    configure_current_thread(name, ThreadPriority::latency);
    run_thread();
  }};
}

PipelineStage::~PipelineStage() {
  const std::lock_guard lock{mutex_};
  is_stopping_ = true;
  thread_woken_.notify_one();
}

void PipelineStage::wake_thread() {
  if (const std::lock_guard lock{mutex_}; std::exchange(is_thread_awake_, true)) return;
  thread_woken_.notify_one();
}

void PipelineStage::wait_for_items(std::size_t item_count) {
  if (finished_count_ >= item_count) return;
  FURROW_ASSERT(item_count <= submitted_count_, "item_count={} exceeds submitted_count={}", item_count,
                submitted_count_.load());
  std::unique_lock lock{mutex_};
  while (finished_count_ < item_count) process_next_item(lock);
}

void PipelineStage::clear_items() {
  std::unique_lock lock{mutex_};
  submitted_count_ = 0;
  item_finished_.wait(lock, [this] { return !is_item_running_; });
  finished_count_ = 0;
}

void PipelineStage::run_thread() {
  std::unique_lock lock{mutex_};
  while (!is_stopping_) {
    thread_woken_.wait(lock, [this] { return is_stopping_ || is_thread_awake_; });
    while (!is_stopping_ && finished_count_ < submitted_count_) process_next_item(lock);
    is_thread_awake_ = false;
  }
}

// Only waits if the other thread is running that item.
void PipelineStage::process_next_item(std::unique_lock<std::mutex>& lock) {
  const std::size_t item = finished_count_;
  if (is_item_running_) return item_finished_.wait(lock, [&] { return !is_item_running_ || finished_count_ != item; });
  is_item_running_ = true;
  lock.unlock();
  process_item_(item);
  lock.lock();
  is_item_running_ = false;
  ++finished_count_;
  item_finished_.notify_all();
}

}  // namespace furrow::execution
