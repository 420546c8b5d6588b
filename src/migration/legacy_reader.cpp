#include "migration/legacy_reader.h"

#include "migration/copy_members.h"
#include "protocol/request.h"

namespace furrow::migration {
namespace {

using namespace exchange;

class LegacyReader final : public ExchangeReader {
 public:
  LegacyReader(std::shared_ptr<const ExchangeConfig> config,
               std::shared_ptr<const frozen::exchange::ExchangeReader> reader)
      : config_{std::move(config)}, reader_{std::move(reader)} {}

  // The request will execute under the current rules, whose allowance this state cannot give.
  [[nodiscard]] RequestAdmission check_request(const RequestBody& request, UnixTimeMs /*time_ms*/,
                                               std::uint32_t /*pending_cost*/) const override {
    if (is_system_key(*config_, request.signer) && std::ranges::all_of(request.actions, is_system_action)) return {};
    const std::optional<AccountId> id = find_account_id(get_account_key(request));
    if (!id) return {.refusal = RejectReason::unknown_account};
    if (get_account_key(request) != request.signer &&
        std::ranges::count(reader_->find_account(*id)->trade_keys, request.signer) == 0)
      return {.refusal = RejectReason::unauthorized};
    return {.account = id};
  }

  [[nodiscard]] std::optional<AccountId> find_account_id(const PublicKey& key) const override {
    return reader_->find_account_id(key);
  }
  [[nodiscard]] std::optional<AccountInfo> find_account(AccountId account) const override {
    return convert_record<std::optional<AccountInfo>>(reader_->find_account(account));
  }
  [[nodiscard]] OrderPage list_open_orders(AccountId account, ClientOrderId cursor, std::size_t limit) const override {
    return convert_record<OrderPage>(reader_->list_open_orders(account, cursor, limit));
  }
  [[nodiscard]] std::optional<OrderInfo> find_order(OrderId order_id) const override {
    return convert_record<std::optional<OrderInfo>>(reader_->find_order(order_id));
  }
  [[nodiscard]] std::optional<OrderInfo> find_client_order(AccountId account, ClientOrderId id) const override {
    return convert_record<std::optional<OrderInfo>>(reader_->find_client_order(account, id));
  }
  [[nodiscard]] std::optional<BookInfo> find_book(MarketId market, std::size_t depth) const override {
    return convert_record<std::optional<BookInfo>>(reader_->find_book(market, depth));
  }
  [[nodiscard]] std::vector<MarketInfo> list_markets() const override {
    return convert_record<std::vector<MarketInfo>>(reader_->list_markets());
  }
  [[nodiscard]] ExchangeTotals get_totals() const override {
    return convert_record<ExchangeTotals>(reader_->get_totals());
  }

 private:
  std::shared_ptr<const ExchangeConfig> config_;
  std::shared_ptr<const frozen::exchange::ExchangeReader> reader_;
};

}  // namespace

std::shared_ptr<const ExchangeReader> adapt_reader(std::shared_ptr<const ExchangeConfig> config,
                                                   std::shared_ptr<const frozen::exchange::ExchangeReader> reader) {
  return std::make_shared<LegacyReader>(std::move(config), std::move(reader));
}

}  // namespace furrow::migration
