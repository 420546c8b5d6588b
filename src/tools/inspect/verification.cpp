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

  VerificationReport verify_files(std::optional<Height> first_required_height) {
    const std::vector<HeightRange> indexed_ranges = catalog_.get_view()->get_ranges(EntryKind::commit);
    for (const storage::SegmentDescription& segment : catalog_.get_view()->list_segments()) verify_segment(segment);
    verify_snapshot();
    for_each_commit(history_, kAllHeights, [this](const auto& blocks, const QuorumCertificate& certificate) {
      verify_commit(blocks, certificate);
    });
    // A start needs every block above the snapshot, and what was indexed before damage was found has not been pruned.
    Height required_after = get_snapshot_height();
    if (!report_.damage.empty() && !indexed_ranges.empty()) {
      required_after = std::min(required_after, indexed_ranges.front().after);
    }
    if (first_required_height) required_after = std::min(required_after, std::max(*first_required_height, {1}) - 1);
    check_completeness("blocks", report_.block_ranges, {required_after, find_last_height()});
    // A start recomputes the results above the snapshot.
    check_completeness("results", catalog_.get_view()->get_ranges(EntryKind::results),
                       {first_required_height ? required_after : get_snapshot_height(), get_snapshot_height()});
    report_.is_valid = report_.errors.empty();
    return std::move(report_);
  }

 private:
  [[nodiscard]] Height get_snapshot_height() const { return report_.snapshot_height.value_or(Height{}); }

  // Results are written after their commit, so they show that the newest log segment is missing.
  [[nodiscard]] Height find_last_height() const {
    const Height commit_height = catalog_.get_view()->get_last_height(storage::EntryKind::commit);
    const std::vector<HeightRange> results_ranges = catalog_.get_view()->get_ranges(EntryKind::results);
    const Height results_height = results_ranges.empty() ? Height{} : results_ranges.back().last;
    const Height height = std::max({commit_height, results_height, get_snapshot_height()});
    const auto derived_commit = directory_.checkpoint.derive_commit(commit_height);
    return derived_commit && derived_commit->certificate.get_committed_height() == height ? commit_height : height;
  }

  // `required` extends down to the first of `ranges`, because pruning leaves no gaps.
  void check_completeness(std::string_view subject, const std::vector<HeightRange>& ranges, HeightRange required) {
    if (!ranges.empty()) required.after = std::min(required.after, ranges.front().after);
    for (const HeightRange& gap : storage::subtract_height_ranges({required}, ranges)) {
      report_.errors.push_back(fmt::format("the {} of heights {} to {} are missing", subject, gap.after + 1, gap.last));
    }
  }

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
    const std::uint64_t size_bytes = std::max(scan->used_size, segment.summary.size_bytes);
    if (scan->intact_size == size_bytes) return;
    // An interrupted compaction leaves bytes beyond the archive's index.
    const bool is_damage = segment.is_sealed() && (segment.id.stream != storage::Stream::archive ||
                                                   scan->intact_size < segment.summary.size_bytes);
    (is_damage ? report_.damage : report_.torn_tails).push_back({name, scan->intact_size, size_bytes});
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

VerificationReport verify_directory(const Chain& chain, const storage::RecoveredDirectory& directory,
                                    std::optional<Height> first_required_height) {
  return DirectoryVerifier{chain, directory}.verify_files(first_required_height);
}

}  // namespace furrow::inspect
