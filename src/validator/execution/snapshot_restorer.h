#pragma once

#include "execution/state_machine.h"

namespace furrow::execution {

// Fills a store from the untrusted pieces of a snapshot.
class SnapshotRestorer {
 public:
  // `manifest` has been verified against the header that `certificate` commits.
  SnapshotRestorer(std::shared_ptr<const QuorumCertificate> certificate, state::SnapshotManifest manifest)
      : certificate_{std::move(certificate)},
        manifest_{std::move(manifest)},
        is_restored_(manifest_.chunks.size()),
        missing_chunk_count_{manifest_.chunks.size()} {}

  // A chunk that has been restored already is accepted unread.
  [[nodiscard]] Result<void> restore_chunk(std::uint32_t index, ByteView encoded_chunk) {
    if (index >= is_restored_.size()) return make_error("index={} exceeds chunk_count={}", index, is_restored_.size());
    if (is_restored_[index]) return {};
    FURROW_RETURN_IF_ERROR(state::restore_chunk(store_->store, manifest_.chunks[index], encoded_chunk));
    is_restored_[index] = true;
    --missing_chunk_count_;
    return {};
  }

  [[nodiscard]] bool is_complete() const { return missing_chunk_count_ == 0; }
  [[nodiscard]] const std::shared_ptr<const QuorumCertificate>& get_certificate() const { return certificate_; }
  [[nodiscard]] Height get_height() const { return certificate_->get_committed_height(); }
  [[nodiscard]] std::unique_ptr<HashedStore> take_store() { return std::move(store_); }

 private:
  std::unique_ptr<HashedStore> store_ = std::make_unique<HashedStore>();
  std::shared_ptr<const QuorumCertificate> certificate_;
  state::SnapshotManifest manifest_;
  std::vector<bool> is_restored_;
  std::size_t missing_chunk_count_;
};

}  // namespace furrow::execution
