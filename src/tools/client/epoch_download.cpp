#include "client/epoch_download.h"

#include "client/http_client.h"

namespace furrow::client {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds{2};
// All connections meet a new epoch at once. A faulty endpoint's download delays the others' only this long.
constexpr Duration kMaxSharedDownloadWait = std::chrono::milliseconds{50};

}  // namespace

Result<void> download_epochs(ProofVerifier& verifier, const Endpoint& endpoint, const std::stop_token& stop_token) {
  while (true) {
    const EpochNumber first_number = verifier.get_epochs()->get_latest_number();
    const auto page = fetch_json(endpoint, fmt::format("/v1/epochs?from={}", first_number), kPageTimeout,
                                 kDefaultLookupTimeout, stop_token);
    const auto latest_number = read_field<EpochNumber>(page, "/epoch");
    FURROW_RETURN_IF_ERROR(latest_number);
    if (*latest_number <= first_number) return {};
    auto proofs = read_field<std::vector<EpochProof>>(page, "/proofs");
    if (!proofs)
      return make_error("{}: {}; upgrade this client if the chain's release is newer", endpoint.get_url(),
                        proofs.error().message);
    if (proofs->empty()) return make_error("{} has no proof that ends epoch {}", endpoint.get_url(), first_number);
    FURROW_RETURN_IF_ERROR(verifier.add_epoch_proofs(first_number, *std::move(proofs)));
    if (*latest_number <= verifier.get_epochs()->get_latest_number()) return {};
  }
}

void download_epochs_of_certificate(ProofVerifier& verifier, const Endpoint& endpoint,
                                    const QuorumCertificate& certificate, const std::stop_token& stop_token) {
  const auto deadline = std::chrono::system_clock::now() + kMaxSharedDownloadWait;
  const std::unique_lock lock{verifier.get_download_mutex(), deadline};
  if (!verifier.verify_certificate(certificate)) std::ignore = download_epochs(verifier, endpoint, stop_token);
}

}  // namespace furrow::client
