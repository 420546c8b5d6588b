#pragma once

#include <array>
#include <memory>
#include <random>

namespace furrow::storage {

// An ordered map whose copies share their unchanged nodes, so a copy takes constant time and a change logarithmic time.
// Any number of threads may read or copy one map. A copy may be changed while its original exists unchanged.
template <typename Key, typename Value>
class PersistentMap {
 public:
  // Returns null if `key` is absent. The pointer is valid until the next change.
  [[nodiscard]] const Value* find_value(const Key& key) const {
    const Node* node = root_.get();
    while (node != nullptr && node->key != key) node = node->children[node->key < key].get();
    return node == nullptr ? nullptr : &node->value;
  }

  // Calls visit(key, value) in ascending order, from `first_key` until it returns false.
  template <typename Visitor>
  void visit_from(const Key& first_key, const Visitor& visit) const {
    visit_subtree(root_.get(), first_key, visit);
  }

  void set_value(const Key& key, Value value) { insert_node(root_, {key, std::move(value), priorities_()}); }
  void erase_key(const Key& key) { erase_node(root_, key); }

 private:
  // A treap: a search tree by key, and a heap by priority.
  struct Node {
    Key key;
    Value value;
    std::uint_fast32_t priority = 0;
    std::array<std::shared_ptr<Node>, 2> children;
  };
  using Subtree = std::shared_ptr<Node>;

  static Node& copy_if_shared(Subtree& subtree) {
    if (subtree.use_count() > 1) subtree = std::make_shared<Node>(*subtree);
    return *subtree;
  }

  template <typename Visitor>
  static bool visit_subtree(const Node* node, const Key& first_key, const Visitor& visit) {
    for (; node != nullptr; node = node->children[1].get()) {
      if (node->key < first_key) continue;
      if (!visit_subtree(node->children[0].get(), first_key, visit) || !visit(node->key, node->value)) return false;
    }
    return true;
  }

  static void insert_node(Subtree& subtree, Node&& added) {
    if (!subtree) {
      subtree = std::make_shared<Node>(std::move(added));
    } else if (Node& node = copy_if_shared(subtree); node.key == added.key) {
      node.value = std::move(added.value);
    } else {
      const bool side = node.key < added.key;
      insert_node(node.children[side], std::move(added));
      if (node.children[side]->priority <= node.priority) return;
      Subtree child = std::move(node.children[side]);
      node.children[side] = std::exchange(child->children[!side], std::move(subtree));
      subtree = std::move(child);
    }
  }

  static void erase_node(Subtree& subtree, const Key& key) {
    if (!subtree) return;
    Node& node = copy_if_shared(subtree);
    if (node.key != key) return erase_node(node.children[node.key < key], key);
    subtree = merge_subtrees(std::move(node.children[0]), std::move(node.children[1]));
  }

  static Subtree merge_subtrees(Subtree lower, Subtree upper) {
    if (!lower || !upper) return lower ? lower : upper;
    if (lower->priority > upper->priority) {
      Subtree& child = copy_if_shared(lower).children[1];
      child = merge_subtrees(std::move(child), std::move(upper));
      return lower;
    }
    Subtree& child = copy_if_shared(upper).children[0];
    child = merge_subtrees(std::move(lower), std::move(child));
    return upper;
  }

  Subtree root_;
  std::minstd_rand priorities_;
};

}  // namespace furrow::storage
