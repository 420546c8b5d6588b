#include "messages/session_refusals.h"

#include <boost/container_hash/hash.hpp>

#include "exchange_api/subaccounts.h"

namespace furrow {

std::size_t SessionRefusals::hash_session(std::size_t source, const exchange::RequestBody& body) const {
  std::size_t hash = seed_;
  boost::hash_combine(hash, source);
  boost::hash_combine(hash, body.nonce);
  boost::hash_combine(hash, body.signer.bytes);
  boost::hash_combine(hash, exchange::get_account_key(body).bytes);
  return hash;
}

void SessionRefusals::remove_expired_records(MonotonicTime now) {
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kRecordLifetime;
  erase_if(records_, [&](const auto& entry) { return entry.second.end_time <= now; });
}

std::optional<ErrorCode> SessionRefusals::inherit_refusal(std::size_t source, const exchange::RequestBody& body,
                                                          MonotonicTime now) {
  if (records_.empty()) return std::nullopt;
  remove_expired_records(now);
  const exchange::Sequence* const sequence = exchange::find_sequence(body);
  const auto entry = sequence != nullptr ? records_.find(hash_session(source, body)) : records_.end();
  if (entry == records_.end()) return std::nullopt;
  Record& record = entry->second;
  if (record.end_time <= now || sequence->after < record.first_number || sequence->after > record.last_number)
    return std::nullopt;
  if (sequence->number > record.last_number) {
    record.last_number = sequence->number;
    record.end_time = std::min(now + kRecordLifetime, record.max_end_time);
  }
  return record.code;
}

void SessionRefusals::record_refusal(std::size_t source, const exchange::RequestBody& body, ErrorCode code,
                                     MonotonicTime now) {
  const exchange::Sequence* const sequence = exchange::find_sequence(body);
  if (sequence == nullptr) return;
  remove_expired_records(now);
  const std::size_t key = hash_session(source, body);
  if (records_.size() >= kCapacity && !records_.contains(key)) return;
  Record& record = records_[key];
  if (record.end_time <= now) record = {sequence->number, sequence->number};
  record = {std::min(record.first_number, sequence->number), std::max(record.last_number, sequence->number), code,
            now + kRecordLifetime, now + kMaxRecordLifetime};
}

void SessionRefusals::record_acceptance(std::size_t source, const exchange::RequestBody& body) {
  const exchange::Sequence* const sequence = records_.empty() ? nullptr : exchange::find_sequence(body);
  const auto entry = sequence != nullptr ? records_.find(hash_session(source, body)) : records_.end();
  if (entry == records_.end()) return;
  Record& record = entry->second;
  if (sequence->number >= record.last_number) {
    records_.erase(entry);
  } else {
    record.first_number = std::max(record.first_number, sequence->number + 1);
  }
}

}  // namespace furrow
