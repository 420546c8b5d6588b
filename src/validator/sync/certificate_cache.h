#pragma once

#include <boost/circular_buffer.hpp>

#include "sync/epoch_exchange.h"

namespace furrow::sync {

// Verifies certificates and remembers the last few. A follower receives each one twice: announced, and with headers.
class CertificateCache {
 public:
  static constexpr std::size_t kCapacity = 32;

  CertificateCache(const ComponentContext& context, const EpochExchange& epochs)
      : epochs_{epochs}, verifier_{context.verifier} {}

  [[nodiscard]] bool verify_certificate(const QuorumCertificate& certificate) {
    if (std::ranges::find(valid_certificates_, certificate) != valid_certificates_.end()) return true;
    if (!epochs_.get_epochs()->verify_commit_certificate(verifier_, certificate)) return false;
    valid_certificates_.push_back(certificate);
    return true;
  }

 private:
  const EpochExchange& epochs_;
  const crypto::Verifier& verifier_;
  boost::circular_buffer<QuorumCertificate> valid_certificates_{kCapacity};
};

}  // namespace furrow::sync
