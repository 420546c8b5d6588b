#pragma once

#include "common/bytes.h"
#include "common/result.h"

namespace furrow::storage {

// Returns one Zstandard frame.
[[nodiscard]] Bytes compress_bytes(ByteView bytes, int level);
[[nodiscard]] Result<Bytes> decompress_bytes(ByteView frame, std::size_t max_bytes);

}  // namespace furrow::storage
