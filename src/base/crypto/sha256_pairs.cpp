// SHA-256 of two messages at a time with the SHA extensions. One message is one dependency chain, which leaves the
// hashing unit idle half of the time.

#include <immintrin.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "crypto/kernel_target.h"
#include "crypto/sha2_constants.h"
#include "crypto/sha2_kernel.h"

namespace furrow::crypto {
namespace {

constexpr std::size_t kBlockBytes = 64;
constexpr std::size_t kMinPaddingBytes = 1 + sizeof(std::uint64_t);
constexpr std::size_t kPrefetchDistance = 8;  // In messages.
// The instructions keep the working variables a to h in this order, in two registers.
constexpr std::array<std::size_t, 8> kVariableOrder{5, 4, 1, 0, 7, 6, 3, 2};

alignas(16) constexpr auto kRoundConstants = [] {
  std::array<std::uint32_t, 64> constants{};
  for (std::size_t round = 0; round < constants.size(); ++round) constants[round] = kSha2RoundConstants[round] >> 32U;
  return constants;
}();

// One message's state, and its padded blocks.
class MessageStream {
 public:
  explicit MessageStream(const PrefixedMessage& message)
      : message_{message}, size_{message.prefix.size() + message.body.size()} {
    for (std::size_t index = 0; index < state_.size(); ++index)
      state_[index] = kSha2InitialState[kVariableOrder[index]] >> 32U;
  }

  [[nodiscard]] std::size_t get_block_count() const {
    return (size_ + kMinPaddingBytes + kBlockBytes - 1) / kBlockBytes;
  }
  [[nodiscard]] __m128i* get_state() { return reinterpret_cast<__m128i*>(state_.data()); }

  // The result is valid until the next call. A block past the last one is zero.
  [[nodiscard]] const std::uint8_t* read_block(std::size_t index) {
    const std::size_t offset = index * kBlockBytes;
    const std::size_t prefix_size = message_.prefix.size();
    if (offset >= prefix_size && offset + kBlockBytes <= size_) return &message_.body[offset - prefix_size];
    buffer_ = {};
    copy_overlap(offset, message_.prefix, 0);
    copy_overlap(offset, message_.body, prefix_size);
    if (size_ >= offset && size_ < offset + kBlockBytes) buffer_[size_ - offset] = 0x80;
    if (index + 1 == get_block_count())
      boost::endian::store_big_u64(&buffer_[kBlockBytes - sizeof(std::uint64_t)], 8 * size_);
    return buffer_.data();
  }

  void write_digest(Hash& digest) const {
    for (std::size_t index = 0; index < state_.size(); ++index)
      boost::endian::store_big_u32(digest.data() + (sizeof(std::uint32_t) * kVariableOrder[index]), state_[index]);
  }

 private:
  void copy_overlap(std::size_t block_offset, ByteView part, std::size_t part_offset) {
    const std::size_t begin = std::max(block_offset, part_offset);
    const std::size_t end = std::min(block_offset + kBlockBytes, part_offset + part.size());
    if (begin < end) std::ranges::copy(part.subspan(begin - part_offset, end - begin), &buffer_[begin - block_offset]);
  }

  alignas(16) std::array<std::uint32_t, 8> state_{};
  std::array<std::uint8_t, kBlockBytes> buffer_{};
  PrefixedMessage message_;
  std::size_t size_;
};

// The compression of one block, in steps of four rounds.
struct Compression {
  __m128i first_state;
  __m128i second_state;
  __m128i schedule[4];  // A ring of the last 16 words.

  [[gnu::target("sha,ssse3"), gnu::always_inline]] void run_step(std::size_t step, const std::uint8_t* block) {
    __m128i& words = schedule[step % 4];
    if (step < 4) {
      const __m128i byte_order = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
      words = _mm_shuffle_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(block) + step), byte_order);
    } else {
      const __m128i newest = schedule[(step + 3) % 4];
      const __m128i partial_sum = _mm_add_epi32(_mm_sha256msg1_epu32(words, schedule[(step + 1) % 4]),
                                                _mm_alignr_epi8(newest, schedule[(step + 2) % 4], 4));
      words = _mm_sha256msg2_epu32(partial_sum, newest);
    }
    const __m128i inputs = _mm_add_epi32(words, reinterpret_cast<const __m128i*>(kRoundConstants.data())[step]);
    second_state = _mm_sha256rnds2_epu32(second_state, first_state, inputs);
    first_state = _mm_sha256rnds2_epu32(first_state, second_state, _mm_unpackhi_epi64(inputs, inputs));
  }
};

[[gnu::target("sha,ssse3")]] void compress_blocks(std::array<MessageStream, 2>& streams, std::size_t block_index) {
  const std::array blocks{streams[0].read_block(block_index), streams[1].read_block(block_index)};
  std::array<Compression, 2> compressions{
      {{streams[0].get_state()[0], streams[0].get_state()[1]}, {streams[1].get_state()[0], streams[1].get_state()[1]}}};
  FURROW_UNROLL
  for (std::size_t step = 0; step < 16; ++step) {
    compressions[0].run_step(step, blocks[0]);
    compressions[1].run_step(step, blocks[1]);
  }
  FURROW_UNROLL
  for (std::size_t index = 0; index < 2; ++index) {
    __m128i* const state = streams[index].get_state();
    state[0] = _mm_add_epi32(state[0], compressions[index].first_state);
    state[1] = _mm_add_epi32(state[1], compressions[index].second_state);
  }
}

}  // namespace

void compute_sha256_in_pairs(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests) {
  for (std::size_t first = 0; first < messages.size(); first += 2) {
    const std::size_t second = std::min(first + 1, messages.size() - 1);
    std::array streams{MessageStream{{prefix, messages[first]}}, MessageStream{{prefix, messages[second]}}};
    for (std::size_t index = 0; index < std::max(streams[0].get_block_count(), streams[1].get_block_count()); ++index) {
      for (const std::size_t next : {first + kPrefetchDistance, second + kPrefetchDistance}) {
        if (next < messages.size() && index * kBlockBytes < messages[next].size())
          __builtin_prefetch(&messages[next][index * kBlockBytes]);
      }
      compress_blocks(streams, index);
      if (index + 1 == streams[0].get_block_count()) streams[0].write_digest(digests[first]);
      if (index + 1 == streams[1].get_block_count()) streams[1].write_digest(digests[second]);
    }
  }
}

}  // namespace furrow::crypto
