#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "common/bytes.h"
#include "common/metrics.h"
#include "common/token_bucket.h"

// Divides the gateway's memory and time among clients. Everything here is for the I/O thread only.
namespace furrow::gateway {

enum class Resource : std::uint8_t {
  connections,
  input_bytes,
  unparsed_bytes,
  output_bytes,  // Memory. What connections can share counts towards the listener alone.
  unsent_bytes,  // The output of each connection, whether it is shared or not.
  unverified_bytes,
  optimistic_bytes,
  tracked_requests,
  fetched_watches,
  status_queries,
  lookup_requests,
  queued_jobs,
  queued_scans,
  queued_proofs,
  provers,
  subscriptions,
};
inline constexpr std::size_t kResourceCount = static_cast<std::size_t>(Resource::subscriptions) + 1;

enum class QueueId : std::uint8_t { io_thread, parser, verifier, queries, scans };
inline constexpr std::size_t kQueueCount = static_cast<std::size_t>(QueueId::scans) + 1;

class Share;
using SharePointer = std::shared_ptr<Share>;

// A node of the tree in which siblings are treated equally. Its levels are the listener, the peer's address, the
// address that the peer forwards for, the account that the connection trades for (or none), and the connection. A
// client that opens many connections therefore only subdivides its own share.
//
// A node keeps its parent alive, and counts the usage of its descendants.
class Share : public std::enable_shared_from_this<Share> {
 public:
  explicit Share(SharePointer parent = nullptr, std::string key = {});
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;
  ~Share();

  [[nodiscard]] std::size_t get_usage(Resource resource) const { return usage_[static_cast<std::size_t>(resource)]; }

  // Operations on a listener's node.

  [[nodiscard]] SharePointer add_connection(const std::string& peer_address);
  void publish_usage(Resource resource, Metric& gauge) { gauges_[static_cast<std::size_t>(resource)] = &gauge; }
  // See get_free_unsent_bytes(). No output may be unsent yet.
  void set_max_competing_bytes(std::size_t size_bytes) { max_competing_bytes_ = size_bytes; }
  // Descends to the child that uses the most of `resource` and, among equal ones, has been inactive for the longest.
  // Some connection must use `resource`.
  [[nodiscard]] Share& find_largest_user(Resource resource);
  // Returns the waiting connection that has received the least service (start-time fair queueing at each level).
  [[nodiscard]] Share& select_waiting_connection(QueueId queue);

  // Operations on a connection's node.

  // A change of `address` forgets the account, because a proxy reuses a connection for different clients.
  void set_forwarded_address(const std::string& address);
  // Of the peer's address together with the forwarded one.
  [[nodiscard]] std::size_t get_address_hash() const { return parent_->parent_->path_hash_; }
  // Unlike the node's memory address, no later connection has it. It changes with the forwarded address.
  [[nodiscard]] std::size_t get_connection_hash() const { return path_hash_ ^ get_address_hash(); }
  // Only the first account counts, unless that is `replaced_account`.
  void set_account(std::uint64_t account, std::optional<std::uint64_t> replaced_account = std::nullopt);

  void add_usage(Resource resource, std::int64_t amount);
  // Whether the connection may take `amount` of a resource of which all together may use `limit`. Each node may use a
  // multiple of what is still free, so that one client alone gets most of `limit` and never all of it.
  [[nodiscard]] bool can_acquire(Resource resource, std::size_t amount, std::size_t limit) const;
  // What the connection's account has left if each level of the tree equally divides `total_bytes` of
  // Resource::unsent_bytes. A sibling with less than the listener's max_competing_bytes counts proportionally.
  [[nodiscard]] std::size_t get_free_unsent_bytes(std::size_t total_bytes) const;
  // Whether closing this connection in favor of `new_connection`, which is not counted yet, is at least as fair as not
  // to.
  [[nodiscard]] bool should_evict_for(const Share& new_connection) const;

  void set_waiting(QueueId queue, bool is_waiting);
  void charge_service(QueueId queue, std::uint64_t cost);

  // Records input that no honest client sends in bulk. Once the peer's address has exceeded its rate of such input, the
  // connection is not read before get_resume_time().
  void charge_invalid_input(std::size_t size_bytes, MonotonicTime now);
  [[nodiscard]] MonotonicTime get_resume_time() const { return connection_invalid_bytes_.get_ready_time(); }

  void record_activity() { activity_sequence_ = ++root_->activity_sequence_; }
  // `close` must release the connection's `connections`, `input_bytes` and output, and call no handler.
  void set_close_function(std::function<void()> close) { close_ = std::move(close); }
  // Returns false if the connection is already closed.
  bool close_connection();

 private:
  using WaitingChildren = std::multimap<std::uint64_t, Share*>;
  // The complement of the connection count, and the activity sequence: the first node is evicted first.
  using Rank = std::tuple<std::size_t, std::uint64_t, Share*>;

  struct Schedule {
    std::uint64_t service = 0;       // In the virtual time of the parent.
    std::uint64_t virtual_time = 0;  // The service of the child that was selected last.
    WaitingChildren waiting_children;
    std::optional<WaitingChildren::iterator> position;  // In the parent's waiting_children.
  };

  [[nodiscard]] Schedule& get_schedule(QueueId queue) { return schedules_[static_cast<std::size_t>(queue)]; }
  [[nodiscard]] SharePointer get_child(const std::string& key);
  [[nodiscard]] Share& get_peer_node() const { return *parent_->parent_->parent_; }
  // The unsent bytes above max_competing_bytes.
  [[nodiscard]] std::size_t get_excess_bytes() const;
  // Updates this node's entry in its parent's connected_children_.
  void update_rank();
  void move_to(SharePointer parent);

  SharePointer parent_;
  Share* root_;
  std::string key_;
  // Of the keys from the root to this node, when it was created.
  std::size_t path_hash_ = std::hash<std::string>{}(std::to_string(parent_ ? parent_->path_hash_ : 0) + '/' + key_);
  std::map<std::string, Share*> children_;
  // The children that have connections. An entry's activity sequence can be out of date.
  std::set<Rank> connected_children_;
  Rank rank_;
  std::array<std::size_t, kResourceCount> usage_{};
  std::size_t max_competing_bytes_ = SIZE_MAX;
  std::size_t child_excess_bytes_ = 0;  // The sum of the children's get_excess_bytes(). Unused on an account's node.
  std::array<Metric*, kResourceCount> gauges_{};
  std::array<Schedule, kQueueCount> schedules_;
  std::uint64_t activity_sequence_ = 0;
  // A peer's invalid input is free of charge within the first limit. Beyond it, each offending connection is slowed at
  // most to the second, so that one mistake of an honest client behind the same proxy costs it little.
  TokenBucket peer_invalid_bytes_{kMebibyte, 4 * kMebibyte};
  TokenBucket connection_invalid_bytes_{4 * kKibibyte, 0};
  std::function<void()> close_;
};

// An amount of a resource that counts towards a connection's share until the reservation is destroyed.
class Reservation {
 public:
  Reservation(SharePointer share, Resource resource, std::size_t amount = 0)
      : share_{std::move(share)}, resource_{resource} {
    set_amount(amount);
  }
  Reservation(Reservation&& other) noexcept
      : share_{std::move(other.share_)}, resource_{other.resource_}, amount_{std::exchange(other.amount_, 0)} {}
  Reservation& operator=(Reservation&& other) noexcept {
    std::swap(share_, other.share_);
    std::swap(resource_, other.resource_);
    std::swap(amount_, other.amount_);
    return *this;
  }
  ~Reservation() { set_amount(0); }

  void set_amount(std::size_t amount) {
    if (amount != amount_) share_->add_usage(resource_, static_cast<std::int64_t>(amount - amount_));
    amount_ = amount;
  }
  [[nodiscard]] const Share& get_share() const { return *share_; }
  [[nodiscard]] std::size_t get_amount() const { return amount_; }

 private:
  SharePointer share_;
  Resource resource_;
  std::size_t amount_ = 0;
};

}  // namespace furrow::gateway
