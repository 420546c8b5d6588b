#include "common/metrics.h"

#include <algorithm>

namespace furrow {
namespace {

constexpr double kMicrosecondsPerSecond = 1e6;

std::string wrap_labels(const std::string& labels) { return labels.empty() ? "" : "{" + labels + "}"; }

}  // namespace

void DurationHistogram::record_duration(Duration duration) {
  const auto* bound = std::lower_bound(kUpperBoundsUs.begin(), kUpperBoundsUs.end(), duration.count());
  bucket_counts_.at(bound - kUpperBoundsUs.begin()).add();
  sum_us_.add(duration.count());
}

void DurationHistogram::render_samples(const std::string& name, const std::string& labels, std::string& text) const {
  std::int64_t count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    count += bucket_counts_.at(index).get();
    const std::string bound =
        index < kUpperBoundsUs.size()
            ? fmt::to_string(static_cast<double>(kUpperBoundsUs.at(index)) / kMicrosecondsPerSecond)
            : "+Inf";
    text += fmt::format("{}_bucket{{{}{}le=\"{}\"}} {}\n", name, labels, labels.empty() ? "" : ",", bound, count);
  }
  text += fmt::format("{0}_sum{1} {2}\n{0}_count{1} {3}\n", name, wrap_labels(labels),
                      static_cast<double>(sum_us_.get()) / kMicrosecondsPerSecond, count);
}

template <typename T>
T& MetricRegistry::get_series(std::string_view type, std::string_view name, std::string_view help,
                              std::string_view labels) {
  const std::lock_guard lock{mutex_};
  Family& family = families_[fmt::format("furrow_{}", name)];
  family.type = type;
  family.help = help;
  return std::get<T>(family.series.try_emplace(std::string{labels}, std::in_place_type<T>).first->second);
}

Metric& MetricRegistry::get_counter(std::string_view name, std::string_view help, std::string_view labels) {
  return get_series<Metric>("counter", name, help, labels);
}

Metric& MetricRegistry::get_gauge(std::string_view name, std::string_view help, std::string_view labels) {
  return get_series<Metric>("gauge", name, help, labels);
}

DurationHistogram& MetricRegistry::get_histogram(std::string_view name, std::string_view help,
                                                 std::string_view labels) {
  return get_series<DurationHistogram>("histogram", name, help, labels);
}

std::string MetricRegistry::render_text() const {
  const std::lock_guard lock{mutex_};
  std::string text;
  for (const auto& [name, family] : families_) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help, family.type);
    for (const auto& [labels, series] : family.series) {
      if (const auto* metric = std::get_if<Metric>(&series)) {
        text += fmt::format("{}{} {}\n", name, wrap_labels(labels), metric->get());
      } else {
        std::get<DurationHistogram>(series).render_samples(name, labels, text);
      }
    }
  }
  return text;
}

}  // namespace furrow
