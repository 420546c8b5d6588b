#include "inspect/verification.h"

#include "crypto/ed25519.h"
#include "inspect/replay.h"
#include "storage/epoch_file.h"
#include "storage/statements.h"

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
    for (const std::string& name : directory_.ignored_files)
      report_.damage.push_back({name, 0, storage::kFirstRecordOffset});
    verify_epochs();
    verify_snapshot();
    for_each_commit(history_, kAllHeights, [this](const auto& blocks, const QuorumCertificate& certificate) {
      verify_commit(blocks, certificate);
    });
    // A start needs every block above the snapshot, and what was indexed before damage was found has not been pruned.
    Height required_after = get_snapshot_height();
    if (!report_.damage.empty() || has_torn_results_)
      required_after = extend_to_unpruned(required_after, indexed_ranges);
    if (first_required_height) required_after = std::min(required_after, std::max(*first_required_height, {1}) - 1);
    check_completeness("blocks", report_.block_ranges, {required_after, find_last_height()});
    // A start recomputes the results above the snapshot.
    check_completeness("results", catalog_.get_view()->get_ranges(EntryKind::results),
                       {required_after, get_snapshot_height()});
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

  // Lowers `required_after` to the start of `ranges`, but not into the pruned heights, of which a segment may remain.
  [[nodiscard]] Height extend_to_unpruned(Height required_after, const std::vector<HeightRange>& ranges) const {
    if (ranges.empty()) return required_after;
    return std::min(required_after, std::max(ranges.front().after, catalog_.get_view()->marked_height));
  }

  void check_completeness(std::string_view subject, const std::vector<HeightRange>& ranges, HeightRange required) {
    required.after = extend_to_unpruned(required.after, ranges);
    for (const HeightRange& gap : subtract_height_ranges({required}, ranges)) {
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
    if (storage::holds_statements(segment.id.stream)) check_result(scan);
    if (!scan) return report_.damage.push_back({name, 0, segment.summary.size_bytes});
    if (scan->read_error) report_.errors.push_back(scan->read_error->message);
    verify_index(segment.id);
    for (const auto& [begin, end] : scan->damaged_ranges) {
      const bool was_synced =
          begin < scan->torn_offset ||
          (segment.is_sealed() && segment.id.stream != storage::Stream::log && end <= segment.summary.size_bytes);
      (was_synced ? report_.damage : report_.torn_tails).push_back({name, begin, end});
      if (was_synced) check_result(storage::check_damaged_record(*reader, segment.id.stream, {begin, end}));
    }
    has_torn_results_ |= segment.id.stream == storage::Stream::results && scan->torn_offset < scan->file_size;
    const std::uint64_t size_bytes = std::max(scan->used_size, segment.summary.size_bytes);
    if (scan->intact_size == size_bytes) return;
    // An interrupted compaction leaves bytes beyond the archive's index.
    const bool is_damage = segment.is_sealed() && (segment.id.stream != storage::Stream::archive ||
                                                   scan->intact_size < segment.summary.size_bytes);
    (is_damage ? report_.damage : report_.torn_tails).push_back({name, scan->intact_size, size_bytes});
    const storage::ByteRange indexed_tail{scan->intact_size, segment.summary.size_bytes};
    if (is_damage) check_result(storage::check_damaged_record(*reader, segment.id.stream, indexed_tail));
  }

  // An index file that ends early is valid, because its write was interrupted.
  void verify_index(storage::SegmentId id) {
    const std::string name = format_index_name(id);
    const auto file = catalog_.get_directory().file_system->open_file(name);
    const auto size_bytes = file ? (*file)->get_size() : file.error();
    if (!size_bytes || catalog_.read_index(id)) return;
    const auto reader = catalog_.get_directory().open_reader(name);
    std::uint64_t offset = storage::kFirstRecordOffset;
    for (int record_index = 0; record_index < 2; ++record_index) {
      if (offset + storage::kFrameBytes > *size_bytes) return;
      const auto frame = reader ? reader->read_frame(offset) : reader.error();
      if (!frame) break;
      offset = get_end_offset(frame->location);
    }
    if (offset > *size_bytes) return;
    report_.errors.push_back(fmt::format("{} is damaged; remove it, and the next start rebuilds it", name));
  }

  void verify_epochs() {
    const auto stored = storage::read_stored_epochs(*catalog_.get_directory().file_system, chain_);
    if (!check_result(stored)) return;
    for (const EpochProof& proof : stored->list_proofs(0)) {
      if (!check_result(epochs_.add_proof(*verifier_, proof))) return;
    }
  }

  void verify_snapshot() {
    if (directory_.snapshot_error) report_.errors.push_back(directory_.snapshot_error->message);
    if (!directory_.snapshot) return;
    const auto reader = catalog_.get_directory().open_reader(storage::kSnapshotFileName);
    const auto scan = reader ? reader->scan_records() : reader.error();
    if (check_result(scan) && !scan->damaged_ranges.empty() && scan->damaged_ranges.front().begin < scan->torn_offset) {
      const auto [begin, end] = scan->damaged_ranges.front();
      report_.damage.push_back({reader->get_name(), begin, end});
      report_.errors.push_back(fmt::format("bytes {} to {} of {} are damaged", begin, end, reader->get_name()));
    }
    const QuorumCertificate& certificate = directory_.snapshot->get_header().certificate;
    report_.snapshot_height = certificate.get_committed_height();
    check_result(epochs_.verify_commit_certificate(*verifier_, certificate));
    check_result(compute_state(chain_, directory_, get_snapshot_height()));
  }

  void verify_commit(const std::vector<CommittedBlock>& blocks, const QuorumCertificate& certificate) {
    if (!check_result(epochs_.verify_commit_certificate(*verifier_, certificate))) return;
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
      add_height_range(report_.block_ranges, heights);
      if (history_.read_results(header.height)) add_height_range(report_.results_ranges, heights);
    }
  }

  const Chain& chain_;
  EpochHistory epochs_{chain_};
  const storage::RecoveredDirectory& directory_;
  const storage::History& history_ = *directory_.history;
  storage::Catalog& catalog_ = history_.get_catalog();
  std::unique_ptr<crypto::Verifier> verifier_ = crypto::make_ed25519_verifier();
  std::optional<ExecutionHeader> previous_header_;
  bool has_torn_results_ = false;
  VerificationReport report_;
};

}  // namespace

VerificationReport verify_directory(const Chain& chain, const storage::RecoveredDirectory& directory,
                                    std::optional<Height> first_required_height) {
  return DirectoryVerifier{chain, directory}.verify_files(first_required_height);
}

}  // namespace furrow::inspect
