#pragma once

#include "exchange/fill_check.h"
#include "exchange_api/actions.h"

namespace furrow::exchange {

[[nodiscard]] inline bool has_loss_limit(const Account& account) {
  return account.trade_key_loss_limit_ppm != kNoLossLimitPpm;
}

// Returns what a fill takes from the loss budget of `account`, whose position has `size`. The lots that it opens prepay
// the taker fee and some slippage of their close, and those that it closes get that back. So a close near the mark
// price needs no budget, and yet a round trip pays its whole loss. A rebate is no gain, or it could pay for any loss.
[[nodiscard]] inline Int128 compute_budgeted_loss(const Account& account, const FillTerms& terms, SignedQuantity size,
                                                  const MarketConfig& market, std::int64_t mark_price) {
  constexpr std::uint32_t kLimitPerSlippage = 50;  // A position of 10x prepays a fifth of the limit for slippage.
  const std::int64_t prepaid_ppm =
      std::int64_t{market.taker_fee_ppm} + (account.trade_key_loss_limit_ppm / kLimitPerSlippage);
  const Int128 growth_lots = std::abs(size + terms.get_size_change()) - std::abs(size);
  return terms.loss - std::min<Int128>(terms.fee, 0) + apply_rate(growth_lots * mark_price, prepaid_ppm);
}

// What the orders of an account's trade keys may still lose against the mark prices, at one equity and time.
//
// The losses are recorded in two sums, each of which counts in full for a day after its last loss. So no 24 hours have
// more than the limit. Version 5 has one sum, which falls continuously.
class LossBudget {
 public:
  LossBudget(const Account& account, Int128 equity, const Globals& globals)
      : limit_{saturate_amount(std::max<Int128>(equity, 0) * account.trade_key_loss_limit_ppm / kPartsPerMillion)},
        time_ms_{globals.time_ms},
        has_two_sums_{globals.has_rules(6)} {
    // A loss lowers the limit, but stays recorded in full. Otherwise a smaller gain would refill it, again and again.
    const UnixTimeMs elapsed_ms = std::min(time_ms_ - account.trade_key_loss_time_ms, kRefillMs);
    if (has_two_sums_) {
      spent_ = elapsed_ms < kRefillMs ? account.trade_key_loss : 0;
      earlier_spent_ = time_ms_ - account.earlier_key_loss_time_ms < kRefillMs ? account.earlier_key_loss : 0;
    } else {
      const Int128 daily_refill = std::max(limit_, account.trade_key_loss);
      spent_ = saturate_amount(std::max<Int128>(account.trade_key_loss - (daily_refill * elapsed_ms / kRefillMs), 0));
    }
  }

  [[nodiscard]] Amount get_remaining_amount() const {
    return saturate_amount(std::max<Int128>(Int128{limit_} - spent_ - earlier_spent_, 0));
  }
  // `loss` is negative for a gain.
  void charge_loss(Account& account, Int128 loss) const {
    Int128 sum = spent_ + loss;
    if (has_two_sums_ && loss > 0 && earlier_spent_ == 0) {
      account.earlier_key_loss = spent_;
      account.earlier_key_loss_time_ms = account.trade_key_loss_time_ms;
      sum = loss;
    } else if (sum < 0) {
      account.earlier_key_loss = saturate_amount(std::max<Int128>(earlier_spent_ + sum, 0));
    }
    account.trade_key_loss = saturate_amount(std::max<Int128>(sum, 0));
    if (loss > 0 || !has_two_sums_) account.trade_key_loss_time_ms = time_ms_;
  }

 private:
  static constexpr UnixTimeMs kRefillMs = 86'400'000;

  Amount limit_;
  UnixTimeMs time_ms_;
  bool has_two_sums_;
  Amount spent_ = 0;
  Amount earlier_spent_ = 0;
};

}  // namespace furrow::exchange
