#pragma once

#include <boost/describe/enum_to_string.hpp>
#include <boost/mp11/algorithm.hpp>
#include <vector>

#include "common/log.h"
#include "common/metrics.h"

namespace furrow::consensus {

// Counts one kind of event by its `Reason`, a described enum numbered from 0, and logs each one. Within a second of a
// line at the info level, further events with that reason are logged at the debug level.
template <typename Reason>
class EventReporter {
 public:
  EventReporter(MetricRegistry& metrics, std::string_view metric_name, std::string_view help) {
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<Reason>>([&](auto enumerator) {
      entries_.push_back({metrics.get_counter(metric_name, help, fmt::format("reason=\"{}\"", enumerator.name))});
    });
  }

  void report_event(Reason reason, std::string_view description, MonotonicTime now) {
    Entry& entry = entries_[static_cast<std::size_t>(reason)];
    entry.count.add();
    const bool is_repeated = now < entry.next_info_time;
    if (!is_repeated) entry.next_info_time = now + std::chrono::seconds{1};
    log_message(is_repeated ? LogLevel::debug : LogLevel::info, "{} ({})", description,
                boost::describe::enum_to_string(reason, ""));
  }

 private:
  struct Entry {
    Metric& count;
    MonotonicTime next_info_time = MonotonicTime::min();
  };

  std::vector<Entry> entries_;
};

}  // namespace furrow::consensus
