#include "crypto/sha2_kernel.h"

#include <bit>

#include "crypto/lanes.h"
#include "crypto/sha2_constants.h"

FURROW_BEGIN_KERNEL
namespace furrow::crypto {
namespace {

using namespace avx512;

// The rotation and shift counts of one of the four sigma functions of FIPS 180-4.
struct SigmaCounts {
  int first;
  int second;
  int third;
};

struct Sha256 {
  using Word = std::uint32_t;
  using Vector = Word __attribute__((vector_size(64)));
  using Digest = Hash;
  static constexpr std::size_t kRoundCount = 64;
  static constexpr SigmaCounts kStateSigma0{2, 13, 22}, kStateSigma1{6, 11, 25};
  static constexpr SigmaCounts kScheduleSigma0{7, 18, 3}, kScheduleSigma1{17, 19, 10};

  static Word swap_bytes(Word word) { return __builtin_bswap32(word); }
  static __m512i select_words(std::uint32_t mask, __m512i if_set, __m512i if_clear) {
    return _mm512_mask_blend_epi32(mask, if_clear, if_set);
  }
  template <int Count>
  FURROW_INLINE static Vector rotate_right(Vector value) {
    return reinterpret_cast<Vector>(_mm512_maskz_ror_epi32(0xffff, reinterpret_cast<__m512i>(value), Count));
  }
};

struct Sha512 {
  using Word = std::uint64_t;
  using Vector = Lanes;
  using Digest = Sha512Digest;
  static constexpr std::size_t kRoundCount = 80;
  static constexpr SigmaCounts kStateSigma0{28, 34, 39}, kStateSigma1{14, 18, 41};
  static constexpr SigmaCounts kScheduleSigma0{1, 8, 7}, kScheduleSigma1{19, 61, 6};

  static Word swap_bytes(Word word) { return __builtin_bswap64(word); }
  static __m512i select_words(std::uint32_t mask, __m512i if_set, __m512i if_clear) {
    return _mm512_mask_blend_epi64(mask, if_clear, if_set);
  }
  template <int Count>
  FURROW_INLINE static Vector rotate_right(Vector value) {
    return as_lanes(_mm512_maskz_ror_epi64(0xff, as_register(value), Count));
  }
};

constexpr std::size_t kChunkBytes = 64;

// The state tree's nodes are most of the uniform messages. Their padding block is constant, and so is its schedule.
constexpr std::size_t kTreeNodeBytes = 256;
constexpr auto kNodePaddingInputs = [] {
  std::array<std::uint32_t, Sha256::kRoundCount> words{1U << 31U};
  words[15] = 8 * kTreeNodeBytes;
  const auto compute_sigma = [](std::uint32_t word, SigmaCounts counts) {
    return std::rotr(word, counts.first) ^ std::rotr(word, counts.second) ^ (word >> counts.third);
  };
  for (std::size_t round = 16; round < words.size(); ++round) {
    words[round] = words[round - 16] + compute_sigma(words[round - 15], Sha256::kScheduleSigma0) + words[round - 7] +
                   compute_sigma(words[round - 2], Sha256::kScheduleSigma1);
  }
  for (std::size_t round = 0; round < words.size(); ++round) words[round] += kSha2RoundConstants[round] >> 32U;
  return words;
}();

// Truth tables of three-input bitwise functions.
constexpr int kParity = 0x96;
constexpr int kChoice = 0xca;
constexpr int kMajority = 0xe8;

template <int TruthTable, typename Vector>
FURROW_INLINE Vector combine_bits(Vector first, Vector second, Vector third) {
  return reinterpret_cast<Vector>(_mm512_ternarylogic_epi64(reinterpret_cast<__m512i>(first),
                                                            reinterpret_cast<__m512i>(second),
                                                            reinterpret_cast<__m512i>(third), TruthTable));
}

template <typename Vector>
FURROW_INLINE Vector prevent_reassociation(Vector value) {
  asm("" : "+v"(value));
  return value;
}

// Overwrites the bytes of `chunk`, which starts at chunk_offset of a message, that overlap `part` at part_offset.
FURROW_INLINE __m512i merge_part(__m512i chunk, std::size_t chunk_offset, ByteView part, std::size_t part_offset) {
  const std::size_t begin = std::max(chunk_offset, part_offset);
  const std::size_t end = std::min(chunk_offset + kChunkBytes, part_offset + part.size());
  if (begin >= end) return chunk;
  const std::uint64_t mask = (~0ULL >> (kChunkBytes - (end - begin))) << (begin - chunk_offset);
  // The address may precede `part`; the masked load accesses only the bytes inside it.
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(part.data()) + chunk_offset - part_offset;
  return _mm512_mask_loadu_epi8(chunk, mask, std::bit_cast<const void*>(address));
}

// Returns 64 bytes at `offset` of the padded message, without its length field.
FURROW_INLINE __m512i load_chunk(const PrefixedMessage& message, std::size_t offset) {
  const std::size_t prefix_size = message.prefix.size();
  const std::size_t remaining_size = prefix_size + message.body.size() - offset;  // Wraps past the end.
  if (offset >= prefix_size && offset - prefix_size + kChunkBytes <= message.body.size()) {
    const std::uint8_t* const chunk = message.body.data() + (offset - prefix_size);
    __builtin_prefetch(chunk + std::min(remaining_size - 1, 2 * kChunkBytes));
    return _mm512_loadu_si512(chunk);
  }
  const __m512i terminator = _mm512_maskz_set1_epi8(remaining_size < kChunkBytes ? 1ULL << remaining_size : 0, -128);
  return merge_part(merge_part(terminator, offset, message.prefix, 0), offset, message.body, prefix_size);
}

// Hashes one message per lane, one block per step. A lane takes the next message as soon as its own is complete.
template <typename Algorithm>
class LaneHasher {
 public:
  static constexpr std::size_t kWidth = sizeof(typename Algorithm::Vector) / sizeof(typename Algorithm::Word);

  void add_message(const PrefixedMessage& message, typename Algorithm::Digest& digest) {
    while (active_mask_ == kAllLanes) process_blocks();
    const int lane = std::countr_one(active_mask_);
    jobs_[lane] = {message, &digest};
    active_mask_ |= 1U << lane;
    starting_mask_ |= 1U << lane;
  }

  void finish_messages() {
    while (active_mask_ != 0) process_blocks();
  }

  // Hashes the first kWidth of `messages`, and prefetches the next. All have one size, which is a multiple of the block
  // size, so the lanes need no state of their own. No added message may be unfinished.
  void hash_uniform_group(std::span<const ByteView> messages, std::span<typename Algorithm::Digest> digests) {
    static_assert(kChunksPerBlock == 1);
    const auto get_message = [&](std::size_t index) { return messages[std::min(index, messages.size() - 1)].data(); };
    starting_mask_ = kAllLanes;
    for (std::size_t offset = 0; offset < messages[0].size(); offset += kBlockBytes) {
      FURROW_UNROLL
      for (std::size_t lane = 0; lane < kWidth; ++lane) {
        rows_[0][lane] = swap_word_bytes(as_lanes(_mm512_loadu_si512(get_message(lane) + offset)));
        __builtin_prefetch(get_message(kWidth + lane) + offset);
      }
      compress_blocks();
    }
    if (messages[0].size() == kTreeNodeBytes) {
      compress_node_padding();
    } else {
      rows_[0].fill(swap_word_bytes(Lanes{0x80, 0, 0, 0, 0, 0, 0, __builtin_bswap64(messages[0].size() * 8)}));
      compress_blocks();
    }
    // Row i receives the digests of lanes i and i + 8.
    Limbs<8> rows;
    FURROW_UNROLL
    for (std::size_t index = 0; index < 8; ++index)
      rows[index] = swap_word_bytes(reinterpret_cast<Lanes>(state_[index]));
    transpose_words<sizeof(Word)>(rows);
    for (std::size_t lane = 0; lane < std::min(kWidth, digests.size()); ++lane) {
      const auto* const row = reinterpret_cast<const std::uint8_t*>(&rows[lane % 8]);
      std::memcpy(digests[lane].data(), row + (lane / 8 * Hash::size()), Hash::size());
    }
  }

 private:
  using Word = typename Algorithm::Word;
  using Vector = typename Algorithm::Vector;
  using Block = std::array<Vector, 16>;
  static constexpr std::uint32_t kAllLanes = (1U << kWidth) - 1;
  static constexpr std::size_t kBlockBytes = 16 * sizeof(Word);
  static constexpr std::size_t kChunksPerBlock = kBlockBytes / kChunkBytes;
  static constexpr std::size_t kMinPaddingBytes = 1 + 2 * sizeof(Word);
  static constexpr int kConstantShift = 64 - 8 * sizeof(Word);

  struct Job {
    PrefixedMessage message;
    typename Algorithm::Digest* digest = nullptr;
    std::size_t offset = 0;
  };

  template <SigmaCounts Counts, bool IsThirdShift>
  FURROW_INLINE static Vector compute_sigma(Vector value) {
    return combine_bits<kParity>(
        Algorithm::template rotate_right<Counts.first>(value), Algorithm::template rotate_right<Counts.second>(value),
        IsThirdShift ? value >> Counts.third : Algorithm::template rotate_right<Counts.third>(value));
  }

  FURROW_INLINE static Lanes swap_word_bytes(Lanes value) {
    constexpr std::uint64_t kLow = 0x0706050403020100 ^ (0x0101010101010101 * (sizeof(Word) - 1));
    constexpr std::uint64_t kHigh = kLow + 0x0808080808080808;
    return as_lanes(_mm512_shuffle_epi8(as_register(value),
                                        as_register(Lanes{kLow, kHigh, kLow, kHigh, kLow, kHigh, kLow, kHigh})));
  }

  // Reads the next block of each active lane into rows_. Returns the mask of the lanes for which it is the last.
  std::uint32_t read_blocks() {
    std::uint32_t last_block_mask = 0;
    for (std::uint32_t mask = active_mask_; mask != 0; mask &= mask - 1) {
      const int lane = std::countr_zero(mask);
      Job& job = jobs_[lane];
      const std::size_t size = job.message.prefix.size() + job.message.body.size();
      const bool is_last = job.offset + kBlockBytes >= size + kMinPaddingBytes;
      FURROW_UNROLL
      for (std::size_t index = 0; index < kChunksPerBlock; ++index) {
        __m512i chunk = load_chunk(job.message, job.offset + index * kChunkBytes);
        if (is_last && index == kChunksPerBlock - 1)
          chunk = _mm512_mask_set1_epi64(chunk, 0x80, __builtin_bswap64(size * 8));
        rows_[index][lane] = swap_word_bytes(as_lanes(chunk));
      }
      job.offset += kBlockBytes;
      last_block_mask |= static_cast<std::uint32_t>(is_last) << lane;
    }
    return last_block_mask;
  }

  FURROW_INLINE Block transpose_blocks() const {
    Block block;
    FURROW_UNROLL
    for (std::size_t index = 0; index < kChunksPerBlock; ++index) {
      Limbs<kWidth> rows = rows_[index];
      transpose_words<sizeof(Word)>(rows);
      FURROW_UNROLL
      for (std::size_t row = 0; row < kWidth; ++row) block[index * kWidth + row] = reinterpret_cast<Vector>(rows[row]);
    }
    return block;
  }

  // `input` is the round's constant plus its word. The working variables rotate through `state` instead of being moved.
  FURROW_INLINE static void run_round(std::array<Vector, 8>& state, std::size_t round, Vector input) {
    const std::size_t base = 16 - round;
    const Vector a = state[base % 8];
    const Vector e = state[(base + 4) % 8];
    // The terms that do not depend on the previous round are summed first, which shortens the dependency chain.
    const Vector early_sum = prevent_reassociation(state[(base + 7) % 8] + input);
    const Vector choice = combine_bits<kChoice>(e, state[(base + 5) % 8], state[(base + 6) % 8]);
    const Vector majority = combine_bits<kMajority>(a, state[(base + 1) % 8], state[(base + 2) % 8]);
    const Vector sum = prevent_reassociation(prevent_reassociation(early_sum + choice) +
                                             compute_sigma<Algorithm::kStateSigma1, false>(e));
    state[(base + 3) % 8] += sum;
    state[(base + 7) % 8] = sum + prevent_reassociation(majority + compute_sigma<Algorithm::kStateSigma0, false>(a));
  }

  // Runs 16 rounds.
  template <bool ExtendsSchedule>
  FURROW_INLINE static void run_rounds(std::array<Vector, 8>& state, Block& schedule, std::size_t first_round) {
    FURROW_UNROLL
    for (std::size_t round = 0; round < 16; ++round) {
      if constexpr (ExtendsSchedule) {
        schedule[round] += compute_sigma<Algorithm::kScheduleSigma0, true>(schedule[(round + 1) % 16]) +
                           schedule[(round + 9) % 16] +
                           compute_sigma<Algorithm::kScheduleSigma1, true>(schedule[(round + 14) % 16]);
      }
      run_round(state, round,
                schedule[round] + static_cast<Word>(kSha2RoundConstants[first_round + round] >> kConstantShift));
    }
  }

  void compress_node_padding() {
    std::array<Vector, 8> state = state_;
    for (std::size_t first_round = 0; first_round < Algorithm::kRoundCount; first_round += 16) {
      FURROW_UNROLL
      for (std::size_t round = 0; round < 16; ++round)
        run_round(state, round, Vector{} + kNodePaddingInputs[first_round + round]);
    }
    FURROW_UNROLL
    for (std::size_t index = 0; index < 8; ++index) state_[index] += state[index];
  }

  void compress_blocks() {
    std::array<Vector, 8> state;
    FURROW_UNROLL
    for (std::size_t index = 0; index < 8; ++index) {
      const Vector initial = Vector{} + static_cast<Word>(kSha2InitialState[index] >> kConstantShift);
      state[index] = state_[index] = reinterpret_cast<Vector>(Algorithm::select_words(
          starting_mask_, reinterpret_cast<__m512i>(initial), reinterpret_cast<__m512i>(state_[index])));
    }
    starting_mask_ = 0;
    Block schedule = transpose_blocks();
    run_rounds<false>(state, schedule, 0);
    for (std::size_t round = 16; round < Algorithm::kRoundCount; round += 16) run_rounds<true>(state, schedule, round);
    FURROW_UNROLL
    for (std::size_t index = 0; index < 8; ++index) state_[index] += state[index];
  }

  void process_blocks() {
    const std::uint32_t last_block_mask = read_blocks();
    compress_blocks();
    for (std::uint32_t mask = last_block_mask; mask != 0; mask &= mask - 1) {
      const int lane = std::countr_zero(mask);
      std::uint8_t* const digest = jobs_[lane].digest->data();
      FURROW_UNROLL
      for (std::size_t index = 0; index < 8; ++index) {
        const Word word = Algorithm::swap_bytes(state_[index][lane]);
        std::memcpy(digest + index * sizeof word, &word, sizeof word);
      }
    }
    active_mask_ &= ~last_block_mask;
  }

  alignas(64) std::array<Vector, 8> state_{};
  alignas(64) std::array<Limbs<kWidth>, kChunksPerBlock> rows_{};
  std::array<Job, kWidth> jobs_{};
  std::uint32_t active_mask_ = 0;
  std::uint32_t starting_mask_ = 0;
};

bool are_uniform(std::span<const ByteView> messages) {
  std::size_t differing_bits = 0;
  for (const ByteView message : messages)
    differing_bits |= message.size() ^ (messages[0].size() / kChunkBytes * kChunkBytes);
  return differing_bits == 0;
}

void hash_sha256_messages(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests) {
  LaneHasher<Sha256> hasher;
  if (prefix.empty() && are_uniform(messages)) {
    for (std::size_t first = 0; first < messages.size(); first += LaneHasher<Sha256>::kWidth)
      hasher.hash_uniform_group(messages.subspan(first), digests.subspan(first));
    return;
  }
  for (std::size_t index = 0; index < messages.size(); ++index) {
    // load_chunk() prefetches the chunks after these.
    const ByteView next = messages[std::min(index + LaneHasher<Sha256>::kWidth, messages.size() - 1)];
    for (std::size_t offset = 0; offset < std::min(next.size(), 3 * kChunkBytes); offset += kChunkBytes)
      __builtin_prefetch(&next[offset]);
    hasher.add_message({prefix, messages[index]}, digests[index]);
  }
  hasher.finish_messages();
}

void hash_sha512_messages(std::span<const PrefixedMessage> messages, std::span<Sha512Digest> digests) {
  LaneHasher<Sha512> hasher;
  for (std::size_t index = 0; index < messages.size(); ++index) hasher.add_message(messages[index], digests[index]);
  hasher.finish_messages();
}

}  // namespace
}  // namespace furrow::crypto
FURROW_END_KERNEL

// A definition must have the same target as its declaration, or the compiler treats it as another function version.
namespace furrow::crypto {

void compute_sha256_in_lanes(ByteView prefix, std::span<const ByteView> messages, std::span<Hash> digests) {
  hash_sha256_messages(prefix, messages, digests);
}

void compute_sha512_in_lanes(std::span<const PrefixedMessage> messages, std::span<Sha512Digest> digests) {
  hash_sha512_messages(messages, digests);
}

}  // namespace furrow::crypto
