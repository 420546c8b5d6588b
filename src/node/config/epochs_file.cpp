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
  auto file = read_json_file<EpochsFile>(path);
  if (!file) return file.error();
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
