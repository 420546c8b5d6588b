#include "client/epoch_download.h"

#include <ranges>

#include "client/endpoint_race.h"
#include "client/http_client.h"
#include "common/clock.h"
#include "common/log.h"
#include "crypto/ed25519.h"

namespace furrow::client {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds{2};
// All connections meet a new epoch at once. A faulty endpoint's download delays the others' only this long.
constexpr Duration kMaxSharedDownloadWait = std::chrono::milliseconds{50};
// Retired keys can sign any number of epochs that never lead to the trusted one.
constexpr Duration kTrustedEpochTimeout = std::chrono::seconds{30};

using SharedHistory = std::shared_ptr<const EpochHistory>;

struct ProofPage {
  EpochNumber latest_number = 0;
  std::vector<EpochProof> proofs;  // Empty unless `latest_number` is above the first requested number.
};

Result<ProofPage> fetch_proof_page(const Endpoint& endpoint, EpochNumber first_number,
                                   const std::stop_token& stop_token) {
  const auto page = fetch_json(endpoint, fmt::format("/v1/epochs?from={}", first_number), kPageTimeout,
                               kDefaultLookupTimeout, stop_token);
  const auto latest_number = read_field<EpochNumber>(page, "/epoch");
  FURROW_RETURN_IF_ERROR(latest_number);
  if (*latest_number <= first_number) return ProofPage{*latest_number};
  auto proofs = read_field<std::vector<EpochProof>>(page, "/proofs");
  if (!proofs)
    return make_error("{}: {}; upgrade this client if the chain's release is newer", endpoint.get_url(),
                      proofs.error().message);
  if (proofs->empty()) return make_error("{} has no proof that ends epoch {}", endpoint.get_url(), first_number);
  return ProofPage{*latest_number, *std::move(proofs)};
}

// Each header has the id of its block, so this determines the history id too.
Hash hash_closing_headers(const EpochHistory& history) {
  Hash hash;
  for (EpochNumber number = 0; number < history.get_latest_number(); ++number)
    hash = hash_values(Domain::epoch_history, hash, history.get_proof(number).certificate.data.committed_header);
  return hash;
}

// Retired keys can sign another sequence of epochs, also one that ends with the true closing block. So each endpoint's
// sequence is kept apart. A history id selects one. An epoch id needs f + 1 equal ones, and so do the closing headers,
// which neither id covers.
class TrustedEpochDownload {
 public:
  enum class Scope : std::uint8_t { keys, closing_headers };

  TrustedEpochDownload(const Chain& chain, const TrustedEpoch& trusted_epoch, std::stop_token stop_token)
      : chain_{chain}, trusted_epoch_{trusted_epoch}, stop_token_{std::move(stop_token)} {}

  // Returns a sequence in which `scope` is authentic, or null.
  [[nodiscard]] SharedHistory select_history(Scope scope) {
    std::map<Hash, std::size_t> endpoint_counts;
    SharedHistory selected_history;
    const auto consume_history = [&](const Endpoint& /*endpoint*/, SharedHistory history) {
      if (!history) return stop_token_.stop_requested();
      if (++endpoint_counts[hash_closing_headers(*history)] > chain_.get_max_faulty_count() ||
          (scope == Scope::keys && history->get_history_id() == trusted_epoch_.id))
        selected_history = std::move(history);
      return selected_history != nullptr;
    };
    race_endpoints(trusted_epoch_.endpoints, 1, std::bind_front(&TrustedEpochDownload::download_history, this),
                   consume_history);
    return selected_history;
  }

 private:
  // Runs on several threads at once.
  [[nodiscard]] SharedHistory download_history(const Endpoint& endpoint, const std::stop_token& race_stop_token) {
    std::stop_source stop_source;
    const auto request_stop = [&] { stop_source.request_stop(); };
    const std::stop_callback race_callback{race_stop_token, request_stop};
    const std::stop_callback caller_callback{stop_token_, request_stop};
    EpochHistory history{chain_};
    for (const auto deadline = read_monotonic_time() + kTrustedEpochTimeout; read_monotonic_time() < deadline;) {
      auto page = fetch_proof_page(endpoint, history.get_latest_number(), stop_source.get_token());
      if (!page || page->proofs.empty()) break;
      for (EpochProof& proof : page->proofs) {
        if (!add_proof(history, std::move(proof))) return nullptr;
        if (trusted_epoch_.id == history.get_history_id() ||
            trusted_epoch_.id == history.get_latest_chain().get_epoch().id)
          return std::make_shared<const EpochHistory>(std::move(history));
      }
    }
    return nullptr;
  }

  [[nodiscard]] Result<void> add_proof(EpochHistory& history, EpochProof proof) {
    const std::scoped_lock lock{mutex_};
    const Hash vote_hash = hash_values(Domain::epoch_history, history.get_history_id(), proof.certificate.data);
    if (const auto known = valid_certificates_.find(vote_hash); known != valid_certificates_.end()) {
      proof.certificate = known->second;
      return history.add_certified_proof(std::move(proof));
    }
    FURROW_RETURN_IF_ERROR(history.add_proof(*signature_verifier_, proof));
    valid_certificates_.emplace(vote_hash, std::move(proof.certificate));
    return {};
  }

  const Chain& chain_;
  const TrustedEpoch& trusted_epoch_;
  std::stop_token stop_token_;
  std::unique_ptr<crypto::Verifier> signature_verifier_ = crypto::make_ed25519_verifier();
  std::mutex mutex_;
  std::map<Hash, QuorumCertificate> valid_certificates_;  // By the hash of the signers' history id and the vote.
};

// Adds a header above the last rotation of a key, which only current keys can certify.
Result<void> download_checkpoint(ProofVerifier& verifier, const Endpoint& endpoint, const std::stop_token& stop_token) {
  const Height height = verifier.get_epochs()->get_last_rotation_height() + 1;
  const auto certificate = read_field<QuorumCertificate>(
      fetch_json(endpoint, fmt::format("/v1/blocks/{0}/finality?or_next=true&min_height={0}", height),
                 kDefaultHttpTimeout, kDefaultLookupTimeout, stop_token),
      "/certificate");
  FURROW_RETURN_IF_ERROR(certificate);
  if (certificate->get_committed_height() < height) return make_error("it has no certificate of height {}", height);
  FURROW_RETURN_IF_ERROR(verifier.verify_certificate(*certificate));
  verifier.access_linked_headers(
      [&](LinkedHeaders& linked) { linked.add_checkpoint(certificate->data.committed_header.value()); });
  return {};
}

// A node of release 0.5.0 serves only single headers. The page then ends at `height`.
Result<std::vector<ExecutionHeader>> fetch_header_page(const Endpoint& endpoint,
                                                       const LinkedHeaders::PageRequest& request, Height height,
                                                       const std::stop_token& stop_token) {
  const auto page =
      find_json(endpoint, fmt::format("/v1/blocks/{}/headers?limit={}", request.height, request.header_count),
                kDefaultHttpTimeout, kDefaultLookupTimeout, stop_token);
  FURROW_RETURN_IF_ERROR(page);
  std::vector<ExecutionHeader> headers;
  if (!*page) {
    for (Height next_height = request.height; headers.size() < request.header_count;) {
      const auto header =
          read_field<ExecutionHeader>(fetch_json(endpoint, fmt::format("/v1/blocks/{}", next_height),
                                                 kDefaultHttpTimeout, kDefaultLookupTimeout, stop_token),
                                      "/header");
      FURROW_RETURN_IF_ERROR(header);
      if (headers.emplace_back(*header).height <= height) break;
      next_height = header->height - 1;
    }
    return headers;
  }
  const auto encoded_headers = read_field<std::vector<Bytes>>(**page, "/encoded_headers");
  FURROW_RETURN_IF_ERROR(encoded_headers);
  for (const Bytes& encoded_header : *encoded_headers) {
    const auto header = decode<ExecutionHeader>(encoded_header);
    if (!header) return make_error("a header below height {} is malformed", request.height);
    headers.push_back(*header);
  }
  return headers;
}

Result<void> download_headers(ProofVerifier& verifier, const Endpoint& endpoint, Height height,
                              const std::stop_token& stop_token) {
  while (true) {
    const auto request = verifier.access_linked_headers([&](auto& linked) { return linked.find_next_page(height); });
    if (!request) {
      FURROW_RETURN_IF_ERROR(download_checkpoint(verifier, endpoint, stop_token));
      continue;
    }
    const auto headers = fetch_header_page(endpoint, *request, height, stop_token);
    FURROW_RETURN_IF_ERROR(headers);
    const Result<bool> is_reached =
        verifier.access_linked_headers([&](auto& linked) { return linked.add_page(*request, *headers, height); });
    FURROW_RETURN_IF_ERROR(is_reached);
    if (*is_reached) return {};
  }
}

}  // namespace

Result<void> download_epochs(ProofVerifier& verifier, const Endpoint& endpoint, const std::stop_token& stop_token) {
  if (const TrustedEpoch* const trusted_epoch = verifier.find_missing_epoch()) {
    // One download asks every endpoint, so a thread that had to wait for another takes its outcome.
    std::mutex& mutex = verifier.get_trusted_download_mutex();
    if (const std::unique_lock lock{mutex, std::try_to_lock}; !lock) {
      const std::scoped_lock waiting_lock{mutex};
    } else if (auto history = TrustedEpochDownload{verifier.get_chain(), *trusted_epoch, stop_token}.select_history(
                   TrustedEpochDownload::Scope::keys)) {
      verifier.adopt_trusted_epochs(std::move(history));
    }
  }
  while (true) {
    const EpochNumber first_number = verifier.get_epochs()->get_latest_number();
    auto page = fetch_proof_page(endpoint, first_number, stop_token);
    FURROW_RETURN_IF_ERROR(page);
    if (page->proofs.empty() || verifier.find_missing_epoch() != nullptr) return {};
    FURROW_RETURN_IF_ERROR(verifier.add_epoch_proofs(first_number, std::move(page->proofs)));
    if (page->latest_number <= verifier.get_epochs()->get_latest_number()) return {};
  }
}

void download_epochs_of_certificate(ProofVerifier& verifier, const Endpoint& endpoint,
                                    const QuorumCertificate& certificate, const std::stop_token& stop_token) {
  if (!verifier.verify_signatures(certificate)) {
    const auto deadline = std::chrono::system_clock::now() + kMaxSharedDownloadWait;
    const std::unique_lock lock{verifier.get_download_mutex(), deadline};
    if (!verifier.verify_signatures(certificate)) std::ignore = download_epochs(verifier, endpoint, stop_token);
  }
  if (!verifier.verify_signatures(certificate) || verifier.verify_certificate(certificate)) return;
  const Height height = certificate.get_committed_height();
  if (const auto result = download_headers(verifier, endpoint, height, stop_token);
      !result && !stop_token.stop_requested()) {
    log_message(LogLevel::warning, "{} does not link height {} to the current keys: {}", endpoint.get_url(), height,
                result.error().message);
  }
}

Result<SharedHistory> confirm_closing_headers(ProofVerifier& verifier, const std::vector<Endpoint>& endpoints) {
  SharedHistory epochs = verifier.get_epochs();
  std::vector<EpochProof> proofs = epochs->list_proofs(0);
  std::erase_if(proofs, [&](const EpochProof& proof) { return !epochs->has_retired_signer(proof.certificate); });
  if (proofs.empty()) return epochs;
  const TrustedEpoch latest_epoch{epochs->get_history_id(), endpoints};
  if (auto history = TrustedEpochDownload{verifier.get_chain(), latest_epoch, {}}.select_history(
          TrustedEpochDownload::Scope::closing_headers))
    return history;
  for (const auto& [block, certificate] : std::views::reverse(proofs)) {
    const auto link_header = [&](const Endpoint& endpoint) {
      download_epochs_of_certificate(verifier, endpoint, certificate, {});
      return static_cast<bool>(verifier.verify_certificate(certificate));
    };
    if (std::ranges::none_of(endpoints, link_header)) {
      return make_error(
          "a retired key has signed the closing header of height {}; no headers link it to the current keys, "
          "and fewer than {} endpoints agree on it",
          block->height, verifier.get_chain().get_max_faulty_count() + 1);
    }
  }
  return epochs;
}

}  // namespace furrow::client
