#pragma once

#include <optional>

#include "gateway/transport/worker_pool.h"

namespace furrow::gateway {

// Makes the send() calls of an io_context's sockets on other threads, in batches. The threads start with the first
// batch. Obtain it with boost::asio::use_service(), on the context's only thread.
class ParallelWriter final : public boost::asio::io_context::service {
 public:
  class Source {
   public:
    virtual ~Source() = default;
    // Returns a socket descriptor and bytes, which stay valid until finish_write(). With no bytes, nothing is sent.
    [[nodiscard]] virtual std::pair<int, std::string_view> start_write() = 0;
    // `sent_bytes` is 0 if the socket is full or has failed.
    virtual void finish_write(std::size_t sent_bytes) = 0;
  };

  static inline boost::asio::io_context::id id;  // Asio requires this name.

  explicit ParallelWriter(boost::asio::io_context& context) : service{context} {}

  // start_write() is called after the current handler, so that one write has all the output of that handler.
  void queue_write(std::shared_ptr<Source> source);

 private:
  using Sources = std::vector<std::shared_ptr<Source>>;

  void shutdown() override;
  void submit_batch();

  Sources sources_;  // Each socket has at most one write here or with the threads.
  std::optional<WorkerPool> threads_;
};

}  // namespace furrow::gateway
