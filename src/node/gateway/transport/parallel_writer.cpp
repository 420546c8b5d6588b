#include "gateway/transport/parallel_writer.h"

#include <sys/socket.h>

#include <algorithm>

namespace furrow::gateway {
namespace {

// One I/O thread cannot produce the output for more.
constexpr std::size_t kThreadCount = 4;

std::size_t send_bytes(int descriptor, std::string_view bytes) {
  if (bytes.empty()) return 0;
  return std::max<ssize_t>(0, send(descriptor, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
}

}  // namespace

void ParallelWriter::queue_write(std::shared_ptr<Source> source) {
  if (sources_.empty()) boost::asio::post(get_io_context(), [this] { submit_batch(); });
  sources_.push_back(std::move(source));
}

void ParallelWriter::shutdown() {
  threads_.reset();
  sources_.clear();
}

void ParallelWriter::submit_batch() {
  if (!threads_) threads_.emplace("gateway-write", kThreadCount, ThreadPriority::throughput).start_threads();
  std::vector<std::pair<int, std::string_view>> writes;
  writes.reserve(sources_.size());
  for (const auto& source : sources_) writes.push_back(source->start_write());
  threads_->post_function(
      [&context = get_io_context(), writes = std::move(writes), sources = std::exchange(sources_, {})]() mutable {
        std::vector<std::size_t> sent_sizes;
        sent_sizes.reserve(writes.size());
        for (const auto& [descriptor, bytes] : writes) sent_sizes.push_back(send_bytes(descriptor, bytes));
        // Only the context's thread may destroy a source.
        boost::asio::post(context, [sent_sizes = std::move(sent_sizes), sources = std::move(sources)] {
          for (std::size_t index = 0; index < sources.size(); ++index) sources[index]->finish_write(sent_sizes[index]);
        });
      });
}

}  // namespace furrow::gateway
