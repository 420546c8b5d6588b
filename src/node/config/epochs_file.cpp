#include "config/epochs_file.h"

#include "config/json_file.h"
#include "crypto/ed25519.h"

namespace furrow::config {
namespace {

struct EpochsFile {
  std::vector<EpochProof> proofs;
  FURROW_RECORD(EpochsFile, proofs)
};

}  // namespace

Result<EpochHistory> read_epochs_file(const std::filesystem::path& path, const Chain& genesis_chain) {
  // The file grows by about 25 kB with each epoch of 100 validators, and nothing limits the number of epochs.
  constexpr std::size_t kMaxFileBytes = 2'048 * kMebibyte;
  const auto text = read_text_file(path, kMaxFileBytes);
  if (!text) return text.error();
  auto file = json::parse_record<EpochsFile>(*text);
  if (!file) return locate_error(path, file.error());
  const auto verifier = crypto::make_ed25519_verifier();
  EpochHistory epochs{genesis_chain};
  for (EpochProof& proof : file->proofs) {
    if (const auto added = epochs.add_proof(*verifier, std::move(proof)); !added)
      return locate_error(path, added.error());
  }
  return epochs;
}

Result<void> write_epochs_file(const std::filesystem::path& path, const EpochHistory& epochs) {
  return write_text_file(path, json::format_record(EpochsFile{epochs.list_proofs(0)}) + "\n", WriteMode::replace);
}

}  // namespace furrow::config
