#include "workload/population.h"

#include <cmath>
#include <numeric>

namespace furrow::workload {
namespace {

constexpr double kZipfExponent = 1.1;
// Concentrating the book keeps the preload short: it takes at least one signature per maker.
constexpr std::uint32_t kMeanSlotsPerMaker = 100;
constexpr std::uint32_t kMinMakerCount = 16;
// Each trade key takes a signature in the preload. With a million accounts, these keys sign 82% of the flow.
constexpr std::uint32_t kAccountsPerTradeKey = 100;
constexpr std::uint32_t kOrdersPerIdleAccount = 20;
constexpr exchange::Amount kBaseDeposit = 20'000'000'000;
constexpr double kBusiestAccountDeposit = 1e15;
// A slot's ids stay below 2^53 and, except in generation 0, above those of transient orders.
constexpr unsigned kGenerationShift = 48;
constexpr unsigned kGenerationCount = 32;

std::uint64_t get_slot_index(exchange::ClientOrderId id) { return id.value % (1ULL << kGenerationShift) - 1; }

double get_zipf_weight(std::size_t rank) { return std::pow(static_cast<double>(rank + 1), -kZipfExponent); }

// Returns `count` Zipf weights whose sum is `total`.
std::vector<double> make_zipf_weights(std::size_t count, double total) {
  std::vector<double> weights(count);
  for (std::size_t rank = 0; rank < count; ++rank) weights[rank] = get_zipf_weight(rank);
  const double scale = total / std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight *= scale;
  return weights;
}

std::vector<double> make_market_weights(std::size_t market_count, double hot_market_share) {
  if (hot_market_share == 0) return make_zipf_weights(market_count, 1);
  std::vector<double> weights = make_zipf_weights(market_count - 1, 1 - hot_market_share);
  weights.insert(weights.begin(), hot_market_share);
  return weights;
}

std::uint32_t count_idle_orders(const WorkloadOptions& options) {
  return static_cast<std::uint32_t>(std::llround(options.resting_order_count * options.idle_order_share));
}

std::vector<std::uint32_t> make_slot_offsets(const WorkloadOptions& options) {
  const std::uint32_t total_slot_count = options.resting_order_count - count_idle_orders(options);
  const std::uint32_t maker_count =
      std::min(options.account_count, std::max(kMinMakerCount, total_slot_count / kMeanSlotsPerMaker));
  std::vector<std::uint32_t> offsets{0};
  double slot_total = 0;
  for (const double slot_count : make_zipf_weights(maker_count, total_slot_count)) {
    slot_total += slot_count;
    offsets.push_back(static_cast<std::uint32_t>(std::llround(slot_total)));
  }
  return offsets;
}

}  // namespace

WorkloadOptions make_realistic(WorkloadOptions options) {
  options.idle_order_share = 0.9;
  options.leveraged_account_count = options.account_count / 10;
  options.quantity_step = 150;
  options.standing_distance_factor = 10;
  return options;
}

Result<void> validate_options(const WorkloadOptions& options) {
  if (options.shard_index >= options.shard_count) {
    return make_error("shard_index={} must be below shard_count={}", options.shard_index, options.shard_count);
  }
  if (options.account_count < options.shard_count) {
    return make_error("account_count={} must be at least shard_count={}", options.account_count, options.shard_count);
  }
  if (!(options.hot_market_share >= 0 && options.hot_market_share <= 1)) {
    return make_error("hot_market_share={} must be from 0 to 1", options.hot_market_share);
  }
  if (!(options.idle_order_share >= 0 && options.idle_order_share <= 1)) {
    return make_error("idle_order_share={} must be from 0 to 1", options.idle_order_share);
  }
  return {};
}

Population::Population(const WorkloadOptions& options, const exchange::ExchangeConfig& config)
    : options_{options},
      min_collateral_{exchange::convert_micros(
          config, config.resource_prices.entry_fee_micros + (3 * config.resource_prices.min_position_margin_micros))},
      market_distribution_{make_market_weights(config.markets.size(), options.hot_market_share)},
      slot_offsets_{make_slot_offsets(options)},
      slot_cursors_(slot_offsets_.size()),
      vacancies_(slot_offsets_.back()),
      generations_(slot_offsets_.back()) {
  for (const auto& market : config.markets) initial_prices_.push_back(market.initial_price);
  const std::vector<double> weights = make_zipf_weights(options.account_count, 1);
  for (AccountIndex account = 0; account + 1 < slot_offsets_.size(); ++account) {
    if (get_slot_count(account) > 0) maker_share_ += weights[account];
  }
  std::vector<double> shard_weights;
  for (const AccountIndex account : list_accounts()) shard_weights.push_back(weights[account]);
  shard_share_ = options.shard_count == 1 ? 1 : std::accumulate(shard_weights.begin(), shard_weights.end(), 0.0);
  account_distribution_ = boost::random::discrete_distribution<std::uint32_t>{shard_weights};
  Random random{slot_offsets_.back()};
  slot_markets_.resize(options.is_client_flow ? slot_offsets_.back() : 0);
  std::ranges::generate(slot_markets_, [&] { return draw_market(random); });
}

bool Population::has_trade_key(AccountIndex account) const {
  return options_.is_client_flow &&
         (get_slot_count(account) > 0 || account < options_.account_count / kAccountsPerTradeKey);
}

std::vector<AccountIndex> Population::list_accounts() const {
  std::vector<AccountIndex> accounts;
  for (AccountIndex account = options_.shard_index; account < options_.account_count; account += options_.shard_count) {
    accounts.push_back(account);
  }
  return accounts;
}

exchange::Amount Population::get_deposit_amount(AccountIndex account) const {
  return kBaseDeposit + static_cast<exchange::Amount>(kBusiestAccountDeposit * get_zipf_weight(account));
}

AccountIndex Population::draw_account(Random& random) const {
  return account_distribution_(random) * options_.shard_count + options_.shard_index;
}

exchange::MarketId Population::draw_market(Random& random) const {
  return {static_cast<std::uint16_t>(market_distribution_(random))};
}

std::uint32_t Population::get_slot_count(AccountIndex account) const {
  return account + 1 < slot_offsets_.size() ? slot_offsets_[account + 1] - slot_offsets_[account] : 0;
}

exchange::ClientOrderId Population::get_slot(AccountIndex account, std::uint32_t slot_index) const {
  return {std::uint64_t{slot_offsets_[account]} + slot_index + 1};
}

exchange::ClientOrderId Population::take_next_slot(AccountIndex account) {
  // A prime stride visits every slot once per cycle, but not in the order of the preload, which would flatter caches.
  constexpr std::uint64_t kStride = 2'654'435'761;
  const std::uint64_t use_count = slot_cursors_[account].fetch_add(1, std::memory_order_relaxed);
  const exchange::ClientOrderId slot = get_slot(account, use_count * kStride % get_slot_count(account));
  const std::uint64_t generation = generations_[get_slot_index(slot)].load(std::memory_order_relaxed);
  return {slot.value + (generation << kGenerationShift)};
}

std::pair<exchange::MarketId, exchange::Side> Population::get_slot_book(exchange::ClientOrderId slot) const {
  const std::uint64_t index = get_slot_index(slot);
  return {slot_markets_[index], index % 2 == 0 ? exchange::Side::buy : exchange::Side::sell};
}

std::uint32_t Population::get_idle_order_count(AccountIndex account) const {
  const std::uint32_t order_count = count_idle_orders(options_);
  const std::uint32_t idle_account_count = std::clamp(order_count / kOrdersPerIdleAccount, 1U, options_.account_count);
  const std::uint32_t rank = options_.account_count - 1 - account;
  return rank < idle_account_count ? (order_count + rank) / idle_account_count : 0;
}

void Population::record_failed_action(const exchange::Action& action, std::optional<exchange::RejectReason> reason) {
  const auto* order = std::get_if<exchange::PlaceOrder>(&action);
  if (order == nullptr || reason == exchange::RejectReason::duplicate_client_order_id) return;
  const std::uint64_t index = get_slot_index(order->client_order_id);
  const std::uint64_t generation = order->client_order_id.value >> kGenerationShift;
  if (index >= vacancies_.size() || generation != generations_[index].load(std::memory_order_relaxed)) return;
  vacancies_[index].store(true, std::memory_order_relaxed);
  if (reason == exchange::RejectReason::already_cancelled) {
    generations_[index].store((generation + 1) % kGenerationCount, std::memory_order_relaxed);
  }
}

bool Population::take_vacancy(exchange::ClientOrderId slot) {
  std::atomic<bool>& vacancy = vacancies_[get_slot_index(slot)];
  return vacancy.load(std::memory_order_relaxed) && vacancy.exchange(false, std::memory_order_relaxed);
}

}  // namespace furrow::workload
