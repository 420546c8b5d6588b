#pragma once

#include <thread>

#include "client/connection.h"
#include "load/lane.h"

namespace furrow::load {

// The validators' other clients: connections that each follow one account's stream, spread over the endpoints. They
// run on a thread of their own and discard what they receive.
class StreamReaders {
 public:
  explicit StreamReaders(const LoadContext& context) : context_{context} {}
  ~StreamReaders() { io_context_.stop(); }

  // Opens LoadOptions::stream_connection_count connections, and fails if one does not open.
  [[nodiscard]] Result<void> open_connections();
  void add_counters(Measurement& measurement) const;

 private:
  void open_connection();

  const LoadContext& context_;
  boost::asio::io_context io_context_{1};
  std::vector<std::shared_ptr<client::Connection>> connections_;
  std::size_t open_count_ = 0;
  std::optional<Error> first_error_;
  std::atomic<std::uint64_t> frame_count_ = 0;
  std::atomic<std::uint64_t> disconnect_count_ = 0;
  std::jthread thread_;
};

}  // namespace furrow::load
