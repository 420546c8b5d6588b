#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "client/endpoint.h"

namespace furrow::client {

// Calls ask(endpoint, stop_token) on a thread for each of the first `initial_count` endpoints, and passes each result
// to consume(endpoint, result) on this thread. Ends when that returns true, or when all endpoints have answered.
// The number of asked endpoints doubles whenever they have all answered, and after each kHedgeDelay.
template <typename Ask, typename Consume>
void race_endpoints(std::span<const Endpoint> endpoints, std::size_t initial_count, const Ask& ask,
                    const Consume& consume) {
  constexpr std::chrono::milliseconds kHedgeDelay{500};
  std::mutex mutex;
  std::condition_variable result_signal;
  std::deque<std::pair<const Endpoint*, std::invoke_result_t<Ask, Endpoint, std::stop_token>>> results;
  std::stop_source stop_source;
  std::vector<std::jthread> threads;
  std::chrono::steady_clock::time_point hedge_time;
  for (std::size_t consumed_count = 0; consumed_count < endpoints.size();) {
    if (consumed_count == threads.size() || std::chrono::steady_clock::now() >= hedge_time) {
      const std::size_t asked_count = std::min(std::max(initial_count, 2 * threads.size()), endpoints.size());
      while (threads.size() < asked_count) {
        threads.emplace_back([&, endpoint = &endpoints[threads.size()]] {
          auto result = ask(*endpoint, stop_source.get_token());
          const std::scoped_lock lock{mutex};
          results.emplace_back(endpoint, std::move(result));
          result_signal.notify_one();
        });
      }
      hedge_time = std::chrono::steady_clock::now() + kHedgeDelay;
    }
    std::unique_lock lock{mutex};
    if (!result_signal.wait_until(lock, hedge_time, [&] { return !results.empty(); })) continue;
    auto [endpoint, result] = std::move(results.front());
    results.pop_front();
    lock.unlock();
    ++consumed_count;
    if (consume(*endpoint, std::move(result))) break;
  }
  stop_source.request_stop();
}

}  // namespace furrow::client
