#include "exchange/exchange.h"

#include "exchange/account_actions.h"
#include "exchange/cancel_actions.h"
#include "exchange/liquidation.h"
#include "exchange/order_actions.h"
#include "exchange/prefetcher.h"
#include "exchange/reader.h"

namespace furrow::exchange {
namespace {

constexpr UnixTimeMs kRateWindowMs = 1000;

template <typename T, typename... Alternatives>
concept OneOf = (std::same_as<T, Alternatives> || ...);

// Authorizes and executes the actions of one request.
class RequestExecutor {
 public:
  RequestExecutor(BlockContext& block, const RequestBody& request)
      : block_{block}, request_{request}, context_{.request_expiry_ms = request.expiry_ms} {}

  // `known_account` is the account of the request's key, or nothing if it has to be looked up.
  void execute_actions(std::optional<AccountId> known_account) {
    if (request_.actions.size() > kMaxActionsPerRequest) {
      block_.events.emplace_back(ActionRejected{0, std::nullopt, RejectReason::too_many_actions});
      return;
    }
    authorize_signer(known_account);
    const ExchangeConfig& config = block_.state.config;
    const bool is_system_signer =
        request_.signer == config.bridge_key || std::ranges::count(config.oracle_keys, request_.signer) != 0;
    if (signer_rejection_ && !is_system_signer) return;
    for (const Action& action : request_.actions) {
      std::visit([&](const auto& alternative) { execute_alternative(alternative, is_cancel(action)); }, action);
      ++context_.index;
    }
  }

 private:
  void authorize_signer(std::optional<AccountId> id) {
    Accounts& accounts = block_.state.accounts;
    is_owner_ = !request_.owner || *request_.owner == request_.signer;
    if (!id) id = accounts.find_by_owner_key(kNewestLayer, get_account_key(request_));
    if (!id) {
      signer_rejection_ = RejectReason::unknown_account;
    } else if (!is_owner_ && accounts.find_by_trade_key(kNewestLayer, request_.signer) != id) {
      signer_rejection_ = RejectReason::unauthorized;
    } else {
      context_.account = accounts.mutate_account(*id);
    }
  }

  // Returns false if the account has reached its limit for this second of block time.
  bool consume_rate_limit() {
    Account& account = *context_.account.record;
    const auto window = static_cast<std::uint32_t>(block_.globals.time_ms / kRateWindowMs);
    if (std::exchange(account.rate_window, window) != window) account.rate_usage = 0;
    if (account.rate_usage >= block_.limits.max_actions_per_second) return false;
    ++account.rate_usage;
    return true;
  }

  template <OneOf<Deposit, UpdateOraclePrices> T>
  void execute_alternative(const T& action, bool /*is_rate_exempt*/) {
    if (const Rejection rejection = execute_system_action(block_, request_.signer, context_.index, action)) {
      block_.events.emplace_back(ActionRejected{context_.index, std::nullopt, *rejection});
    }
  }

  template <typename T>
  void execute_alternative(const T& action, bool is_rate_exempt) {
    if (signer_rejection_) {
      block_.events.emplace_back(ActionRejected{context_.index, std::nullopt, *signer_rejection_});
      return;
    }
    Rejection rejection;
    if (OneOf<T, Withdraw, Transfer, AddTradeKey, RevokeTradeKey> && !is_owner_) {
      rejection = RejectReason::unauthorized;
    } else if (!is_rate_exempt && !std::same_as<T, RevokeTradeKey> && !consume_rate_limit()) {
      rejection = RejectReason::rate_limited;
    } else {
      rejection = execute_action(block_, context_, action);
    }
    if (rejection)
      block_.events.emplace_back(ActionRejected{context_.index, context_.account.allocate_stamp(), *rejection});
  }

  BlockContext& block_;
  const RequestBody& request_;
  ActionContext context_;
  bool is_owner_ = false;
  Rejection signer_rejection_;
};

}  // namespace

Exchange::Exchange(const ExchangeConfig& config, state::Store& store, std::uint64_t hash_seed)
    : state_{std::make_shared<State>(config, store, SeededHasher{hash_seed})} {}

void Exchange::begin_block(Height height, UnixTimeMs time_ms, std::vector<Event>& events) {
  BlockContext block{*state_, events};
  block.globals.height = height;
  block.globals.time_ms = time_ms;
  block.globals.match_step_count = 0;
  run_timed_cancels(block);
}

void Exchange::execute_requests(std::span<const RequestBody* const> requests, std::vector<Event>& events,
                                std::vector<std::uint32_t>& event_end_offsets, std::size_t max_event_count) {
  BlockContext block{*state_, events};
  while (!requests.empty()) {
    const auto accounts = prefetch_requests(*state_, requests);
    for (std::size_t index = 0; index < accounts.size(); ++index) {
      if (events.size() < max_event_count) RequestExecutor{block, *requests[index]}.execute_actions(accounts[index]);
      event_end_offsets.push_back(static_cast<std::uint32_t>(events.size()));
    }
    requests = requests.subspan(accounts.size());
  }
}

void Exchange::apply_oracle_prices(std::vector<Event>& events) {
  state_->markets.update_mark_prices(state_->globals.get(0).time_ms, events);
}

void Exchange::apply_liquidations(std::vector<Event>& events) {
  BlockContext block{*state_, events};
  run_liquidations(block);
}

bool Exchange::is_trade_key(const PublicKey& owner, const PublicKey& signer) const {
  const std::optional<AccountId> id = state_->accounts.find_by_trade_key(kNewestLayer, signer);
  return id && state_->accounts.get_owner_key(kNewestLayer, *id) == owner;
}

bool Exchange::replaces_taking_order(const RequestBody& request) const {
  const std::optional<AccountId> id = state_->accounts.find_by_owner_key(kNewestLayer, get_account_key(request));
  return id && std::ranges::any_of(request.actions, [&](const Action& action) {
           const auto* replacement = std::get_if<ReplaceOrder>(&action);
           if (replacement == nullptr) return false;
           const Slot slot = state_->orders.find_by_client_id(kNewestLayer, *id, replacement->client_order_id);
           return slot != kNoSlot && state_->orders.get_order(kNewestLayer, slot).is_post_only == 0;
         });
}

void Exchange::end_block(std::vector<Event>& events) {
  BlockContext block{*state_, events};
  state_->markets.update_mark_prices(block.globals.time_ms, events);
  state_->markets.update_funding(state_->orders.get_books(), block.globals.time_ms, events);
  run_liquidations(block);
}

void Exchange::rebuild_indexes() {
  state_->accounts.rebuild_indexes();
  state_->orders.rebuild_indexes();
  state_->recorded_cancels.rebuild_indexes();
  state_->positions.rebuild_indexes();
}

std::shared_ptr<const ExchangeReader> Exchange::create_reader(state::View view) const {
  return make_reader(state_, std::move(view));
}

}  // namespace furrow::exchange
