#include "gateway/transport/client_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <climits>

#include "common/bytes.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kAddressBitCount = 128;
constexpr std::size_t kMappedPrefixBitCount = 96;
constexpr std::size_t kHostNetworkBitCount = 64;
constexpr IpAddress kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

bool is_ipv6_text(std::string_view text) { return text.find(':') != std::string_view::npos; }

std::optional<IpAddress> parse_address(std::string_view text) {
  const std::string ipv6_text = std::string{is_ipv6_text(text) ? "" : "::ffff:"}.append(text);
  IpAddress address{};
  return inet_pton(AF_INET6, ipv6_text.c_str(), address.data()) == 1 ? std::optional{address} : std::nullopt;
}

IpAddress mask_address(IpAddress address, std::size_t prefix_bit_count) {
  for (std::uint8_t& byte : address) {
    const std::size_t kept_bit_count = std::min<std::size_t>(prefix_bit_count, CHAR_BIT);
    byte &= 0xff00U >> kept_bit_count;
    prefix_bit_count -= kept_bit_count;
  }
  return address;
}

}  // namespace

std::optional<AddressRange> AddressRange::parse_text(std::string_view text) {
  const std::string_view address_text = text.substr(0, text.find('/'));
  const std::optional<IpAddress> address = parse_address(address_text);
  if (!address) return std::nullopt;
  AddressRange range;
  range.prefix_bit_count_ = kAddressBitCount;
  if (address_text != text) {
    std::uint8_t bit_count = 0;
    const auto [end, error] = std::from_chars(address_text.end() + 1, text.end(), bit_count);
    range.prefix_bit_count_ = bit_count + (is_ipv6_text(address_text) ? 0 : kMappedPrefixBitCount);
    if (error != std::errc{} || end != text.end() || range.prefix_bit_count_ > kAddressBitCount) return std::nullopt;
  }
  range.text_ = text;
  range.network_ = mask_address(*address, range.prefix_bit_count_);
  return range;
}

bool AddressRange::contains(const IpAddress& address) const {
  return mask_address(address, prefix_bit_count_) == network_;
}

std::string get_address_key(const IpAddress& address) {
  const bool is_ipv4 = mask_address(address, kMappedPrefixBitCount) == kMappedPrefix;
  return encode_hex(is_ipv4 ? address : mask_address(address, kHostNetworkBitCount));
}

std::optional<IpAddress> parse_forwarded_entry(std::string_view entry) {
  if (entry.starts_with('[')) return parse_address(entry.substr(1, entry.find(']') - 1));
  return parse_address(std::ranges::count(entry, ':') == 1 ? entry.substr(0, entry.find(':')) : entry);
}

std::optional<IpAddress> find_forwarded_address(const IpAddress& peer, std::string_view entries,
                                                std::span<const AddressRange> trusted_proxies) {
  constexpr std::string_view kSeparators = ", \t";
  const auto is_trusted = [&](const IpAddress& address) {
    return std::ranges::any_of(trusted_proxies, [&](const AddressRange& range) { return range.contains(address); });
  };
  std::optional<IpAddress> client;
  while (is_trusted(client.value_or(peer))) {
    entries = entries.substr(0, entries.find_last_not_of(kSeparators) + 1);
    const std::size_t entry_index = entries.find_last_of(kSeparators) + 1;
    const std::optional<IpAddress> address = parse_forwarded_entry(entries.substr(entry_index));
    if (!address) break;
    client = address;
    entries = entries.substr(0, entry_index);
  }
  return client;
}

}  // namespace furrow::gateway
