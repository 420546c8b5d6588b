#include "gateway/transport/client.h"

#include "gateway/transport/frame_json.h"
#include "gateway/transport/message_writer.h"

namespace furrow::gateway {
namespace {

Message encode_message(const ServerFrame& frame, FrameFormat format) {
  if (format == FrameFormat::json) return encode_json_frame(frame);
  BinaryMessageWriter writer;
  writer.write_value(frame.index());
  std::visit([&](const auto& alternative) { writer.write_value(alternative); }, frame);
  return writer.take_message();
}

}  // namespace

QuorumCertificate* OutgoingFrame::find_certificate() {
  return std::visit(
      [](auto& frame) -> QuorumCertificate* {
        if constexpr (requires { frame.finality; }) return &frame.finality.certificate;
        if constexpr (requires { frame.proof->finality; })
          return frame.proof ? &frame.proof->finality.certificate : nullptr;
        return nullptr;
      },
      frame_);
}

const SharedMessage& OutgoingFrame::get_encoding(FrameFormat format, bool omits_signatures) {
  SharedMessage& encoding = encodings_.at(static_cast<std::size_t>(format)).at(omits_signatures ? 1 : 0);
  if (encoding) return encoding;
  std::vector<ValidatorSignature> signatures;
  if (omits_signatures) signatures.swap(find_certificate()->signatures);
  encoding = std::make_shared<const Message>(encode_message(frame_, format));
  if (omits_signatures) signatures.swap(find_certificate()->signatures);
  return encoding;
}

}  // namespace furrow::gateway
