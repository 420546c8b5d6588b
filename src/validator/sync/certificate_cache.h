#pragma once

#include <boost/circular_buffer.hpp>

#include "protocol/linked_headers.h"
#include "sync/epoch_exchange.h"

namespace furrow::sync {

// Verifies certificates and remembers the last few. A follower receives each one twice: announced, and with headers.
class CertificateCache {
 public:
  static constexpr std::size_t kCapacity = 32;

  CertificateCache(const ComponentContext& context, const EpochExchange& epochs, SharedEpochs trusted_epochs)
      : epochs_{epochs}, verifier_{context.verifier}, trusted_epochs_{std::move(trusted_epochs)} {
    for (EpochNumber number = 0; trusted_epochs_ && number < trusted_epochs_->get_latest_number(); ++number)
      linked_headers_.add_checkpoint(trusted_epochs_->get_proof(number).certificate.data.committed_header.value());
  }

  [[nodiscard]] bool verify_certificate(const QuorumCertificate& certificate) {
    if (std::ranges::find(valid_certificates_, certificate) != valid_certificates_.end()) return true;
    if (!epochs_.get_epochs()->verify_commit_certificate(verifier_, certificate)) return false;
    valid_certificates_.push_back(certificate);
    return true;
  }

  // Whether the valid `certificate`, which commits a block, needs a hash chain that get_linked_headers() lacks.
  [[nodiscard]] bool is_unlinked(const QuorumCertificate& certificate) const {
    return trusted_epochs_ && trusted_epochs_->has_retired_signer(certificate) &&
           !linked_headers_.contains(certificate.data.committed_header.value());
  }
  [[nodiscard]] LinkedHeaders& get_linked_headers() { return linked_headers_; }

 private:
  const EpochExchange& epochs_;
  const crypto::Verifier& verifier_;
  SharedEpochs trusted_epochs_;
  LinkedHeaders linked_headers_;
  boost::circular_buffer<QuorumCertificate> valid_certificates_{kCapacity};
};

}  // namespace furrow::sync
