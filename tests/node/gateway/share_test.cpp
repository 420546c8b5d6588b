#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/asio/post.hpp>
#include <thread>

#include "gateway/transport/io_scheduler.h"
#include "gateway/transport/output_queue.h"

namespace furrow::gateway {
namespace {

using namespace std::chrono_literals;

class ShareTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimit = 9'000;

  // Returns how much the connection got.
  std::size_t acquire_all(const SharePointer& share) {
    Reservation& reservation = reservations.emplace_back(share, Resource::subscriptions);
    while (share->can_acquire(Resource::subscriptions, 1, kLimit)) reservation.set_amount(reservation.get_amount() + 1);
    return reservation.get_amount();
  }

  SharePointer open_connection(const std::string& address) {
    SharePointer share = root->add_connection(address);
    reservations.emplace_back(share, Resource::connections, 1);
    return share;
  }

  // Serves items, whose value is their cost, and queues each again. Returns the fraction of the cost that `share` got.
  double measure_service(const SharePointer& share) {
    double own_cost = 0;
    double total_cost = 0;
    for (int index = 0; index < 20'000; ++index) {
      const auto [served, cost] = queue.pop_item();
      queue.charge_cost(*served, cost);
      queue.push_item(served, cost);
      total_cost += cost;
      if (served == share) own_cost += cost;
    }
    return own_cost / total_cost;
  }

  SharePointer root = std::make_shared<Share>();
  std::list<Reservation> reservations;
  FairQueue<unsigned> queue{root, QueueId::queries};
};

TEST_F(ShareTest, LeavesCapacityForOthersHoweverAnAddressDividesItself) {
  EXPECT_NEAR(acquire_all(root->add_connection("greedy")), 2.0 / 3 * kLimit, 2);
  for (std::uint64_t index = 0; index < 2'000; ++index) {
    const SharePointer share = root->add_connection("greedy");
    share->set_forwarded_address(std::to_string(index % 100));
    share->set_account(index);
    acquire_all(share);
  }
  EXPECT_NEAR(acquire_all(root->add_connection("other")), 2.0 / 3 * 0.05 * kLimit, 2);
  reservations.clear();
  EXPECT_EQ(root->get_usage(Resource::subscriptions), 0);
}

TEST_F(ShareTest, LeavesCapacityForClientsOfTheSameProxy) {
  for (int index = 0; index < 20; ++index) acquire_all(root->add_connection("proxy"));
  EXPECT_GT(acquire_all(root->add_connection("proxy")), 0);
  const SharePointer trader = root->add_connection("proxy");
  trader->set_account(1);
  EXPECT_GT(acquire_all(trader), kLimit / 30);
}

TEST_F(ShareTest, LeavesCapacityWhenOneForwardedAddressOpensManyConnections) {
  const auto open_forwarded = [&](const std::string& address) {
    SharePointer share = root->add_connection("proxy");
    share->set_forwarded_address(address);
    return share;
  };
  for (int index = 0; index < 2'000; ++index) acquire_all(open_forwarded("greedy"));
  EXPECT_GT(acquire_all(open_forwarded("other")), kLimit / 50);
}

TEST_F(ShareTest, GivesEqualTimeWhateverTheItemCostAndConnectionCount) {
  for (int index = 0; index < 100; ++index) queue.push_item(root->add_connection("greedy"), 50);
  const SharePointer other = root->add_connection("other");
  queue.push_item(other, 1);
  EXPECT_NEAR(measure_service(other), 0.5, 0.01);
}

TEST_F(ShareTest, GivesAnAccountAsMuchTimeAsAllConnectionsWithoutOne) {
  for (int index = 0; index < 99; ++index) queue.push_item(root->add_connection("proxy"), 1);
  const SharePointer trader = root->add_connection("proxy");
  queue.push_item(trader, 1);
  EXPECT_NEAR(measure_service(trader), 0.01, 0.001);
  trader->set_account(1);
  EXPECT_NEAR(measure_service(trader), 0.5, 0.01);
}

TEST_F(ShareTest, CountsNeitherUncontendedServiceNorIdleTime) {
  const SharePointer busy = root->add_connection("busy");
  const SharePointer idle = root->add_connection("idle");
  for (int index = 0; index < 100'000; ++index) queue.charge_cost(*busy, 1);
  queue.push_item(busy, 1);
  queue.push_item(idle, 1);
  EXPECT_NEAR(measure_service(busy), 0.5, 0.01);
}

TEST_F(ShareTest, MakesOutputScarceOnlyForStalledReaders) {
  constexpr std::size_t kMaxOutputBytes = 256 * kMebibyte;
  root->set_max_competing_bytes(get_max_competing_bytes(kMaxOutputBytes));
  const SharePointer reader = open_connection("reader");
  const auto add_stalled_reader = [&](std::size_t size_bytes) {
    SharePointer share = open_connection(std::to_string(reservations.size()));
    for (const Resource resource : {Resource::output_bytes, Resource::unsent_bytes})
      reservations.emplace_back(share, resource, size_bytes);
    return share;
  };
  EXPECT_TRUE(is_output_scarce(*root, *add_stalled_reader(70 * kMebibyte), kMaxOutputBytes));
  for (int index = 1; index < 40; ++index) {
    add_stalled_reader(4 * kMebibyte);
    EXPECT_FALSE(is_output_scarce(*root, *reader, kMaxOutputBytes)) << index;
  }
  EXPECT_TRUE(is_output_scarce(*root, *add_stalled_reader(kMebibyte), kMaxOutputBytes));
}

TEST_F(ShareTest, CountsAllOfAMessageThatFitsTheOutputLimit) {
  MessageMemory memory{root, kMebibyte};
  const Message message{std::string(800 * kKibibyte, 'x')};
  memory.update_references(message, 1);
  EXPECT_GE(root->get_usage(Resource::output_bytes), message.get_size());
}

// An expected failure: a message of the limit's size counts for half of it, or it could never be sent.
TEST_F(ShareTest, CountsAllOfAMessageTowardsTheOutputLimit) {
  MessageMemory memory{root, kMebibyte};
  const Message message{std::string(kMebibyte, 'x')};
  memory.update_references(message, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(root->get_usage(Resource::output_bytes), message.get_size()), "get_usage");
}

TEST_F(ShareTest, SearchesNoClosedConnectionForAnEviction) {
  const SharePointer open = open_connection("a");
  const Reservation open_input{open, Resource::input_bytes, 1};
  // A search that visits this node selects it.
  const SharePointer closed = root->add_connection("a");
  const Reservation closed_input{closed, Resource::input_bytes, 2};
  Reservation connection{closed, Resource::connections, 1};
  EXPECT_EQ(&root->find_largest_user(Resource::input_bytes), closed.get());
  connection.set_amount(0);
  EXPECT_EQ(&root->find_largest_user(Resource::input_bytes), open.get());
}

TEST_F(ShareTest, EvictsTheLeastRecentlyUsedConnectionOfTheLargestClient) {
  const SharePointer single = open_connection("single");
  const SharePointer new_connection = root->add_connection("new");
  EXPECT_FALSE(single->should_evict_for(*new_connection));
  const SharePointer trader = open_connection("proxy");
  trader->set_account(1);
  const SharePointer active = open_connection("proxy");
  const SharePointer idle = open_connection("proxy");
  active->record_activity();
  EXPECT_EQ(&root->find_largest_user(Resource::connections), idle.get());
  EXPECT_TRUE(idle->should_evict_for(*new_connection));
}

TEST_F(ShareTest, PausesOnlyTheSendersOfInvalidInputInBulk) {
  const MonotonicTime now{100s};
  const SharePointer flooder = root->add_connection("proxy");
  const SharePointer neighbor = root->add_connection("proxy");
  const SharePointer other = root->add_connection("other");
  flooder->charge_invalid_input(kMebibyte, now);
  EXPECT_LE(flooder->get_resume_time(), now);
  flooder->charge_invalid_input(100 * kMebibyte, now);
  EXPECT_EQ(flooder->get_resume_time(), now + 10s);
  EXPECT_LE(neighbor->get_resume_time(), now);
  for (const SharePointer& share : {neighbor, other}) share->charge_invalid_input(130, now);
  EXPECT_LE(neighbor->get_resume_time(), now + 50ms);
  EXPECT_LE(other->get_resume_time(), now);
}

TEST_F(ShareTest, ServesOtherWorkBetweenTheStepsOfALongTask) {
  boost::asio::io_context context;
  IoScheduler scheduler{context, root};
  int step_count = 0;
  std::vector<int> observed_counts;
  scheduler.run_steps(root->add_connection("greedy"), [&] {
    std::this_thread::sleep_for(1ms);
    return ++step_count == 200;
  });
  scheduler.run_function(root->add_connection("other"), [&] { observed_counts.push_back(step_count); });
  boost::asio::post(context, [&] { observed_counts.push_back(step_count); });
  while (observed_counts.size() < 2) context.run_one();
  EXPECT_THAT(observed_counts, testing::Each(testing::Le(2)));
}

}  // namespace
}  // namespace furrow::gateway
