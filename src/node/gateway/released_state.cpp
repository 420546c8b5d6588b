#include "gateway/released_state.h"

#include <stdexcept>

namespace furrow::gateway {
namespace {

using namespace exchange;

class ReleasedState final : public CommittedState, private ExchangeReader {
 public:
  ReleasedState(const CommittedState& state, SharedState successor)
      : header_{state.get_header()}, totals_{state.get_exchange().get_totals()}, successor_{std::move(successor)} {}

  [[nodiscard]] const ExecutionHeader& get_header() const override { return header_; }
  [[nodiscard]] const ExchangeReader& get_exchange() const override { return *this; }
  [[nodiscard]] std::optional<Height> find_request_height(const RequestId& /*request_id*/) const override {
    throw_read_error();
  }
  [[nodiscard]] std::shared_ptr<const Snapshot> create_snapshot() const override { throw_read_error(); }
  [[nodiscard]] Result<SharedProver, ProofRefusal> create_prover(const StateQuery& /*query*/) const override {
    throw_read_error();
  }

 private:
  [[noreturn]] void throw_read_error() const {
    throw std::logic_error{fmt::format("the state at height {} was released", header_.height)};
  }

  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, UnixTimeMs time_ms,
                                               std::uint32_t pending_cost) const override {
    if (!successor_) return {RejectReason::unknown_account};
    return successor_->get_exchange().check_request(request, time_ms, pending_cost);
  }
  [[nodiscard]] ExchangeTotals get_totals() const override { return totals_; }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& /*key*/) const override {
    throw_read_error();
  }
  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId /*account*/) const override { throw_read_error(); }
  [[nodiscard]] OrderPage list_open_orders(AccountId /*account*/, ClientOrderId /*cursor*/,
                                           std::size_t /*limit*/) const override {
    throw_read_error();
  }
  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId /*order_id*/) const override { throw_read_error(); }
  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId /*account*/, ClientOrderId /*id*/) const override {
    throw_read_error();
  }
  [[nodiscard]] std::optional<BookInfo> find_book(MarketId /*market*/, std::size_t /*depth*/) const override {
    throw_read_error();
  }
  [[nodiscard]] std::vector<MarketInfo> list_markets() const override { throw_read_error(); }
  [[nodiscard]] const ExchangeConfig* find_config() const override { throw_read_error(); }

  ExecutionHeader header_;
  ExchangeTotals totals_;
  SharedState successor_;
};

}  // namespace

SharedState make_released_state(const CommittedState& state, SharedState successor) {
  return std::make_shared<const ReleasedState>(state, std::move(successor));
}

bool is_released(const CommittedState& state) { return dynamic_cast<const ReleasedState*>(&state) != nullptr; }

}  // namespace furrow::gateway
