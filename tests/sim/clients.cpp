#include "sim/clients.h"

namespace furrow::sim {
namespace {

constexpr std::size_t kMaxRecentEntryCount = 32;

}  // namespace

Clients::Clients(HostEnvironment& environment, const Hosts& hosts, Traders& traders, Statistics& statistics)
    : simulator_{environment.simulator},
      chain_{environment.chain},
      hosts_{hosts},
      traders_{traders},
      statistics_{statistics} {}

void Clients::start_load(Duration mean_interval) {
  Random& random = simulator_.get_random();
  simulator_.schedule_after(random.draw_duration(0us, 2 * mean_interval), [=, this] { start_load(mean_interval); });
  Host& host = *random.draw_element(hosts_);
  if (!host.is_running() || host.is_paused()) return;
  if (!recent_entries_.empty() && random.draw_chance(15)) {
    return submit_entries(host, {random.draw_element(recent_entries_)});
  }
  const std::size_t request_count = random.draw_between(1, 3);
  submit_requests(host, request_count, random.draw_between(1, 3));
}

UnixTimeMs Clients::choose_expiry_ms(const Host& host) const {
  return host.read_clock().unix_ms + request_lifetime_ms_;
}

EncodedRequest Clients::generate_request(const Host& host, std::size_t action_count) {
  return traders_.generate_request(chain_.get_id(), host.read_clock().unix_ms, choose_expiry_ms(host), action_count,
                                   simulator_.get_random());
}

RequestId Clients::submit_probe_order(Host& host) {
  std::vector<SubmitRequests::Entry> entries;
  if (std::ranges::none_of(probe_deposit_ids_, [&](const RequestId& id) { return find_height(id).has_value(); })) {
    entries.push_back({traders_.sign_probe_deposit(chain_.get_id(), choose_expiry_ms(host))});
    probe_deposit_ids_.push_back(entries.back().request.id);
  }
  entries.push_back({traders_.sign_probe_order(chain_.get_id(), choose_expiry_ms(host))});
  const RequestId request_id = entries.back().request.id;
  submit_entries(host, std::move(entries));
  return request_id;
}

EncodedRequest Clients::sign_unsubmitted_request(std::size_t action_count) {
  EncodedRequest request = generate_request(*hosts_.front(), action_count);
  record_request(request.id);
  return request;
}

RequestId Clients::submit_requests(Host& host, std::size_t request_count, std::size_t actions_per_request) {
  std::vector<SubmitRequests::Entry> entries;
  while (entries.size() < request_count) entries.push_back({generate_request(host, actions_per_request)});
  recent_entries_.push_back(entries.back());
  if (recent_entries_.size() > kMaxRecentEntryCount) recent_entries_.pop_front();
  submit_entries(host, std::move(entries));
  return recent_entries_.back().request.id;
}

void Clients::submit_entries(Host& host, std::vector<SubmitRequests::Entry> entries) {
  std::vector<RequestId>& request_ids = unanswered_submissions_[++next_submission_id_];
  for (const SubmitRequests::Entry& entry : entries) {
    request_ids.push_back(entry.request.id);
    record_request(entry.request.id);
  }
  host.get_outbox().send<MempoolInput>(SubmitRequests{next_submission_id_, std::move(entries)});
}

std::optional<Height> Clients::find_height(const RequestId& request_id) const {
  const auto entry = requests_.find(request_id);
  return entry == requests_.end() ? std::nullopt : entry->second.height;
}

void Clients::observe_envelope(Host& host, const Envelope& envelope) {
  const auto* admitted = find_message<GatewayInput, RequestsAdmitted>(envelope);
  if (admitted == nullptr || host.is_byzantine()) return;
  const std::vector<RequestId> request_ids = std::move(unanswered_submissions_[admitted->submission_id]);
  unanswered_submissions_.erase(admitted->submission_id);
  if (request_ids.size() != admitted->refusals.size()) {
    return simulator_.report_violation("host {} answered a submission of {} requests with {} entries", host.get_index(),
                                       request_ids.size(), admitted->refusals.size());
  }
  for (std::size_t index = 0; index < request_ids.size(); ++index) {
    if (!admitted->refusals[index]) continue;
    ++statistics_.refused_requests;
    RequestRecord& record = requests_[request_ids[index]];
    if (--record.live_count > 0) continue;
    if (record.height) simulator_.report_violation("request {} executed and was then refused", request_ids[index]);
    requests_.erase(request_ids[index]);
  }
}

void Clients::check_committed_block(const ExecutedBlock& block) {
  const ExecutionHeader& header = block.committed.header;
  if (!for_each_encoded<Receipt>(block.results->pages.bytes,
                                 [&](const Receipt& entry) { check_receipt(header, entry); })) {
    simulator_.report_violation("the results of height {} are malformed", header.height);
  }
}

void Clients::check_receipt(const ExecutionHeader& header, const Receipt& receipt) {
  for_each_encoded<exchange::Event>(receipt.encoded_events, [&](const exchange::Event& event) { check_event(event); });
  if (!receipt.request_id) return;
  const RequestId& request_id = *receipt.request_id;
  ++statistics_.executed_requests;
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) return simulator_.report_violation("refused or forged request {} executed", request_id);
  if (std::exchange(entry->second.height, header.height)) {
    simulator_.report_violation("at most once: request {} executed again at height {}", request_id, header.height);
  }
  if (header.time_ms > get_expiry_ms(request_id)) {
    simulator_.report_violation("expiry: request {} executed at time_ms {}", request_id, header.time_ms);
  }
}

void Clients::check_event(const exchange::Event& event) {
  exchange::for_each_account(event, [&](exchange::AccountId account, exchange::AccountSequence sequence) {
    check_sequence("account sequence", last_account_sequences_[account], sequence.value);
  });
  std::visit(Overloaded{[&](const exchange::OrderPlaced& placed) {
                          check_sequence("order id", last_order_id_, placed.order_id.value);
                        },
                        [&](const exchange::OrderReplaced& replaced) {
                          if (replaced.order_id == replaced.old_order_id) return;
                          check_sequence("order id", last_order_id_, replaced.order_id.value);
                        },
                        [&](const exchange::Fill& fill) {
                          ++statistics_.fills;
                          check_sequence("trade id", last_trade_id_, fill.trade_id.value);
                        },
                        [&](const exchange::AccountLiquidated&) { ++statistics_.liquidations; },
                        [&](const exchange::FundingApplied&) { ++statistics_.funding_events; }, [](const auto&) {}},
             event);
}

void Clients::check_sequence(std::string_view name, std::uint64_t& last_number, std::uint64_t number) {
  if (number != last_number + 1) simulator_.report_violation("sequence: {} {} follows {}", name, number, last_number);
  last_number = number;
}

}  // namespace furrow::sim
