#include "network/request_packing.h"

namespace furrow::network {
namespace {

// The fields of a request that are sent as the difference from the previous request's, modulo 2^64.
struct Counters {
  std::uint64_t nonce = 0;
  UnixTimeMs expiry_ms = 0;
  FURROW_RECORD(Counters, nonce, expiry_ms)
};

// How an encoded exchange::RequestBody starts. The actions and the signature follow.
struct RequestHeader {
  PublicKey signer;
  std::optional<PublicKey> owner;
  Counters counters;
  FURROW_RECORD(RequestHeader, signer, owner, counters)
};

// Returns the requests of the batch that `message` distributes, or nothing.
ByteView find_requests(const PeerMessage& message) {
  const auto* const mempool_message = std::get_if<MempoolPeerMessage>(&message);
  if (const auto* direct = std::get_if<BatchMessage>(mempool_message)) return direct->batch->requests;
  if (const auto* relayed = std::get_if<RelayedBatch>(mempool_message)) return relayed->batch->requests;
  const auto* const proposal = std::get_if<Proposal>(std::get_if<ConsensusPeerMessage>(&message));
  if (proposal == nullptr || proposal->inline_batches.empty()) return {};
  return proposal->inline_batches.back()->requests;
}

// Packs the length-prefixed entries of `requests` up to the first malformed one, and returns their size.
std::size_t pack_requests(ByteView requests, Writer& keys, Writer& packed) {
  Reader entries{requests};
  for (Counters previous;;) {
    const std::size_t consumed_size = requests.size() - entries.get_remaining_size();
    Reader request{entries.read_bytes(entries.read_varint())};
    RequestHeader header;
    read_value(request, header);
    if (request.get_remaining_size() < Signature::size()) return consumed_size;
    write_value(keys, header.signer);
    if (header.owner) write_value(keys, *header.owner);
    packed.write_varint((2 * (request.get_remaining_size() - Signature::size())) + (header.owner ? 1 : 0));
    write_value(packed, static_cast<std::int64_t>(header.counters.nonce - previous.nonce));
    write_value(packed, static_cast<std::int64_t>(header.counters.expiry_ms - previous.expiry_ms));
    packed.write_bytes(request.read_bytes(request.get_remaining_size()));
    previous = header.counters;
  }
}

// The inverse of pack_requests(). Returns false unless `packed` is well-formed and uses exactly the keys of `keys`.
bool unpack_requests(Reader packed, Reader keys, Writer& requests) {
  Writer encoded_header;
  for (RequestHeader header; packed.get_remaining_size() > 0;) {
    const std::uint64_t size_and_flag = packed.read_varint();
    read_value(keys, header.signer);
    header.owner.reset();
    if (size_and_flag % 2 == 1) read_value(keys, header.owner.emplace());
    for (std::uint64_t* const counter : {&header.counters.nonce, &header.counters.expiry_ms}) {
      std::int64_t difference = 0;
      read_value(packed, difference);
      *counter += static_cast<std::uint64_t>(difference);
    }
    const ByteView remainder = packed.read_bytes((size_and_flag / 2) + Signature::size());
    encoded_header.clear();
    write_value(encoded_header, header);
    requests.write_varint(encoded_header.size() + remainder.size());
    requests.write_bytes(encoded_header.get_view());
    requests.write_bytes(remainder);
  }
  return !packed.has_failed() && !keys.has_failed() && keys.get_remaining_size() == 0;
}

// A client that chooses its key to share a slot only makes both keys travel in full.
std::size_t get_slot_index(const PublicKey& key) { return key.get_prefix() % KeyDictionary::kSlotCount; }

}  // namespace

// The body is the keys in full, and then the part that is equal for all connections.
Bytes pack_frame(const PeerMessage& message, Bytes frame) {
  const ByteView requests = find_requests(message);
  // Unusual requests grow by up to a fifth, which must not take a frame over its lane's limit.
  if (requests.size() < Signature::size() || frame.size() * 5 / 4 > kMaxMessageBytes[select_lane(message)])
    return frame;
  const ByteView body = ByteView{frame}.subspan(kFrameHeaderBytes);
  // An earlier match would only leave the requests unpacked.
  const ByteView remainder{std::ranges::search(body, requests.first(Signature::size())).begin(), body.end()};
  Writer keys;
  Writer packed;
  const std::size_t consumed_size = pack_requests(remainder.first(requests.size()), keys, packed);
  return encode_frame(FrameType::packed_message, keys.get_view(), body.first(body.size() - remainder.size()),
                      packed.get_view(), remainder.subspan(consumed_size));
}

Bytes KeyDictionary::replace_keys(ByteView packed_frame) {
  slots_.resize(kSlotCount);
  Reader reader{packed_frame};
  Writer writer;
  writer.reserve_bytes(packed_frame.size());
  writer.write_bytes(reader.read_bytes(kFrameHeaderBytes));
  const ByteView keys = reader.read_bytes(reader.read_varint());
  writer.write_varint(keys.size() / PublicKey::size());
  for_each_encoded<PublicKey>(keys, [&](const PublicKey& key) { __builtin_prefetch(&slots_[get_slot_index(key)]); });
  for_each_encoded<PublicKey>(keys, [&](const PublicKey& key) {
    const std::size_t index = get_slot_index(key);
    const bool is_new = slots_[index] != key;
    writer.write_varint((2 * index) + (is_new ? 1 : 0));
    if (is_new) write_value(writer, slots_[index] = key);
  });
  writer.write_bytes(reader.read_bytes(reader.get_remaining_size()));
  Bytes frame = writer.take_bytes();
  write_frame_header(FrameType::packed_message, frame);
  return frame;
}

Bytes KeyDictionary::read_keys(Reader& reader) {
  slots_.resize(kSlotCount);
  // A signature follows for every two keys.
  const std::size_t key_count = reader.read_varint(2 * reader.get_remaining_size() / Signature::size());
  std::vector<std::pair<PublicKey*, ByteView>> references(key_count);
  for (auto& [slot, new_key] : references) {
    const std::uint64_t index_and_flag = reader.read_varint((2 * kSlotCount) - 1);
    slot = &slots_[index_and_flag / 2];
    new_key = reader.read_bytes(index_and_flag % 2 * PublicKey::size());
    __builtin_prefetch(slot);
  }
  Writer keys;
  keys.reserve_bytes(key_count * PublicKey::size());
  for (const auto& [slot, new_key] : references) {
    std::ranges::copy(new_key, slot->data());
    write_value(keys, *slot);
  }
  return keys.take_bytes();
}

Result<Bytes> KeyDictionary::unpack_message(ByteView body) {
  Reader reader{body};
  const Bytes keys = read_keys(reader);
  const auto read_part = [&] { return reader.read_bytes(reader.read_varint()); };
  Writer message;
  message.reserve_bytes(body.size() + (keys.size() * 5 / 4));
  message.write_bytes(read_part());
  const bool are_requests_valid = unpack_requests(Reader{read_part()}, Reader{keys}, message);
  message.write_bytes(read_part());
  if (!are_requests_valid || reader.has_failed() || reader.get_remaining_size() != 0)
    return make_error("malformed packed message of {} bytes", body.size());
  return message.take_bytes();
}

}  // namespace furrow::network
