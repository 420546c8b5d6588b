#include <benchmark/benchmark.h>

#include <cmath>
#include <random>
#include <thread>

#include "crypto/ed25519.h"
#include "crypto/key_validation.h"

// One iteration is one signature check.
namespace furrow::crypto {
namespace {

constexpr std::size_t kAccountCount = 1'000'000;
constexpr std::size_t kValidatorCount = 100;
constexpr double kZipfExponent = 1.1;
constexpr std::size_t kSigningThreadCount = 8;
constexpr std::size_t kWarmupCheckCount = 3'000'000;
constexpr std::size_t kMeasuredCheckCount = 1'000'000;

struct SignedRequest {
  PublicKey public_key;
  Signature signature;
  Hash message;
};

SignedRequest sign_request(std::size_t account_index) {
  PrivateKey private_key;
  std::memcpy(private_key.data(), &account_index, sizeof account_index);
  const Ed25519Signer signer{private_key};
  SignedRequest request{.public_key = signer.get_public_key()};
  request.signature = signer.sign_message(request.message.get_view());
  return request;
}

// One request per account. Nothing caches a verdict, but a repeated request reads the same table entries, so
// verify_requests varies the message and expects those checks to fail, at the same cost.
const std::vector<SignedRequest>& get_account_requests() {
  static const auto account_requests = [] {
    std::vector<SignedRequest> requests(kAccountCount);
    std::vector<std::jthread> threads(kSigningThreadCount);
    for (std::size_t first = 0; first < kSigningThreadCount; ++first) {
      threads[first] = std::jthread{[&requests, first] {
        for (std::size_t index = first; index < kAccountCount; index += kSigningThreadCount)
          requests[index] = sign_request(index);
      }};
    }
    threads.clear();
    return requests;
  }();
  return account_requests;
}

// Generates calls whose requests are contiguous in memory, as in a batch that was just received.
class Traffic {
 public:
  Traffic(std::size_t account_count, double exponent, std::size_t call_size, std::uint64_t seed)
      : random_{seed},
        accounts_{account_count, 0.5, static_cast<double>(account_count) + 0.5,
                  [exponent](double rank) { return std::pow(rank, -exponent); }},
        requests_(call_size),
        checks_(call_size) {}

  // Returns the seconds spent in the verifier. Only every eighth request keeps its signed message.
  double verify_requests(const Verifier& verifier, benchmark::State& state) {
    const std::size_t intact_offset = random_() % 8;
    for (std::size_t index = 0; index < checks_.size(); ++index) {
      SignedRequest& request = requests_[index] = get_account_requests()[accounts_(random_)];
      if (index % 8 != intact_offset) {
        const std::uint64_t nonce = random_();
        std::memcpy(request.message.data(), &nonce, sizeof nonce);
        std::memcpy(request.signature.data() + 32, generate_response().data(), 31);
      }
      checks_[index] = {&request.public_key, &request.signature, request.message.get_view()};
    }
    const auto start = std::chrono::steady_clock::now();
    verifier.verify_signatures(checks_);
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    for (std::size_t index = 0; index < checks_.size(); ++index) {
      if (checks_[index].is_valid != (index % 8 == intact_offset)) state.SkipWithError("wrong verdict");
    }
    return elapsed.count();
  }

  // The same for one batch. It reads no table, so a repeated request costs as much as a new one of its key.
  double verify_batch(const Verifier& verifier, benchmark::State& state) {
    for (std::size_t index = 0; index < checks_.size(); ++index) {
      const SignedRequest& request = requests_[index] = get_account_requests()[accounts_(random_)];
      checks_[index] = {&request.public_key, &request.signature, request.message.get_view()};
    }
    const auto start = std::chrono::steady_clock::now();
    if (!verifier.try_verify_batch(checks_)) state.SkipWithError("the batch was not accepted");
    return std::chrono::duration<double>{std::chrono::steady_clock::now() - start}.count();
  }

  void run_benchmark(const Verifier& verifier, benchmark::State& state, std::size_t warmup_check_count) {
    for (std::size_t count = 0; count < warmup_check_count; count += checks_.size()) verify_requests(verifier, state);
    const KeyCacheStatistics before = verifier.get_key_cache_statistics();
    while (state.KeepRunningBatch(checks_.size())) state.SetIterationTime(verify_requests(verifier, state));
    const KeyCacheStatistics after = verifier.get_key_cache_statistics();
    if (state.thread_index() != 0 || after.check_count == 0) return;
    state.counters["miss_ratio"] = static_cast<double>(after.miss_count - before.miss_count) /
                                   static_cast<double>(after.check_count - before.check_count);
    state.counters["table_mib"] = static_cast<double>(after.table_bytes) / kMebibyte;
  }

 private:
  std::array<std::uint64_t, 4> generate_response() { return {random_(), random_(), random_(), random_()}; }

  std::mt19937_64 random_;
  std::discrete_distribution<std::size_t> accounts_;
  std::vector<SignedRequest> requests_;
  std::vector<SignatureCheck> checks_;
};

void verify_with_libsodium(benchmark::State& state) {
  Traffic{kValidatorCount, 0, 64, 1}.run_benchmark(*make_ed25519_verifier({.use_vector_kernel = false}), state, 0);
}
BENCHMARK(verify_with_libsodium)->UseManualTime();

void verify_uncached(benchmark::State& state) {
  Traffic traffic{kAccountCount, 0, static_cast<std::size_t>(state.range(0)), 1};
  traffic.run_benchmark(*make_ed25519_verifier({.key_cache_capacity_bytes = 0}), state, 1);
}
BENCHMARK(verify_uncached)->ArgName("call_size")->Arg(1)->Arg(64)->Arg(512)->UseManualTime();

void verify_pinned(benchmark::State& state) {
  Ed25519VerifierOptions options;
  for (std::size_t index = 0; index < kValidatorCount; ++index)
    options.pinned_keys.push_back(sign_request(index).public_key);
  Traffic traffic{kValidatorCount, 0, static_cast<std::size_t>(state.range(0)), 1};
  traffic.run_benchmark(*make_ed25519_verifier(options), state, 1);
}
BENCHMARK(verify_pinned)->ArgName("call_size")->Arg(1)->Arg(67)->Arg(512)->UseManualTime();

void verify_batches(benchmark::State& state) {
  Traffic traffic{kAccountCount, state.range(0) != 0 ? kZipfExponent : 0, static_cast<std::size_t>(state.range(1)), 1};
  const auto verifier = make_ed25519_verifier();
  while (state.KeepRunningBatch(state.range(1))) state.SetIterationTime(traffic.verify_batch(*verifier, state));
}
BENCHMARK(verify_batches)
    ->ArgNames({"zipf", "call_size"})
    ->ArgsProduct({{0, 1}, {384, 512, 1024, 2048}})
    ->UseManualTime();

std::unique_ptr<Verifier> shared_verifier;

// With several threads the reported time is the time per check of one thread divided by the thread count.
void verify_zipf(benchmark::State& state) {
  Traffic traffic{kAccountCount, kZipfExponent, static_cast<std::size_t>(state.range(1)),
                  static_cast<std::uint64_t>(state.thread_index())};
  traffic.run_benchmark(*shared_verifier, state, kWarmupCheckCount / state.threads());
}

void configure_zipf(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"cache_mib", "call_size"})->Iterations(kMeasuredCheckCount)->UseManualTime();
  benchmark->Setup([](const benchmark::State& state) {
    shared_verifier = make_ed25519_verifier({.key_cache_capacity_bytes = state.range(0) * kMebibyte});
  });
}
BENCHMARK(verify_zipf)
    ->Apply(configure_zipf)
    ->ArgsProduct({{0, 2, 4, 8, 16, 32, 64, 128}, {400}})
    ->ArgsProduct({{16}, {50, 1000}});
BENCHMARK(verify_zipf)->Apply(configure_zipf)->Args({16, 400})->Threads(4);

void sign_message(benchmark::State& state) {
  const Ed25519Signer signer{PrivateKey{}};
  const Bytes message(Hash::size());
  while (state.KeepRunning()) benchmark::DoNotOptimize(signer.sign_message(message));
}
BENCHMARK(sign_message);

void validate_account_key(benchmark::State& state) {
  std::vector<PublicKey> keys(4'096);
  for (std::size_t index = 0; index < keys.size(); ++index) keys[index] = sign_request(index).public_key;
  for (std::size_t count = 0; state.KeepRunning(); ++count)
    benchmark::DoNotOptimize(can_sign_requests(keys[count % keys.size()]));
}
BENCHMARK(validate_account_key);

}  // namespace
}  // namespace furrow::crypto
