#include "gateway/transport/share.h"

#include "common/assert.h"
#include "common/bytes.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

// How many times the free amount a connection, its account, its forwarded address and its peer may use. Alone, that is
// 2/3, 4/5, 7/8 and 14/15 of the limit.
constexpr std::array<std::size_t, 4> kFreeMultiples{2, 4, 7, 14};
// The same for a connection that uses at most 1/1024 of the limit, so that large ones leave some for it. Each stays
// below the multiple of the next level, so that many small connections leave some for the next node.
constexpr std::array<std::size_t, 4> kSmallUserFreeMultiples{2, 5, 9, 19};
constexpr std::size_t kSmallUsageDivisor = 1024;

constexpr Duration kMaxReadPause = 10s;
// A refusal has a cost however short its input is.
constexpr std::size_t kMinInvalidInputBytes = 128;

}  // namespace

Share::Share(SharePointer parent, std::string key)
    : parent_{std::move(parent)}, root_{parent_ ? parent_->root_ : this}, key_{std::move(key)} {
  if (parent_) parent_->children_.emplace(key_, this);
  record_activity();
}

Share::~Share() {
  if (!parent_) return;
  for (std::size_t index = 0; index < kQueueCount; ++index) set_waiting(static_cast<QueueId>(index), false);
  parent_->connected_children_.erase(rank_);
  parent_->children_.erase(key_);
}

SharePointer Share::get_child(const std::string& key) {
  const auto child = children_.find(key);
  return child == children_.end() ? std::make_shared<Share>(shared_from_this(), key)
                                  : child->second->shared_from_this();
}

SharePointer Share::add_connection(const std::string& peer_address) {
  const std::string unique_key = std::to_string(activity_sequence_);
  return get_child(peer_address)->get_child({})->get_child({})->get_child(unique_key);
}

void Share::set_forwarded_address(const std::string& address) {
  if (parent_->parent_->key_ != address) move_to(get_peer_node().get_child(address)->get_child({}));
}

void Share::set_account(std::uint64_t account, std::optional<std::uint64_t> replaced_account) {
  if (parent_->key_.empty() || (replaced_account && parent_->key_ == std::to_string(*replaced_account)))
    move_to(parent_->parent_->get_child(std::to_string(account)));
}

void Share::move_to(SharePointer parent) {
  std::array<bool, kQueueCount> was_waiting{};
  for (std::size_t index = 0; index < kQueueCount; ++index) {
    was_waiting[index] = schedules_[index].position.has_value();
    set_waiting(static_cast<QueueId>(index), false);
    schedules_[index].service = 0;
  }
  for (std::size_t index = 0; index < kResourceCount; ++index) {
    parent_->add_usage(static_cast<Resource>(index), -static_cast<std::int64_t>(usage_[index]));
    parent->add_usage(static_cast<Resource>(index), static_cast<std::int64_t>(usage_[index]));
  }
  parent->children_.insert(parent_->children_.extract(key_));
  parent_->connected_children_.erase(rank_);
  parent_ = std::move(parent);
  update_rank();
  for (std::size_t index = 0; index < kQueueCount; ++index)
    set_waiting(static_cast<QueueId>(index), was_waiting[index]);
}

void Share::update_rank() {
  parent_->connected_children_.erase(rank_);
  rank_ = {~get_usage(Resource::connections), activity_sequence_, this};
  if (get_usage(Resource::connections) != 0) parent_->connected_children_.insert(rank_);
}

void Share::add_usage(Resource resource, std::int64_t amount) {
  const auto index = static_cast<std::size_t>(resource);
  for (Share* node = this; node != nullptr; node = node->parent_.get()) {
    const bool updates_excess = resource == Resource::unsent_bytes && node->parent_;
    if (updates_excess) node->parent_->child_excess_bytes_ -= node->get_excess_bytes();
    node->usage_[index] += static_cast<std::size_t>(amount);
    if (updates_excess) node->parent_->child_excess_bytes_ += node->get_excess_bytes();
    if (resource == Resource::connections && node->parent_) node->update_rank();
  }
  if (Metric* const gauge = root_->gauges_[index]) gauge->set(static_cast<std::int64_t>(root_->usage_[index]));
}

std::size_t Share::get_excess_bytes() const {
  const std::size_t unsent_bytes = get_usage(Resource::unsent_bytes);
  return unsent_bytes - std::min(unsent_bytes, root_->max_competing_bytes_);
}

std::size_t Share::get_free_unsent_bytes(std::size_t total_bytes) const {
  const auto whole_weight = static_cast<double>(root_->max_competing_bytes_);
  for (const Share* node : {&get_peer_node(), parent_->parent_.get(), parent_.get()}) {
    const std::size_t unsent_bytes = node->get_usage(Resource::unsent_bytes);
    const std::size_t sibling_weight = node->parent_->get_usage(Resource::unsent_bytes) -
                                       node->parent_->child_excess_bytes_ - (unsent_bytes - node->get_excess_bytes());
    total_bytes = static_cast<std::size_t>(static_cast<double>(total_bytes) /
                                           (1 + static_cast<double>(sibling_weight) / whole_weight));
  }
  return total_bytes - std::min(total_bytes, parent_->get_usage(Resource::unsent_bytes));
}

bool Share::can_acquire(Resource resource, std::size_t amount, std::size_t limit) const {
  const std::size_t total = root_->get_usage(resource);
  if (total + amount > limit) return false;
  // The rule applies to the last unit of `amount`.
  const std::size_t earlier_amount = std::max<std::size_t>(amount, 1) - 1;
  const std::size_t free_amount = limit - total - earlier_amount;
  const bool is_small = get_usage(resource) + earlier_amount <= limit / kSmallUsageDivisor;
  const Share* node = this;
  for (const std::size_t multiple : is_small ? kSmallUserFreeMultiples : kFreeMultiples) {
    if (node->get_usage(resource) + earlier_amount > multiple * free_amount) return false;
    node = node->parent_.get();
  }
  return true;
}

Share& Share::find_largest_user(Resource resource) {
  FURROW_ASSERT(get_usage(resource) > 0, "no connection uses resource {}", static_cast<int>(resource));
  Share* node = this;
  while (!node->connected_children_.empty()) {
    const auto get_priority = [&](const Rank& rank) {
      const Share& child = *std::get<Share*>(rank);
      return std::pair{child.get_usage(resource), ~child.activity_sequence_};
    };
    const std::set<Rank>& ranks = node->connected_children_;
    if (resource != Resource::connections) {
      node = std::get<Share*>(std::ranges::max(ranks, {}, get_priority));
    } else if (const auto [count, sequence, child] = *ranks.begin(); sequence == child->activity_sequence_) {
      node = child;
    } else {
      child->update_rank();
    }
  }
  return *node;
}

bool Share::should_evict_for(const Share& new_connection) const {
  const Share* own_branch = parent_.get();
  const Share* other_branch = new_connection.parent_.get();
  if (own_branch->get_usage(Resource::connections) > 1) return true;
  while (own_branch->parent_ != other_branch->parent_) {
    own_branch = own_branch->parent_.get();
    other_branch = other_branch->parent_.get();
  }
  return own_branch->get_usage(Resource::connections) > other_branch->get_usage(Resource::connections) + 1;
}

bool Share::close_connection() {
  if (!close_) return false;
  std::exchange(close_, nullptr)();
  return true;
}

void Share::set_waiting(QueueId queue, bool is_waiting) {
  for (Share* node = this; node != root_; node = node->parent_.get()) {
    Schedule& schedule = node->get_schedule(queue);
    Schedule& parent_schedule = node->parent_->get_schedule(queue);
    if (schedule.position.has_value() == is_waiting) return;
    if (is_waiting) {
      schedule.service = std::max(schedule.service, parent_schedule.virtual_time);
      schedule.position = parent_schedule.waiting_children.emplace(schedule.service, node);
    } else if (schedule.position && schedule.waiting_children.empty()) {
      parent_schedule.waiting_children.erase(*schedule.position);
      schedule.position.reset();
    }
  }
}

Share& Share::select_waiting_connection(QueueId queue) {
  Share* node = this;
  while (!node->get_schedule(queue).waiting_children.empty()) {
    Schedule& schedule = node->get_schedule(queue);
    std::tie(schedule.virtual_time, node) = *schedule.waiting_children.begin();
  }
  FURROW_ASSERT(node != this, "no connection waits in queue {}", static_cast<int>(queue));
  return *node;
}

void Share::charge_service(QueueId queue, std::uint64_t cost) {
  for (Share* node = this; node != root_; node = node->parent_.get()) {
    Schedule& schedule = node->get_schedule(queue);
    Schedule& parent_schedule = node->parent_->get_schedule(queue);
    schedule.service = std::max(schedule.service, parent_schedule.virtual_time);
    // Service that delays no sibling does not accumulate.
    if (parent_schedule.waiting_children.empty()) parent_schedule.virtual_time = schedule.service;
    schedule.service += cost;
    if (!schedule.position) continue;
    auto entry = parent_schedule.waiting_children.extract(*schedule.position);
    entry.key() = schedule.service;
    schedule.position = parent_schedule.waiting_children.insert(std::move(entry));
  }
}

void Share::charge_invalid_input(std::size_t size_bytes, MonotonicTime now) {
  size_bytes = std::max(size_bytes, kMinInvalidInputBytes);
  TokenBucket& peer_limit = get_peer_node().peer_invalid_bytes_;
  peer_limit.charge_tokens(size_bytes, now);
  peer_limit.limit_debt(kMaxReadPause, now);
  connection_invalid_bytes_.charge_tokens(size_bytes, now);
  connection_invalid_bytes_.limit_debt(std::max(peer_limit.get_ready_time(), now) - now, now);
}

}  // namespace furrow::gateway
