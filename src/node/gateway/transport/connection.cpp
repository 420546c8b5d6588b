#include "gateway/transport/connection.h"

#include "common/clock.h"

namespace furrow::gateway {

IpAddress get_peer_address(const Socket& socket) {
  boost::system::error_code ignored;
  const boost::asio::ip::address address = socket.remote_endpoint(ignored).address();
  return (address.is_v4() ? make_address_v6(boost::asio::ip::v4_mapped, address.to_v4()) : address.to_v6()).to_bytes();
}

Connection::Connection(std::shared_ptr<ServerState> server, SharePointer share)
    : server_{std::move(server)}, share_{std::move(share)} {
  share_->set_close_function([this] {
    server_->dropped_connection_count.add();
    close_socket();
  });
}

void Connection::release_resources() {
  if (is_released_) return;
  is_released_ = true;
  share_->set_close_function(nullptr);
  for (Reservation* reservation : {&connection_count_, &input_bytes_, &output_bytes_, &unsent_bytes_}) {
    reservation->set_amount(0);
  }
  output_.clear_messages();
  pause_timer_.reset();
}

void Connection::set_input_bytes(std::size_t size_bytes) {
  if (is_released_) return;
  input_bytes_.set_amount(size_bytes);
  enforce_limit(Resource::input_bytes, server_->options.max_total_input_bytes, Resource::input_bytes);
}

void Connection::set_output_bytes(std::size_t rendered_bytes) {
  if (is_released_) return output_.clear_messages();
  output_bytes_.set_amount(rendered_bytes + output_.get_overhead_bytes());
  unsent_bytes_.set_amount(rendered_bytes + output_.get_counted_bytes());
  enforce_limit(Resource::output_bytes, server_->options.max_total_output_bytes, Resource::unsent_bytes);
}

void Connection::enforce_limit(Resource resource, std::size_t limit, Resource ranked_resource) {
  share_->record_activity();
  Share& total = *server_->share;
  while (total.get_usage(resource) > limit && total.get_usage(ranked_resource) > 0) {
    if (!total.find_largest_user(ranked_resource).close_connection()) return;
  }
}

void Connection::resume_reading(std::function<void()> read) {
  if (is_released_ || share_->get_resume_time() <= read_monotonic_time()) return read();
  server_->read_pause_count.add();
  pause_timer_.emplace(server_->scheduler.get_context(), share_->get_resume_time())
      .async_wait([read = std::move(read)](boost::system::error_code) { read(); });
}

}  // namespace furrow::gateway
