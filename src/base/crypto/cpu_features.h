#pragma once

namespace furrow::crypto {

// Returns whether the processor and the operating system support the instructions of the SHA-2 and Ed25519 kernels.
[[nodiscard]] inline bool has_vector_kernels() {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
         __builtin_cpu_supports("avx512ifma");
}

}  // namespace furrow::crypto
