#pragma once

#include "protocol/epoch_history.h"
#include "storage/data_directory.h"

namespace furrow::storage {

// Holds one EpochProof for each ended epoch, in order. It is never pruned.
inline constexpr const char* kEpochFileName = "epochs";

// Returns the epochs up to the first damaged proof, because peers supply the others again. It does not verify their
// certificates. Fails only for a file of another chain or format version, or if the directory cannot be read.
// `is_complete` receives whether nothing follows the returned proofs.
[[nodiscard]] Result<EpochHistory> read_stored_epochs(FileSystem& file_system, const Chain& genesis_chain,
                                                      bool* is_complete = nullptr);

class EpochFileWriter {
 public:
  EpochFileWriter(DataDirectory directory, EpochNumber stored_count)
      : directory_{std::move(directory)}, stored_count_{stored_count} {}

  // Makes the proofs of `epochs` durable. The first write of a process replaces the file, whose tail may be torn.
  [[nodiscard]] Result<void> store_epochs(const EpochHistory& epochs);
  [[nodiscard]] EpochNumber get_stored_count() const { return stored_count_; }

 private:
  DataDirectory directory_;
  EpochNumber stored_count_;
  std::optional<RecordWriter> writer_;
};

}  // namespace furrow::storage
