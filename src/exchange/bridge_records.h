#pragma once

#include <vector>

#include "exchange_api/events.h"

namespace furrow::exchange {

// One block's WithdrawalRecorded and DepositRecorded events. They wait for the end of the block, so that the receipts
// of Withdraw and DepositOnce hold only events that every client decodes, and a bridge needs few pages of results.
class BridgeRecords {
 public:
  // It also frees the buffer, which a block of deposits makes large.
  void begin_block() { records_ = std::vector<Event>{}; }
  void add_record(const Event& record) { records_.push_back(record); }
  void end_block(std::vector<Event>& events) const { events.insert(events.end(), records_.begin(), records_.end()); }

 private:
  std::vector<Event> records_;
};

}  // namespace furrow::exchange
