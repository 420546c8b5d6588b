#include "sim/chain_checker.h"

#include "protocol/change_rules.h"

namespace furrow::sim {

ChainChecker::ChainChecker(HostEnvironment& environment, const Hosts& hosts, SignatureChecker& signature_checker,
                           Statistics& statistics, CommitListener listener)
    : environment_{environment},
      simulator_{environment.simulator},
      hosts_{hosts},
      signature_checker_{signature_checker},
      statistics_{statistics},
      listener_{std::move(listener)},
      reference_executor_{environment.chain, environment.verifier},
      last_header_{reference_executor_.get_header()},
      headers_{{Height{}, last_header_}} {}

void ChainChecker::observe_start(Host& host) {
  ++statistics_.process_starts;
  HostRecord& record = records_[host.get_index()];
  const bool is_same_disk = record.disk_generation == host.get_disk_generation();
  record = {.reported_heights = is_same_disk ? std::move(record.reported_heights) : std::set<Height>{},
            .disk_generation = host.get_disk_generation()};
}

void ChainChecker::observe_envelope(Host& host, const Envelope& envelope) {
  // A lying host's execution is honest and acts on valid certificates, so its commits count too.
  if (const auto* commit = find_message<StorageInput, StoreCommit>(envelope)) return check_commit(host, *commit);
  if (const auto* restored = find_message<StorageInput, StoreRestoredState>(envelope)) {
    statistics_.snapshot_restores += restored->certificate ? 1 : 0;
    check_header(host, restored->header);
    return settle_pending_blocks(host, restored->header.height);
  }
  if (const auto* opened = find_message<SyncInput, StorageOpened>(envelope)) return check_opened_storage(host, *opened);
  const auto* input = std::get_if<GatewayInput>(&envelope);
  if (input == nullptr) return;
  std::visit(Overloaded{[&](const StoreCommit& commit) { check_report(host, commit); },

                        [&](const ShadowExecuted& executed) { add_pending_block(host, executed); },
                        [&](const ShadowDiscarded& discarded) {
                          ++statistics_.discarded_shadow_states;
                          records_[host.get_index()].pending_blocks.erase(discarded.block_id);
                        },
                        [&](const StoreEquivocation& evidence) {
                          ++statistics_.equivocation_reports;
                          if (hosts_[evidence.equivocation.validator]->is_byzantine()) return;
                          simulator_.report_violation("host {} accused honest validator {} of equivocation",
                                                      host.get_index(), evidence.equivocation.validator);
                        },
                        [](const auto&) {}},
             *input);
}

void ChainChecker::check_commit(Host& host, const StoreCommit& commit) {
  for (const ExecutedBlock& block : commit.blocks) {
    if (block.committed.header.height > last_header_.height) {
      append_block(block, &block == &commit.blocks.back() ? commit.certificate : nullptr);
    }
    check_header(host, block.committed.header);
  }
  settle_pending_blocks(host, commit.get_header().height);
}

void ChainChecker::append_block(const ExecutedBlock& block, std::shared_ptr<const QuorumCertificate> certificate) {
  const auto& [full_block, header, invalid_signature_indexes] = block.committed;
  if (full_block.block->parent_id != last_header_.block_id) {
    return simulator_.report_violation("agreement: the block committed at height {} does not extend height {}",
                                       header.height, last_header_.height);
  }
  const Chain& chain = environment_.epochs.get_latest_chain();
  if (header.height < chain.get_first_height(chain.get_epoch().first_term) ||
      (certificate && !verify_certificate(chain, environment_.verifier, *certificate))) {
    return simulator_.report_violation("epoch: height {} was not committed by epoch {}", header.height,
                                       chain.get_epoch().number);
  }
  if (full_block.block->rules_version != chain.get_epoch().rules_version) {
    return simulator_.report_violation("epoch: height {} has rules version {}; expected {}", header.height,
                                       full_block.block->rules_version, chain.get_epoch().rules_version);
  }
  if (full_block.block->epoch_end) end_epoch(full_block.block, certificate.get());
  if (reference_executor_.execute_block(full_block, std::move(certificate)) != header) {
    return simulator_.report_violation("replay: height {} differs from a replay of the committed blocks",
                                       header.height);
  }
  last_header_ = headers_[header.height] = header;
  ++statistics_.committed_blocks;
  raise_maximum(statistics_.max_block_kib, full_block.block->get_payload_bytes() / kKibibyte);
  statistics_.invalid_signatures += invalid_signature_indexes.size();
  listener_(block);
}

void ChainChecker::end_epoch(const Block& block, const QuorumCertificate* certificate) {
  EpochHistory& epochs = environment_.epochs;
  Result<void> validity =
      verify_change(epochs.get_latest_chain(), environment_.verifier, block->epoch_end->signed_change, block->time_ms);
  if (certificate == nullptr) validity = Error{"a certificate commits a descendant"};
  if (validity) validity = epochs.add_certified_proof({block, *certificate});
  if (!validity)
    return simulator_.report_violation("epoch: the closing block at height {}: {}", block->height,
                                       validity.error().message);
  simulator_.write_trace("epoch {} starts after height {}", epochs.get_latest_number(), block->height);
  ++statistics_.epochs;
  const Change& change = block->epoch_end->signed_change.change;
  if (find_exchange_update(change) != nullptr) ++statistics_.exchange_changes;
  if (find_rules_activation(change) != nullptr) ++statistics_.rules_activations;
}

Result<ExecutionHeader> ChainChecker::verify_finality(const FinalityProof& proof) const {
  FURROW_RETURN_IF_ERROR(environment_.epochs.verify_commit_certificate(environment_.verifier, proof.certificate));
  return verify_header_chain(proof);
}

void ChainChecker::check_header(Host& host, const ExecutionHeader& header) {
  const auto expected = headers_.find(header.height);
  if (expected == headers_.end() || expected->second != header) {
    simulator_.report_violation("agreement: host {} has another block or state at height {}", host.get_index(),
                                header.height);
  }
}

void ChainChecker::check_report(Host& host, const StoreCommit& commit) {
  if (!checks_reports_) return;
  FinalityProof finality{.certificate = *commit.certificate};
  for (const ExecutedBlock& block : commit.blocks) finality.headers.push_back(block.committed.header);
  finality.headers.pop_back();
  const ExecutedBlock& first = commit.blocks.front();
  const bool is_valid = has_valid_results({first.committed.header, finality, first.results}) &&
                        std::ranges::all_of(commit.blocks, [](const ExecutedBlock& block) {
                          return block.results->tree.get_root() == block.committed.header.results_root;
                        });
  if (!is_valid) {
    ++statistics_.rejected_false_replies;
    if (host.is_byzantine()) return;
    return simulator_.report_violation("proof: host {} reported height {} with an invalid proof", host.get_index(),
                                       first.committed.header.height);
  }
  for (const ExecutedBlock& block : commit.blocks) {
    check_header(host, block.committed.header);
    records_[host.get_index()].reported_heights.insert(block.committed.header.height);
    if (block.committed.header.height <= highest_reported_height_) continue;
    highest_reported_height_ = block.committed.header.height;
    check_durability(commit, block.committed.full_block);
  }
}

// A Byzantine validator's claim cannot be checked, and one that has lost a disk is excused.
void ChainChecker::check_durability(const StoreCommit& commit, const FullBlock& full_block) {
  const std::size_t validator_count = environment_.chain.get_validator_count();
  std::size_t copy_count = 0;
  const auto has_quorum = [&] { return 3 * copy_count > 2 * validator_count; };
  const auto count_copy = [&](Host& host) {
    if (host.is_byzantine() || host.get_disk_generation() > 0 ||
        signature_checker_.is_block_durable(host, full_block)) {
      ++copy_count;
    }
  };
  for (const ValidatorSignature& entry : commit.certificate->signatures) count_copy(*hosts_[entry.signer]);
  if (has_quorum()) return;
  copy_count = 0;
  for (HostIndex index = 0; index < validator_count; ++index) count_copy(*hosts_[index]);
  if (has_quorum()) return;
  simulator_.report_violation("durability: height {} was reported committed with {} durable copies",
                              full_block.block->height, copy_count);
}

void ChainChecker::check_opened_storage(Host& host, const StorageOpened& opened) {
  const std::set<Height>& reported_heights = records_[host.get_index()].reported_heights;
  if (reported_heights.empty() || host.is_byzantine()) return;
  const Height height = *reported_heights.rbegin();
  const CommittedHistory& history = *host.get_view().history;
  const auto finality = history.read_finality(height);
  const auto header = finality ? verify_finality(*finality) : finality.error();
  const bool is_served = header && *header == headers_.at(height) && history.read_block(height);
  const bool may_be_pruned = environment_.options.storage.retention_bytes > 0 && opened.snapshot &&
                             opened.snapshot->certificate->get_committed_height() >= height;
  if (!is_served && !may_be_pruned) {
    simulator_.report_violation("durability: host {} reported height {} but cannot prove it after a restart",
                                host.get_index(), height);
  }
  check_reported_results(host, opened.snapshot ? opened.snapshot->certificate->get_committed_height() : Height{});
}

// Up to the snapshot the results must be stored. Above it, the log must have every block that their replay needs.
void ChainChecker::check_reported_results(Host& host, Height snapshot_height) {
  const std::set<Height>& reported_heights = records_[host.get_index()].reported_heights;
  const CommittedHistory& history = *host.get_view().history;
  const bool may_be_pruned = environment_.options.storage.retention_bytes > 0;
  for (const auto& [height, header] : headers_) {
    if (height > *reported_heights.rbegin()) return;
    if (height > snapshot_height && !history.read_finality(height)) {
      return simulator_.report_violation("durability: host {} cannot replay its reported results without height {}",
                                         host.get_index(), height);
    }
    if (height <= snapshot_height && !may_be_pruned && reported_heights.contains(height) &&
        !history.read_results(height)) {
      return simulator_.report_violation("durability: host {} has lost its reported results of height {}",
                                         host.get_index(), height);
    }
  }
}

void ChainChecker::add_pending_block(Host& host, const ShadowExecuted& executed) {
  std::map<Hash, Height>& pending_blocks = records_[host.get_index()].pending_blocks;
  pending_blocks[executed.block_id] = executed.height;
  // Blocks that sync supplies are already committed and have their own limit.
  std::size_t uncommitted_bytes = 0;
  for (const auto& [block_id, height] : pending_blocks) {
    const FullBlock* full_block = signature_checker_.find_block(block_id);
    if (full_block != nullptr && height > last_header_.height)
      uncommitted_bytes += full_block->block->get_payload_bytes();
  }
  if (uncommitted_bytes > environment_.chain.get_genesis().max_uncommitted_bytes) {
    simulator_.report_violation("memory: host {} has shadow states for {} bytes of orders", host.get_index(),
                                uncommitted_bytes);
  }
}

void ChainChecker::settle_pending_blocks(Host& host, Height committed_height) {
  std::erase_if(records_[host.get_index()].pending_blocks, [&](const auto& entry) {
    const auto& [block_id, height] = entry;
    if (height > committed_height) return false;
    if (const auto header = headers_.find(height); header == headers_.end() || header->second.block_id != block_id) {
      simulator_.report_violation("pending: host {} never retracted its block of height {}", host.get_index(), height);
    }
    return true;
  });
}

bool ChainChecker::has_valid_results(const ProvenResults& proven) const {
  const auto header = verify_finality(proven.finality);
  if (!header || *header != proven.header || proven.results->tree.get_root() != header->results_root) return false;
  return header->result_page_count == 0 ||
         verify_page(*header, make_page_proof(*proven.results, header->result_page_count - 1));
}

bool ChainChecker::check_history(Host& host, Height height) {
  if (!host.is_running() || !host.get_view().history) return false;
  const CommittedHistory& history = *host.get_view().history;
  const bool may_be_pruned = environment_.options.storage.retention_bytes > 0;
  Height& served_height = records_[host.get_index()].served_height;
  for (auto entry = headers_.upper_bound(served_height); entry != headers_.end() && entry->first <= height; ++entry) {
    const auto& [block_height, header] = *entry;
    const auto proven = history.read_results(block_height);
    const auto full_block = history.read_block(block_height);
    if ((proven && (proven->header != header || !has_valid_results(*proven))) ||
        (full_block && *full_block != *signature_checker_.find_block(header.block_id))) {
      simulator_.report_violation("history: host {} served wrong data for height {}", host.get_index(), block_height);
    }
    if ((!proven || !full_block) && !may_be_pruned) return false;
    served_height = block_height;
  }
  return true;
}

}  // namespace furrow::sim
