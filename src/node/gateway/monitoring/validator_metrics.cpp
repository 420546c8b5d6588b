#include "gateway/monitoring/validator_metrics.h"

namespace furrow::gateway {
namespace {

std::string escape_label_value(std::string_view value) {
  std::string escaped;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

}  // namespace

std::string render_validator_metrics(std::span<const PeerHealth> validators) {
  MetricRegistry metrics;
  for (std::size_t index = 0; const PeerHealth& validator : validators) {
    const std::string labels = fmt::format(R"(validator="{}",name="{}")", index++, escape_label_value(validator.name));
    const auto set_count = [&](std::string_view name, std::string_view help, std::uint64_t count) {
      metrics.get_counter(name, help, labels).set(static_cast<std::int64_t>(count));
    };
    set_count("validator_signed_certificates_total", "Commit certificates here with its vote.",
              validator.signed_certificate_count);
    set_count("validator_committed_blocks_total", "Committed blocks that it proposed.",
              validator.committed_block_count);
    set_count("validator_demotions_total", "Times that it was demoted for a term that timed out.",
              validator.demotion_count);
    metrics.get_gauge("validator_is_voting", "1 while it reports that it votes.", labels)
        .set(validator.is_voting ? 1 : 0);
    metrics.get_gauge("validator_has_equivocated", "1 if there is evidence against its current key.", labels)
        .set(validator.has_equivocated ? 1 : 0);
    if (!validator.version) continue;
    metrics
        .get_gauge("validator_info", "1 for the version that it last reported.",
                   fmt::format(R"({},version="{}")", labels, escape_label_value(*validator.version)))
        .set(1);
  }
  return metrics.render_text();
}

}  // namespace furrow::gateway
