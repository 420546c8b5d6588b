#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

// Tells clients apart by their IP addresses, also behind reverse proxies.
namespace furrow::gateway {

// An IPv6 address. An IPv4 address has its IPv4-mapped form.
using IpAddress = std::array<std::uint8_t, 16>;

class AddressRange {
 public:
  // Accepts an IP address, or a network such as "10.0.0.0/8".
  [[nodiscard]] static std::optional<AddressRange> parse_text(std::string_view text);

  [[nodiscard]] bool contains(const IpAddress& address) const;
  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_;
  IpAddress network_{};
  std::size_t prefix_bit_count_ = 0;
};

// The key under which clients at `address` have one share. An IPv6 host can use a whole /64 network.
[[nodiscard]] std::string get_address_key(const IpAddress& address);

// Returns the client for which `peer` forwards, given the entries of X-Forwarded-For. Each proxy appends the address of
// its own peer, so that is the last entry that is not a trusted proxy. Returns nothing unless `peer` is one.
[[nodiscard]] std::optional<IpAddress> find_forwarded_address(const IpAddress& peer, std::string_view entries,
                                                              std::span<const AddressRange> trusted_proxies);

// Accepts "address", "IPv4 address:port", "[IPv6 address]" and "[IPv6 address]:port".
[[nodiscard]] std::optional<IpAddress> parse_forwarded_entry(std::string_view entry);

}  // namespace furrow::gateway
