#include "gateway/transport/client.h"

#include "gateway/transport/frame_json.h"

namespace furrow::gateway {
namespace {

std::string encode_message(const ServerFrame& frame, FrameFormat format) {
  if (format == FrameFormat::json) return format_frame(frame);
  const Bytes bytes = encode(frame);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

QuorumCertificate* OutgoingFrame::find_certificate() {
  return std::visit(
      [](auto& frame) -> QuorumCertificate* {
        if constexpr (requires { frame.finality; }) return &frame.finality.certificate;
        if constexpr (requires { frame.proof; }) return frame.proof ? &frame.proof->finality.certificate : nullptr;
        return nullptr;
      },
      frame_);
}

const std::string& OutgoingFrame::get_encoding(FrameFormat format, bool omits_signatures) {
  std::string& encoding = encodings_.at(static_cast<std::size_t>(format)).at(omits_signatures ? 1 : 0);
  if (!encoding.empty()) return encoding;
  std::vector<ValidatorSignature> signatures;
  if (omits_signatures) signatures.swap(find_certificate()->signatures);
  encoding = encode_message(frame_, format);
  if (omits_signatures) signatures.swap(find_certificate()->signatures);
  return encoding;
}

}  // namespace furrow::gateway
