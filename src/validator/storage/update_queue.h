#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

namespace furrow::storage {

// A lock-free queue, so that a producer never waits for a consumer that has lost its core. Thread-safe.
template <typename Update>
class UpdateQueue {
 public:
  UpdateQueue() = default;
  UpdateQueue(const UpdateQueue&) = delete;
  UpdateQueue& operator=(const UpdateQueue&) = delete;
  ~UpdateQueue() { take_updates(); }

  void push_update(Update update) {
    auto* const node = new Node{std::move(update), newest_.load()};
    while (!newest_.compare_exchange_weak(node->previous, node)) {
    }
  }

  // The oldest comes first.
  std::vector<Update> take_updates() {
    std::vector<Update> updates;
    for (std::unique_ptr<Node> node{newest_.exchange(nullptr)}; node; node.reset(node->previous)) {
      updates.push_back(std::move(node->update));
    }
    std::ranges::reverse(updates);
    return updates;
  }

 private:
  struct Node {
    Update update;
    Node* previous = nullptr;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace furrow::storage
