#pragma once

#include "exchange_api/config.h"
#include "protocol/request.h"
#include "sim/fake_signature.h"
#include "simulated_disk/random.h"

namespace furrow::sim {

// A few thinly funded accounts that trade a few markets at a few prices while the oracle moves the mark price, so that
// a short run has fills, conflicting cancels and replaces, funding and liquidations.
class Traders {
 public:
  Traders();

  [[nodiscard]] exchange::ExchangeConfig make_exchange_config() const;
  // `action_count` applies to traders' requests; the bridge and the oracle choose their own.
  [[nodiscard]] EncodedRequest generate_request(const Hash& chain_id, UnixTimeMs now_ms, UnixTimeMs expiry_ms,
                                                std::size_t action_count, Random& random);

  // A deposit for an account that places only probe orders, and an order of that account that never rests.
  [[nodiscard]] EncodedRequest sign_probe_deposit(const Hash& chain_id, UnixTimeMs expiry_ms);
  [[nodiscard]] EncodedRequest sign_probe_order(const Hash& chain_id, UnixTimeMs expiry_ms);

 private:
  [[nodiscard]] exchange::Action generate_action(UnixTimeMs now_ms, Random& random) const;
  [[nodiscard]] exchange::Action generate_oracle_update(UnixTimeMs now_ms, Random& random);
  [[nodiscard]] exchange::Price draw_price(Random& random) const;

  FakeSigner bridge_{"bridge", 0};
  FakeSigner oracle_{"oracle", 0};
  FakeSigner probe_account_{"probe", 0};
  std::vector<FakeSigner> accounts_;
  std::uint32_t mid_price_;
  std::uint64_t next_nonce_ = 0;
};

}  // namespace furrow::sim
