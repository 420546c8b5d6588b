#pragma once

#include <cstddef>

namespace furrow::sim {

// Counts the live bytes that operator new allocated while the account was current, whoever frees them. The simulator
// replaces the global operator new for this. Under a sanitizer it does not, and every account stays at zero.
class HeapAccount {
 public:
  struct Counter;

  // Makes an account, or none, current on this thread for its lifetime.
  class Scope {
   public:
    explicit Scope(HeapAccount* account);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    Counter* previous_;
  };

  HeapAccount();
  HeapAccount(const HeapAccount&) = delete;
  HeapAccount& operator=(const HeapAccount&) = delete;
  ~HeapAccount();

  [[nodiscard]] std::size_t get_live_bytes() const;

 private:
  Counter* counter_;  // Freed with the account or its last allocation, whichever lives longer.
};

}  // namespace furrow::sim
