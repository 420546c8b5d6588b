#include "inspect/verification.h"

#include "crypto/ed25519.h"
#include "inspect/replay.h"

namespace furrow::inspect {
namespace {

using storage::EntryKind;

class DirectoryVerifier {
 public:
  DirectoryVerifier(const Chain& chain, const storage::RecoveredDirectory& directory)
      : chain_{chain}, directory_{directory} {}

  VerificationReport verify_files() {
    const std::vector<HeightRange> indexed_ranges = catalog_.get_ranges(EntryKind::commit);
    for (const storage::SegmentDescription& segment : catalog_.list_segments()) verify_segment(segment);
    verify_snapshot();
    for_each_commit(history_, kAllHeights, [this](const auto& blocks, const QuorumCertificate& certificate) {
      verify_commit(blocks, certificate);
    });
    const bool is_complete = report_.block_ranges == indexed_ranges && report_.results_ranges == indexed_ranges &&
                             indexed_ranges.size() <= 1 &&
                             (indexed_ranges.empty() || indexed_ranges.front().after <= get_snapshot_height());
    report_.is_valid = report_.errors.empty() && (report_.damage.empty() || is_complete);
    return std::move(report_);
  }

 private:
  [[nodiscard]] Height get_snapshot_height() const { return report_.snapshot_height.value_or(Height{}); }

  template <typename T>
  bool check_result(const Result<T>& result) {
    if (!result) report_.errors.push_back(result.error().message);
    return result.has_value();
  }

  void verify_segment(const storage::SegmentDescription& segment) {
    ++report_.segment_count;
    report_.size_bytes += segment.summary.size_bytes;
    const std::string name = format_segment_name(segment.id);
    const auto reader = catalog_.open_segment(segment.id.number);
    const auto scan = reader ? reader->scan_records() : reader.error();
    if (!scan) return report_.damage.push_back({name, 0, segment.summary.size_bytes});
    for (const auto& [begin, end] : scan->damaged_ranges) report_.damage.push_back({name, begin, end});
    const std::uint64_t size_bytes = std::max(scan->file_size, segment.summary.size_bytes);
    if (scan->intact_size == size_bytes) return;
    (segment.is_sealed ? report_.damage : report_.torn_tails).push_back({name, scan->intact_size, size_bytes});
  }

  void verify_snapshot() {
    if (directory_.snapshot_error) report_.errors.push_back(directory_.snapshot_error->message);
    if (!directory_.snapshot) return;
    const QuorumCertificate& certificate = directory_.snapshot->get_header().certificate;
    report_.snapshot_height = certificate.get_committed_height();
    check_result(verify_certificate(chain_, *verifier_, certificate));
    check_result(compute_state(chain_, directory_, get_snapshot_height()));
  }

  void verify_commit(const std::vector<CommittedBlock>& blocks, const QuorumCertificate& certificate) {
    if (!check_result(verify_certificate(chain_, *verifier_, certificate))) return;
    for (const auto& [full_block, header, invalid_signature_indexes] : blocks) {
      const HeightRange heights{full_block.block->parent_height, header.height};
      const bool is_linked = !previous_header_ || previous_header_->height != heights.after ||
                             hash_header(*previous_header_) == header.previous_header_hash;
      previous_header_ = header;
      if (!is_linked || hash_invalid_signatures(invalid_signature_indexes) != header.invalid_signatures_hash) {
        report_.errors.push_back(fmt::format(
            "the header of height {} does not match its parent or its invalid-signature list", header.height));
        continue;
      }
      ++report_.block_count;
      storage::add_height_range(report_.block_ranges, heights);
      if (history_.read_results(header.height)) storage::add_height_range(report_.results_ranges, heights);
    }
  }

  const Chain& chain_;
  const storage::RecoveredDirectory& directory_;
  const storage::History& history_ = *directory_.history;
  storage::Catalog& catalog_ = history_.get_catalog();
  std::unique_ptr<crypto::Verifier> verifier_ = crypto::make_ed25519_verifier();
  std::optional<ExecutionHeader> previous_header_;
  VerificationReport report_;
};

}  // namespace

VerificationReport verify_directory(const Chain& chain, const storage::RecoveredDirectory& directory) {
  return DirectoryVerifier{chain, directory}.verify_files();
}

}  // namespace furrow::inspect
