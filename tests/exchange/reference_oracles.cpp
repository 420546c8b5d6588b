#include "reference_model.h"

namespace furrow::exchange {

void ReferenceModel::update_oracle_price(ModelMarket& market) {
  if (market.is_delisted) {
    market.has_new_report = false;
    return;
  }
  const MarketInfo previous = market.info;
  const bool was_disputed = market.is_disputed;
  if (std::exchange(market.has_new_report, false)) {
    evaluate_reports(market);
    if (market.valid_until_ms) update_disputes(market, previous.oracle_price.value);
  }
  if (market.valid_until_ms) market.info.is_stale = now_ms_ > *market.valid_until_ms;
  if (!market.info.is_stale) market.stale_seconds = 0;
  if ((market.info != previous || market.is_disputed != was_disputed) && get_open_interest(previous.market) == 0)
    market.info.mark_price = market.info.oracle_price;
  if (market.info.mark_price == previous.mark_price && market.info.is_stale == previous.is_stale) return;
  events_.emplace_back(MarkPriceUpdated{previous.market, market.info.mark_price, market.info.is_stale});
}

void ReferenceModel::evaluate_reports(ModelMarket& market) const {
  std::vector<std::pair<std::int64_t, UnixTimeMs>> reports;  // The price and the end of its validity.
  for (const auto& [key, oracle] : market.oracles) {
    const UnixTimeMs end_ms = oracle.publish_ms + config_.max_oracle_age_ms;
    if (end_ms >= now_ms_) reports.emplace_back(oracle.price, end_ms);
  }
  const std::size_t majority = (config_.oracle_keys.size() / 2) + 1;
  if (reports.size() < majority) return;
  std::ranges::sort(reports);
  const std::int64_t low = reports[reports.size() - majority].first;
  const std::int64_t high = reports[majority - 1].first;
  const std::int64_t price =
      market.valid_until_ms ? std::clamp<std::int64_t>(market.info.oracle_price.value, low, high) : (low + high) / 2;
  const Integer tolerance = apply_rate(price, config_.markets[market.info.market.value].oracle_tolerance_ppm);
  if (rules_version_ >= 6 && !market.valid_until_ms && reports.size() < config_.oracle_keys.size() &&
      10 * (high - low) > tolerance)
    return;
  std::multiset<UnixTimeMs, std::greater<>> ends_ms;
  for (const auto& [reported_price, end_ms] : reports) {
    if (std::abs(reported_price - price) <= tolerance) ends_ms.insert(end_ms);
  }
  if (ends_ms.size() < majority && !market.valid_until_ms) return;
  market.info.oracle_price = {static_cast<std::uint32_t>(price)};
  market.valid_until_ms = ends_ms.size() < majority ? 0 : *std::next(ends_ms.begin(), majority - 1);
}

bool ReferenceModel::is_far(const ModelMarket& market, std::int64_t price, std::int64_t reference_price,
                            int percent) const {
  const MarketConfig& config = config_.markets[market.info.market.value];
  const Integer threshold =
      apply_rate(reference_price, std::min(config.maintenance_margin_ppm, config.oracle_tolerance_ppm));
  return 100 * std::abs(price - reference_price) > percent * threshold;
}

void ReferenceModel::store_report(ModelMarket& market, std::int64_t price, UnixTimeMs publish_ms) const {
  ModelOracle& oracle = market.oracles.try_emplace(request_->signer, ModelOracle{.anchor_price = price}).first->second;
  if (publish_ms < oracle.publish_ms) return;
  market.has_new_report = true;
  oracle.price = price;
  oracle.publish_ms = publish_ms;
  oracle.receive_ms = now_ms_;
  if (!market.valid_until_ms || (rules_version_ >= 6 && market.is_delisted) ||
      !is_far(market, price, market.info.oracle_price.value)) {
    if (!oracle.disputed_price) oracle.start_ms = now_ms_;
    oracle.claimed_price.reset();
  } else if (can_dispute(oracle) && (!oracle.claimed_price || is_far(market, price, *oracle.claimed_price) ||
                                     now_ms_ >= oracle.cooldown_end_ms)) {
    oracle.claim_ms = oracle.start_ms = now_ms_;
    oracle.claimed_price = price;
    oracle.disputed_price = market.info.oracle_price.value;
  }
}

bool ReferenceModel::can_dispute(const ModelOracle& oracle) const {
  return !oracle.disputed_price && oracle.cooldown_end_ms <= now_ms_ + 1'050'000 &&
         oracle.publish_ms + config_.max_oracle_age_ms >= now_ms_;
}

bool ReferenceModel::is_answered(const ModelMarket& market, const ModelOracle& oracle) const {
  const auto is_answer = [&](const auto& entry) {
    const ModelOracle& other = entry.second;
    if (&other == &oracle || is_far(market, other.price, market.info.oracle_price.value)) return false;
    return !is_far(market, oracle.price, other.price) ||
           (other.receive_ms >= oracle.start_ms &&
            std::min(other.receive_ms, other.publish_ms) > oracle.claim_ms + 2'000);
  };
  return 2 * std::ranges::count_if(market.oracles, is_answer) > std::ssize(config_.oracle_keys);
}

void ReferenceModel::update_disputes(ModelMarket& market, std::int64_t old_price) const {
  const std::int64_t price = market.info.oracle_price.value;
  std::size_t moved_count = 0;
  market.is_disputed = false;
  for (auto& [key, oracle] : market.oracles) {
    moved_count += is_far(market, oracle.price, oracle.anchor_price, 50) ? 1 : 0;
    const bool is_report_far = is_far(market, oracle.price, price);
    if (is_report_far && !is_far(market, oracle.price, old_price) && can_dispute(oracle) &&
        !is_answered(market, oracle)) {
      oracle.start_ms = now_ms_;
      oracle.disputed_price = price;
    }
    if (!oracle.disputed_price) continue;
    const UnixTimeMs duration_ms = std::min<UnixTimeMs>(now_ms_ - oracle.start_ms, 20'000);
    const bool is_unconfirmed = is_far(market, oracle.price, *oracle.disputed_price) &&
                                is_far(market, oracle.price, price, 40) && duration_ms < 20'000;
    if ((is_report_far || is_unconfirmed) && !is_answered(market, oracle)) {
      market.is_disputed = true;
      continue;
    }
    if (is_far(market, price, *std::exchange(oracle.disputed_price, {}))) continue;
    if (duration_ms == 0 || std::exchange(oracle.has_free_dispute, false)) continue;
    oracle.previous_cooldown_end_ms = std::max(oracle.cooldown_end_ms, now_ms_);
    oracle.cooldown_end_ms = oracle.previous_cooldown_end_ms + (300 * duration_ms);
  }
  if (2 * moved_count <= config_.oracle_keys.size()) return;
  for (auto& [key, oracle] : market.oracles) {
    oracle.anchor_price = oracle.price;
    if (!oracle.disputed_price && oracle.cooldown_end_ms > std::max(oracle.previous_cooldown_end_ms, now_ms_)) {
      oracle.cooldown_end_ms = oracle.previous_cooldown_end_ms;
    } else {
      oracle.has_free_dispute = true;
    }
  }
}

}  // namespace furrow::exchange
