#pragma once

#include "sim/chain_checker.h"
#include "sim/traders.h"

namespace furrow::sim {

// Plays the clients and their gateways: submits and resends requests, and checks the committed receipts against what
// was sent and what was refused.
class Clients final : public HostObserver {
 public:
  Clients(HostEnvironment& environment, const Hosts& hosts, Traders& traders, Statistics& statistics);

  void observe_envelope(Host& host, const Envelope& envelope) override;
  void check_committed_block(const ExecutedBlock& block);

  // Submits to random hosts from now on, once in each `mean_interval` on average.
  void start_load(Duration mean_interval);
  // The default is the longest that a block accepts whose time is max_clock_skew_ms behind the host's clock.
  void set_request_lifetime(Duration lifetime) { request_lifetime_ms_ = lifetime / 1ms; }
  // Lets a request execute that was not submitted through this class.
  void record_request(const RequestId& request_id) { ++requests_[request_id].live_count; }
  // Signs a request that may execute, for a test that puts it in a batch itself.
  [[nodiscard]] EncodedRequest sign_unsubmitted_request(std::size_t action_count);
  void submit_entries(Host& host, std::vector<SubmitRequests::Entry> entries);
  // Submits new requests to a running host and returns the id of the last.
  RequestId submit_requests(Host& host, std::size_t request_count, std::size_t actions_per_request);
  // Submits an order that no block may skip, because its account is funded by then.
  RequestId submit_probe_order(Host& host);
  // The block that executed the request, if one has.
  [[nodiscard]] std::optional<Height> find_height(const RequestId& request_id) const;
  [[nodiscard]] bool is_refused(const RequestId& request_id) const { return !requests_.contains(request_id); }

 private:
  struct RequestRecord {
    // Submissions that no honest host has refused. The record is erased when none is left.
    std::size_t live_count = 0;
    std::optional<Height> height;
  };

  [[nodiscard]] UnixTimeMs choose_expiry_ms(const Host& host) const;
  [[nodiscard]] EncodedRequest generate_request(const Host& host, std::size_t action_count);
  void check_receipt(const ExecutionHeader& header, const Receipt& receipt);
  void check_event(const exchange::Event& event);
  void check_sequence(std::string_view name, std::uint64_t& last_number, std::uint64_t number);

  Simulator& simulator_;
  const Chain& chain_;
  const Hosts& hosts_;
  Traders& traders_;
  Statistics& statistics_;
  UnixTimeMs request_lifetime_ms_ =
      chain_.get_genesis().max_request_lifetime_ms - chain_.get_genesis().max_clock_skew_ms;
  boost::unordered_flat_map<RequestId, RequestRecord> requests_;
  boost::unordered_flat_map<std::uint64_t, std::vector<RequestId>> unanswered_submissions_;
  std::deque<SubmitRequests::Entry> recent_entries_;
  std::vector<RequestId> probe_deposit_ids_;
  std::uint64_t next_submission_id_ = 0;
  std::uint64_t last_order_id_ = 0;
  std::uint64_t last_trade_id_ = 0;
  std::map<exchange::AccountId, std::uint64_t> last_account_sequences_;
};

}  // namespace furrow::sim
