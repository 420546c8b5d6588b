#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

#include "common/standard_error.h"

namespace furrow {

void abort_on_failed_assertion(const char* condition, const char* file, int line, const std::string& message) {
  if (wait_for_standard_error())
    fmt::print(stderr, "{}:{}: assertion failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace furrow
