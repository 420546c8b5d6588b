#pragma once

#include <string_view>
#include <vector>

namespace furrow::cli {

// While it exists, a SIGINT, SIGTERM, SIGHUP or SIGQUIT that ends the process first writes `message` to standard error,
// even if the process is blocked. Signals that are ignored or handled stay so. At most one instance may exist.
class InterruptionNotice {
 public:
  explicit InterruptionNotice(std::string_view message);
  InterruptionNotice(const InterruptionNotice&) = delete;
  InterruptionNotice& operator=(const InterruptionNotice&) = delete;
  ~InterruptionNotice();

 private:
  std::vector<int> handled_signals_;
};

}  // namespace furrow::cli
