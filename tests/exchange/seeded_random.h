#pragma once

#include <cstdlib>
#include <random>
#include <string>

namespace furrow::exchange {

// FURROW_EXCHANGE_SEED_COUNT lengthens the runs.
inline std::uint64_t get_seed_count() {
  const char* text = std::getenv("FURROW_EXCHANGE_SEED_COUNT");
  return text != nullptr ? std::stoull(text) : 40;
}

class SeededRandom {
 public:
  explicit SeededRandom(std::uint64_t seed) : engine_{seed} {}

  [[nodiscard]] std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
    return std::uniform_int_distribution<std::uint64_t>{minimum, maximum}(engine_);
  }
  [[nodiscard]] bool draw_flag(double probability) { return std::bernoulli_distribution{probability}(engine_); }
  template <typename T>
  [[nodiscard]] T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_integer(0, elements.size() - 1)];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace furrow::exchange
