#pragma once

#include "chain.h"

namespace furrow::exchange {

// Gives `Flow` tables of a few records, and turns half of its post-only orders into brackets with two exits.
template <typename Flow>
class SmallTableFlow : public Flow {
 public:
  template <typename... Arguments>
  explicit SmallTableFlow(std::uint64_t seed, Arguments... arguments)
      : Flow{seed, arguments...}, small_config_{Flow::get_config()} {
    ExchangeLimits& limits = small_config_.limits;
    limits.max_orders = this->draw_element({1U, 2U, 3U, 4U, 5U, 8U, 64U});
    limits.max_positions = this->draw_element({1U, 2U, 3U, 5U, limits.max_positions});
    limits.max_accounts = this->draw_element({3U, 6U, limits.max_accounts});
    limits.max_sessions = this->draw_element({1U, limits.max_sessions});
    limits.max_deposit_ids = this->draw_element({1U, limits.max_deposit_ids});
    limits.max_bulk_cancels_per_second = this->draw_element({1U, limits.max_bulk_cancels_per_second});
  }

  [[nodiscard]] const ExchangeConfig& get_config() const { return small_config_; }

  [[nodiscard]] TestBlock generate_block(OrderId last_order_id) {
    TestBlock block = Flow::generate_block(last_order_id);
    for (RequestBody& request : block.requests) {
      for (Action& action : request.actions) {
        const auto* order = std::get_if<PlaceOrder>(&action);
        if (order != nullptr && order->time_in_force == TimeInForce::post_only && this->draw_flag(0.5))
          action = make_bracket(*order);
      }
    }
    return block;
  }

 private:
  [[nodiscard]] static PlaceBracketOrder make_bracket(const PlaceOrder& entry) {
    const bool is_buy = entry.side == Side::buy;
    const std::uint64_t id = 1'000'000 + (2 * entry.client_order_id.value);
    return {entry.market,
            entry.side,
            entry.time_in_force,
            entry.price,
            entry.quantity,
            entry.client_order_id,
            entry.good_till_ms,
            {{TriggerKind::stop_loss, is_buy ? Price{1} : kMaxPrice, {id}},
             {TriggerKind::take_profit, is_buy ? kMaxPrice : Price{1}, {id + 1}}}};
  }

  ExchangeConfig small_config_;
};

}  // namespace furrow::exchange
