#pragma once

#include <set>

#include "sim/reference_executor.h"
#include "sim/signature_checker.h"
#include "sim/statistics.h"

namespace furrow::sim {

using Hosts = std::vector<std::unique_ptr<Host>>;

// Builds the one committed chain from the first commit of each block, and checks every later commit, report to clients
// and history read against it.
class ChainChecker final : public HostObserver {
 public:
  // Called once for each committed block, in order.
  using CommitListener = std::function<void(const ExecutedBlock& block)>;

  ChainChecker(HostEnvironment& environment, const Hosts& hosts, SignatureChecker& signature_checker,
               Statistics& statistics, CommitListener listener);

  void observe_start(Host& host) override;
  void observe_envelope(Host& host, const Envelope& envelope) override;

  [[nodiscard]] Height get_committed_height() const { return last_header_.height; }
  [[nodiscard]] UnixTimeMs get_committed_time_ms() const { return last_header_.time_ms; }
  // Returns whether `host` serves every block up to `height` with a valid proof. A wrong answer is a violation.
  [[nodiscard]] bool check_history(Host& host, Height height);
  void stop_checking_reports() { checks_reports_ = false; }

 private:
  struct HostRecord {
    std::map<Hash, Height> pending_blocks;
    std::set<Height> reported_heights;  // Of the blocks whose results clients have heard, across restarts on one disk.
    std::uint64_t disk_generation = 0;
    Height served_height;  // By the running process.
  };

  void check_commit(Host& host, const StoreCommit& commit);
  void append_block(const ExecutedBlock& block, std::shared_ptr<const QuorumCertificate> certificate);
  void end_epoch(const Block& block, const QuorumCertificate* certificate);
  [[nodiscard]] Result<ExecutionHeader> verify_finality(const FinalityProof& proof) const;
  void check_header(Host& host, const ExecutionHeader& header);
  void check_report(Host& host, const StoreCommit& commit);
  void check_durability(const StoreCommit& commit, const FullBlock& full_block);
  void check_opened_storage(Host& host, const StorageOpened& opened);
  void check_reported_results(Host& host, Height snapshot_height);
  void add_pending_block(Host& host, const ShadowExecuted& executed);
  void settle_pending_blocks(Host& host, Height committed_height);
  [[nodiscard]] bool has_valid_results(const ProvenResults& proven) const;

  HostEnvironment& environment_;
  Simulator& simulator_;
  const Hosts& hosts_;
  SignatureChecker& signature_checker_;
  Statistics& statistics_;
  CommitListener listener_;
  ReferenceExecutor reference_executor_;
  ExecutionHeader last_header_;
  std::map<Height, ExecutionHeader> headers_;
  Height highest_reported_height_;
  bool checks_reports_ = true;
  std::map<HostIndex, HostRecord> records_;
};

}  // namespace furrow::sim
