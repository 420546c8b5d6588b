#pragma once

#include <condition_variable>
#include <mutex>

#include "network/event_loop.h"
#include "network/network.h"

namespace furrow::network {

// Chooses the IP address for each attempt to dial one peer. A name is resolved on a thread of its own, so no attempt
// waits for a name server. Only the connector's thread uses it.
class PeerLocator {
 public:
  PeerLocator(Address address, const NameResolver& resolver);

  // Returns nothing until a lookup has succeeded, and from then on one of the last answer's addresses. Starts another
  // lookup unless one is running.
  [[nodiscard]] std::optional<asio::ip::tcp::endpoint> select_endpoint();
  // Every second attempt then uses `endpoint`, and the others use each address in turn.
  void record_success(const asio::ip::tcp::endpoint& endpoint);

  [[nodiscard]] const Address& get_address() const { return lookup_->address; }

 private:
  // Shared with the lookup's thread, which cannot be cancelled and may therefore outlive the locator.
  struct Lookup {
    Address address;
    NameResolver resolver;
    std::mutex mutex;
    std::vector<asio::ip::tcp::endpoint> endpoints;
    std::condition_variable requested;
    bool is_requested = false;  // Until the lookup has finished.
    bool has_thread = false;

    void run_lookups();
    [[nodiscard]] std::vector<asio::ip::tcp::endpoint> resolve_endpoints() const;
  };

  std::shared_ptr<Lookup> lookup_;
  std::optional<asio::ip::tcp::endpoint> working_endpoint_;
  std::size_t attempt_count_ = 0;
  std::size_t next_index_ = 0;
};

}  // namespace furrow::network
