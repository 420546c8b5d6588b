#pragma once

// What the processor and the operating system support. GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F hides AVX-512.
namespace furrow::crypto {

// Includes FMA.
[[nodiscard]] bool has_avx2();
[[nodiscard]] bool has_sha_extensions();
// Includes AVX-512 BW and DQ.
[[nodiscard]] bool has_avx512_ifma();
// Includes AVX-512 BW and POPCNT.
[[nodiscard]] bool has_avx512_vbmi2();

}  // namespace furrow::crypto
