#include "gateway/client.h"

#include "gateway/frame_json.h"

namespace furrow::gateway {

const SharedText& OutgoingFrame::get_encoding(FrameFormat format) {
  SharedText& encoding = encodings_.at(static_cast<std::size_t>(format));
  if (encoding) return encoding;
  if (format == FrameFormat::json) return encoding = std::make_shared<const std::string>(format_frame(frame_));
  const Bytes bytes = encode(frame_);
  return encoding = std::make_shared<const std::string>(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace furrow::gateway
