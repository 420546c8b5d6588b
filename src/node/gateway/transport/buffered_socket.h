#pragma once

#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/role.hpp>
#include <list>

#include "gateway/transport/connection.h"

namespace furrow::gateway {

// A stream layer whose writes only append to a queue, so that they never block or stop halfway, and one system call can
// send many WebSocket messages. The owner moves the queue to the socket. The member names are those that Asio requires.
class BufferedSocket {
 public:
  using executor_type = Socket::executor_type;  // NOLINT(readability-identifier-naming)

  // `handle_input` is called with the size of each read, and `handle_output` after each write.
  BufferedSocket(Socket socket, std::function<void(std::size_t)> handle_input, std::function<void()> handle_output)
      : socket_{std::move(socket)}, handle_input_{std::move(handle_input)}, handle_output_{std::move(handle_output)} {}

  [[nodiscard]] executor_type get_executor() { return socket_.get_executor(); }
  [[nodiscard]] Socket& get_socket() { return socket_; }
  [[nodiscard]] bool is_open() const { return !is_closed_; }

  // Ends the pending operations. A descriptor that another thread may still use stays allocated, so that the kernel
  // cannot assign it to another file.
  void close_socket() {
    is_closed_ = true;
    boost::system::error_code ignored;
    std::ignore = is_descriptor_shared_ ? socket_.shutdown(Socket::shutdown_both, ignored) : socket_.close(ignored);
    std::ignore = socket_.cancel(ignored);
  }
  friend void beast_close_socket(BufferedSocket& socket) { socket.close_socket(); }

  // The descriptor is valid until unshare_descriptor().
  [[nodiscard]] int share_descriptor() {
    is_descriptor_shared_ = true;
    return socket_.native_handle();
  }
  void unshare_descriptor() {
    is_descriptor_shared_ = false;
    if (is_closed_) close_socket();
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    socket_.async_read_some(buffers, [this, handler = std::forward<Handler>(handler)](boost::system::error_code error,
                                                                                      std::size_t size_bytes) mutable {
      if (!error) handle_input_(size_bytes);
      std::move(handler)(error, size_bytes);
    });
  }

  // Beast requires these declarations of a stream that is written synchronously, and never calls them.
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers, boost::system::error_code& error);

  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers) {
    const std::size_t size_bytes = boost::asio::buffer_size(buffers);
    if (is_output_ended_) return size_bytes;
    if (chunks_.empty() || chunks_.back().size() + size_bytes > kChunkBytes) chunks_.emplace_back().reserve(size_bytes);
    for (const boost::asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      chunks_.back().append(static_cast<const char*>(buffer.data()), buffer.size());
    }
    queued_bytes_ += size_bytes;
    handle_output_();
    return size_bytes;
  }

  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers, boost::system::error_code& error) {
    error = {};
    return write_some(buffers);
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    const std::size_t size_bytes = write_some(buffers);
    post_completion(std::forward<Handler>(handler), size_bytes);
  }

  // The owner closes the socket, once it has sent the queued close frame.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type /*role*/, BufferedSocket& socket, Handler&& handler) {
    socket.post_completion(std::forward<Handler>(handler));
  }

  // Later writes are discarded.
  void end_output() { is_output_ended_ = true; }

  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

  // Requires queued bytes.
  [[nodiscard]] std::string take_chunk() {
    std::string chunk = std::move(chunks_.front());
    chunks_.pop_front();
    queued_bytes_ -= chunk.size();
    return chunk;
  }

 private:
  static constexpr std::size_t kChunkBytes = 64 * kKibibyte;

  template <typename Handler, typename... Results>
  void post_completion(Handler&& handler, Results... results) {
    boost::asio::post(get_executor(), boost::beast::bind_front_handler(std::forward<Handler>(handler),
                                                                       boost::system::error_code{}, results...));
  }

  Socket socket_;
  std::function<void(std::size_t)> handle_input_;
  std::function<void()> handle_output_;
  std::list<std::string> chunks_;
  std::size_t queued_bytes_ = 0;
  bool is_output_ended_ = false;
  bool is_descriptor_shared_ = false;
  bool is_closed_ = false;
};

}  // namespace furrow::gateway
