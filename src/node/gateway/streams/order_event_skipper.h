#pragma once

#include <bit>
#include <boost/endian/conversion.hpp>

#include "common/codec.h"
#include "exchange_api/events.h"

// Most events place, cancel or replace the order of an account that no subscriber follows. Reading two of their fields
// and skipping the others takes a fraction of the time to decode them.
namespace furrow::gateway {

struct OrderEventSummary {
  exchange::AccountId account;
  exchange::MarketId market;
  std::size_t size_bytes = 0;
};

// Skips `count` varints, at most 127, eight bytes at a time.
[[gnu::always_inline]] inline void skip_varints(Reader& reader, std::uint64_t count) {
  constexpr std::uint64_t kLowBits = 0x0101'0101'0101'0101;
  constexpr std::uint64_t kHighBits = kLowBits << 7U;
  while (count > 0 && reader.get_remaining_size() >= sizeof kLowBits) {
    // Byte i holds the number of varints that end in bytes 0 to i.
    const std::uint64_t end_counts =
        ((~boost::endian::load_little_u64(reader.get_position()) & kHighBits) >> 7U) * kLowBits;
    const std::uint64_t reached_bytes = (end_counts + (0x80 - count) * kLowBits) & kHighBits;
    if (reached_bytes != 0) {
      std::ignore = reader.read_bytes(std::countr_zero(reached_bytes) / 8 + 1);
      return;
    }
    std::ignore = reader.read_bytes(sizeof kLowBits);
    count -= end_counts >> 56U;
  }
  for (; count > 0; --count) std::ignore = reader.read_varint();
}

template <typename T>
concept EncodedAsOneVarint = std::integral<T> || std::is_enum_v<T> || std::integral<decltype(T::value)>;

template <typename OrderEvent>
[[gnu::flatten]] OrderEventSummary summarize_event_as(ByteView bytes) {
  static constexpr OrderEvent kPrototype{};
  Reader reader{bytes.subspan(1)};
  OrderEventSummary summary;
  std::uint64_t skipped_count = 0;
  const auto read_field = [&](auto& field) {
    skip_varints(reader, std::exchange(skipped_count, 0));
    read_value(reader, field);
  };
  for_each_member(kPrototype, [&]<typename Member>(const char* /*name*/, Member member) {
    if constexpr (std::same_as<Member, exchange::AccountStamp>) {
      read_field(summary.account);
      ++skipped_count;  // The sequence.
    } else if constexpr (std::same_as<Member, exchange::MarketId>) {
      read_field(summary.market);
    } else if constexpr (EncodedAsOneVarint<Member>) {
      ++skipped_count;
    } else {
      read_field(member);
    }
  });
  skip_varints(reader, skipped_count);
  summary.size_bytes = bytes.size() - reader.get_remaining_size();
  return summary;
}

// `bytes` starts with an encoded event. Returns nothing if it is of another kind.
[[nodiscard]] inline std::optional<OrderEventSummary> summarize_order_event(ByteView bytes) {
  using boost::mp11::mp_find;
  switch (bytes.front()) {
    case mp_find<exchange::Event, exchange::OrderPlaced>::value:
      return summarize_event_as<exchange::OrderPlaced>(bytes);
    case mp_find<exchange::Event, exchange::OrderCancelled>::value:
      return summarize_event_as<exchange::OrderCancelled>(bytes);
    case mp_find<exchange::Event, exchange::OrderReplaced>::value:
      return summarize_event_as<exchange::OrderReplaced>(bytes);
    default:
      return std::nullopt;
  }
}

}  // namespace furrow::gateway
