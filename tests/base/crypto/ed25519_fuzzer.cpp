#include <fuzzer/FuzzedDataProvider.h>

#include "crafted_signature.h"
#include "crypto/cpu_features.h"

// Compares the kernel with libsodium. Raw bytes almost never satisfy the verification equation, so the input describes
// crafted signatures, which may satisfy it, and mutations of them.
namespace furrow::crypto {
namespace {

constexpr std::size_t kMaxCheckCount = 20;
constexpr std::size_t kMaxMessageBytes = 400;

PointLogarithm consume_logarithm(FuzzedDataProvider& input) {
  const auto bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, 32));
  return {reduce_bytes(bytes), input.ConsumeIntegralInRange<std::size_t>(0, 7)};
}

void overwrite_bytes(FuzzedDataProvider& input, std::span<std::uint8_t> bytes) {
  const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
  const auto replacement =
      input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(1, bytes.size() - offset));
  std::ranges::copy(replacement, bytes.data() + offset);
}

SignedMessage consume_signed_message(FuzzedDataProvider& input) {
  const PointLogarithm key = consume_logarithm(input);
  const PointLogarithm commitment = consume_logarithm(input);
  EncodedPoint encoded_key = compute_point(key);
  EncodedPoint encoded_commitment = compute_point(commitment);
  const int mutation = input.ConsumeIntegralInRange(0, 7);
  if (mutation == 1) overwrite_bytes(input, encoded_key.bytes);
  if (mutation == 2) overwrite_bytes(input, encoded_commitment.bytes);
  const auto message_size = input.ConsumeIntegralInRange<std::size_t>(0, kMaxMessageBytes);
  const Bytes message(message_size, input.ConsumeIntegral<std::uint8_t>());
  SignedMessage result = sign_with_encodings(encoded_key, key.scalar, encoded_commitment, commitment.scalar, message);
  if (mutation == 3) overwrite_bytes(input, result.signature.bytes);
  if (mutation == 4) add_group_order(result.signature);
  return result;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (!has_avx2()) return -1;
  FuzzedDataProvider input{data, size};
  std::vector<SignedMessage> messages;
  while (input.remaining_bytes() > 0 && messages.size() < kMaxCheckCount)
    messages.push_back(consume_signed_message(input));
  FURROW_ASSERT(compare_with_libsodium(messages).does_kernel_agree, "a verdict among {} differs from libsodium's",
                messages.size());
  return 0;
}

}  // namespace furrow::crypto
