#include <random>

#include "cli/account_options.h"
#include "cli/exchange_format.h"
#include "cli/query_options.h"
#include "cli/request_display.h"
#include "client/blocking_client.h"
#include "client/decimal.h"

namespace furrow::cli {
namespace {

struct OrderArguments {
  load::ClusterOptions cluster;
  RequestOptions request{.announces_request_id = true};
  AccountOptions account;
  std::string market = "0";
  std::string side;
  std::string price;
  std::string quantity;
  bool has_quantity = false;
  std::string max_slippage = "0.01";
  std::string trigger_price;
  std::optional<std::string> limit_price;
  std::optional<std::string> stop_loss_price;
  std::optional<std::string> take_profit_price;
  bool may_increase = false;
  std::string time_in_force = "good_till_cancel";
  bool is_reduce_only = false;
  std::optional<std::uint64_t> client_order_id;
  bool cancels_all = false;
  bool cancels_trigger = false;
  std::string cancel_market;
  std::optional<std::uint64_t> deposit_id;
  std::string amount;
  std::optional<std::string> destination;
  std::optional<std::string> destination_text;
  std::string recipient;
  std::optional<exchange::SubaccountIndex> recipient_subaccount;
  bool is_recipient_parent = false;
  std::optional<std::string> isolated_margin;
  bool is_isolated = false;
  bool creates_account = false;
  std::string trade_key;
  std::uint32_t loss_limit_ppm = 0;
  exchange::Leverage max_leverage = exchange::kNoLeverageLimit;
};

template <typename T>
T unwrap_option(std::string_view name, const Result<T>& value) {
  if (!value) fail_command(ExitCode::usage_error, make_error("{}: {}", name, value.error().message));
  return *value;
}

template <typename T>
T parse_option(std::string_view name, const std::string& text) {
  return unwrap_option(name, json::from_json<T>(json::Value(text)));
}

std::vector<exchange::Event> submit_for_account(load::Cluster& cluster, const OrderArguments& arguments,
                                                const std::vector<exchange::Action>& actions) {
  const crypto::Ed25519Signer signer = read_signer(arguments.account);
  std::optional<PublicKey> owner = read_account_key(arguments.account);
  if (owner == signer.get_public_key()) owner.reset();
  return submit_and_display(cluster, signer, actions, arguments.request, owner);
}

std::vector<exchange::Event> submit_for_account(load::Cluster& cluster, const OrderArguments& arguments,
                                                const exchange::Action& action) {
  return submit_for_account(cluster, arguments, std::vector{action});
}

// The range is above the ids that users type, and within the integers that JSON output prints as numbers.
std::uint64_t draw_client_order_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{1ULL << 52U, (1ULL << 53U) - 1}(device);
}

exchange::Quantity parse_quantity(const exchange::MarketConfig& market, const OrderArguments& arguments) {
  return {unwrap_option("--quantity", client::parse_decimal(arguments.quantity, market.quantity_decimals,
                                                            exchange::kMaxOrderQuantity.value))};
}

exchange::Price parse_price(std::string_view name, const exchange::MarketConfig& market, const std::string& text) {
  return {static_cast<std::uint32_t>(
      unwrap_option(name, client::parse_decimal(text, market.price_decimals, exchange::kMaxPrice.value)))};
}

std::uint32_t parse_slippage(const OrderArguments& arguments) {
  constexpr std::uint8_t kPpmDecimalCount = 6;
  return unwrap_option("--max-slippage",
                       client::parse_decimal(arguments.max_slippage, kPpmDecimalCount, exchange::kPartsPerMillion - 1));
}

// Returns `order` itself without --stop-loss and --take-profit.
exchange::Action attach_exits(const load::Cluster& cluster, const OrderArguments& arguments,
                              const exchange::PlaceOrder& order) {
  const exchange::MarketConfig& market = cluster.get_config().markets[order.market.value];
  exchange::PlaceBracketOrder bracket{order.market, order.side,     order.time_in_force,
                                      order.price,  order.quantity, order.client_order_id};
  const auto add_exit = [&](exchange::TriggerKind kind, std::string_view name,
                            const std::optional<std::string>& price) {
    if (!price) return;
    bracket.exits.push_back(
        {kind, parse_price(name, market, *price), {draw_client_order_id()}, std::nullopt, parse_slippage(arguments)});
  };
  add_exit(exchange::TriggerKind::stop_loss, "--stop-loss", arguments.stop_loss_price);
  add_exit(exchange::TriggerKind::take_profit, "--take-profit", arguments.take_profit_price);
  return bracket.exits.empty() ? exchange::Action{order} : bracket;
}

void place_order(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  exchange::PlaceOrder order{unwrap_option("--market", cluster.find_market(arguments.market))};
  const exchange::MarketConfig& market = cluster.get_config().markets[order.market.value];
  order.side = parse_option<exchange::Side>("--side", arguments.side);
  order.price = parse_price("--price", market, arguments.price);
  order.quantity = parse_quantity(market, arguments);
  order.client_order_id = {arguments.client_order_id.value_or(draw_client_order_id())};
  order.time_in_force = parse_option<exchange::TimeInForce>("--time-in-force", arguments.time_in_force);
  order.is_reduce_only = arguments.is_reduce_only;
  submit_for_account(cluster, arguments, attach_exits(cluster, arguments, order));
}

// Completes `order` as immediate-or-cancel within --max-slippage of the proven mark price, and fails unless it fills.
// It sets `filled_quantity` also if it fails.
void execute_market_order(load::Cluster& cluster, const OrderArguments& arguments, exchange::PlaceOrder order,
                          exchange::Quantity& filled_quantity) {
  const std::uint64_t slippage_ppm = parse_slippage(arguments);
  const client::VerifiedAnswer answer = query_or_fail(cluster, {}, exchange::MarketQuery{order.market}).value();
  const exchange::Price mark_price = std::get<exchange::MarketAnswer>(answer.answer).markets.at(0).mark_price;
  const auto distance = static_cast<std::uint32_t>(mark_price.value * slippage_ppm / exchange::kPartsPerMillion);
  order.price =
      order.side == exchange::Side::buy ? std::min(mark_price + distance, exchange::kMaxPrice) : mark_price - distance;
  order.client_order_id = {arguments.client_order_id.value_or(draw_client_order_id())};
  order.time_in_force = exchange::TimeInForce::immediate_or_cancel;
  const std::vector<exchange::Event> events =
      submit_for_account(cluster, arguments, attach_exits(cluster, arguments, order));
  filled_quantity = order.quantity;
  for (const exchange::Event& event : events) {
    const auto* remainder = std::get_if<exchange::RemainderCancelled>(&event);
    if (remainder == nullptr) continue;
    const ExchangeFormat format{cluster};
    filled_quantity = order.quantity - remainder->cancelled_quantity.value;
    fail_command(filled_quantity.value == 0 ? ExitCode::request_rejected : ExitCode::partial_fill,
                 make_error("the order to {} filled {}: {}",
                            format.format_order(order.market, order.side, order.quantity, order.price),
                            format.format_quantity(order.market, filled_quantity),
                            remainder->reason == exchange::CancelReason::expired
                                ? "the book has no further order within --max-slippage"
                                : boost::describe::enum_to_string(remainder->reason, "")));
  }
}

exchange::Amount parse_amount(const load::Cluster& cluster, std::string_view name, const std::string& text) {
  const std::uint8_t decimals = cluster.get_config().collateral_decimals;
  return static_cast<exchange::Amount>(
      unwrap_option(name, client::parse_decimal(text, decimals, exchange::kMaxNetDeposits)));
}

OrderArguments select_isolated_subaccount(OrderArguments arguments, exchange::MarketId market) {
  arguments.account.subaccount = exchange::kFirstIsolatedSubaccount + market.value;
  return arguments;
}

std::optional<exchange::AccountInfo> query_account(const load::Cluster& cluster, const OrderArguments& arguments) {
  const exchange::AccountQuery query{read_account_key(arguments.account)};
  return std::get<exchange::AccountAnswer>(query_or_fail(cluster, {}, query).value().answer).account;
}

void transfer_to_parent(load::Cluster& cluster, const OrderArguments& arguments, exchange::Amount amount) {
  if (amount > 0) {
    submit_for_account(cluster, arguments,
                       exchange::TransferToExistingAccount{read_parent_key(arguments.account), amount});
  }
}

// A failed transfer is no error if a concurrent command has returned the margin.
void return_all_margin(load::Cluster& cluster, const OrderArguments& arguments, exchange::Amount amount) {
  try {
    transfer_to_parent(cluster, arguments, amount);
  } catch (const CLI::RuntimeError& error) {
    if (error.get_exit_code() != static_cast<int>(ExitCode::request_rejected)) throw;
    const auto account = query_account(cluster, arguments);
    if (account && account->withdrawable_amount > 0) throw;
    print_diagnostic("the margin has already returned");
  }
}

// An order for a subaccount that already had a position.
struct AddedMargin {
  exchange::PlaceOrder order;
  exchange::Amount margin = 0;
};

// Returns all if no position remains.
void return_isolated_margin(load::Cluster& cluster, const OrderArguments& arguments,
                            const std::optional<AddedMargin>& addition, exchange::Quantity filled_quantity) {
  const auto account = query_account(cluster, arguments);
  if (!account) return;
  if (account->positions.empty()) return return_all_margin(cluster, arguments, account->withdrawable_amount);
  if (!addition) return;
  const auto position = std::ranges::find(account->positions, addition->order.market, &exchange::PositionInfo::market);
  const exchange::SignedQuantity size = position == account->positions.end() ? 0 : position->size;
  const exchange::SignedQuantity lots = addition->order.side == exchange::Side::buy ? size : -size;
  if (lots <= 0 || filled_quantity.value == 0) {  // The order added nothing to the position.
    transfer_to_parent(cluster, arguments, std::min(addition->margin, account->withdrawable_amount));
  } else if (std::cmp_less_equal(lots, filled_quantity.value)) {  // The earlier position has ended.
    transfer_to_parent(cluster, arguments, std::min(account->equity - addition->margin, account->withdrawable_amount));
  }
}

// Calls execute_order(filled_quantity) and then returns the margin. The exit code tells the
// order's outcome, because that of a failed transfer would say that nothing has executed.
void execute_isolated_order(load::Cluster& cluster, const OrderArguments& arguments,
                            const std::function<void(exchange::Quantity&)>& execute_order,
                            std::optional<AddedMargin> addition = {}) {
  exchange::Quantity filled_quantity;
  std::exception_ptr order_failure;
  try {
    execute_order(filled_quantity);
  } catch (const OutcomeUnknownError&) {
    addition.reset();  // The order may have enlarged the position, which then needs the added margin.
    order_failure = std::current_exception();
  } catch (const CLI::RuntimeError&) {
    order_failure = std::current_exception();
  }
  try {
    return_isolated_margin(cluster, arguments, addition, filled_quantity);
  } catch (const CLI::RuntimeError&) {
    constexpr std::string_view kRemedy =
        "margin may remain in the isolated subaccount, which `close --isolated` returns";
    if (filled_quantity.value != 0)
      fail_command(ExitCode::partial_fill, make_error("the order executed, but {}", kRemedy));
    print_diagnostic(kRemedy);
    if (!order_failure) throw;
  }
  if (order_failure) std::rethrow_exception(order_failure);
}

void open_isolated_position(load::Cluster& cluster, const OrderArguments& parent_arguments,
                            const exchange::PlaceOrder& order, exchange::Amount margin) {
  const OrderArguments arguments = select_isolated_subaccount(parent_arguments, order.market);
  std::ignore = parse_slippage(arguments);  // An invalid option must precede the transfer.
  std::ignore = attach_exits(cluster, arguments, order);
  const auto old_account = query_account(cluster, arguments);
  if (old_account && !old_account->positions.empty() && old_account->withdrawable_amount == 0) {
    const auto is_reduced = [&](const exchange::PositionInfo& position) {
      const exchange::SignedQuantity lots = order.side == exchange::Side::sell ? position.size : -position.size;
      return position.market == order.market && std::cmp_less_equal(order.quantity.value, lots);
    };
    if (std::ranges::any_of(old_account->positions, is_reduced)) {  // A reduction needs no margin.
      return execute_isolated_order(cluster, arguments, [&](exchange::Quantity& filled_quantity) {
        execute_market_order(cluster, arguments, order, filled_quantity);
      });
    }
    fail_command(
        ExitCode::failure,
        make_error("the isolated position in market {} has no withdrawable amount, so the margin of a failed order "
                   "could not return; reduce it, or first transfer collateral to subaccount {}",
                   order.market, exchange::kFirstIsolatedSubaccount + order.market.value));
  }
  submit_for_account(cluster, parent_arguments, exchange::Transfer{read_account_key(arguments.account), margin});
  std::optional<AddedMargin> addition;
  if (old_account && !old_account->positions.empty()) addition = {order, margin};
  const auto execute_order = [&](exchange::Quantity& filled_quantity) {
    // A stop-loss, a liquidation or an interrupted command has left this amount, unless another program now uses it.
    const exchange::Amount old_margin = old_account && !addition ? old_account->withdrawable_amount : 0;
    const auto account = old_margin > 0 ? query_account(cluster, arguments) : std::nullopt;
    if (account && account->positions.empty())
      transfer_to_parent(cluster, arguments, std::min(old_margin, account->withdrawable_amount - margin));
    execute_market_order(cluster, arguments, order, filled_quantity);
  };
  execute_isolated_order(cluster, arguments, execute_order, addition);
}

void place_market_order(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::MarketId market = unwrap_option("--market", cluster.find_market(arguments.market));
  const exchange::PlaceOrder order{.market = market,
                                   .side = parse_option<exchange::Side>("--side", arguments.side),
                                   .quantity = parse_quantity(cluster.get_config().markets[market.value], arguments),
                                   .is_reduce_only = arguments.is_reduce_only};
  if (exchange::Quantity filled_quantity; !arguments.isolated_margin)
    return execute_market_order(cluster, arguments, order, filled_quantity);
  open_isolated_position(cluster, arguments, order,
                         parse_amount(cluster, "--isolated-margin", *arguments.isolated_margin));
}

// Returns the account's proven position, and the height of that proof.
std::pair<exchange::SignedQuantity, Height> query_position(const load::Cluster& cluster,
                                                           const OrderArguments& arguments, exchange::MarketId market) {
  const PublicKey key = read_account_key(arguments.account);
  const client::VerifiedAnswer answer = query_or_fail(cluster, {}, exchange::AccountQuery{key}).value();
  const std::optional<exchange::AccountInfo>& account = std::get<exchange::AccountAnswer>(answer.answer).account;
  if (!account) {
    fail_command(ExitCode::failure,
                 make_error("key {} has no account; {}", key,
                            arguments.account.subaccount ? kSubaccountHint : "add --owner for a trade key"));
  }
  const auto position = std::ranges::find(account->positions, market, &exchange::PositionInfo::market);
  return {position == account->positions.end() ? 0 : position->size, answer.header.height};
}

template <exchange::TriggerKind Kind>
void place_trigger_order(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  exchange::PlaceTriggerOrder order{.market = unwrap_option("--market", cluster.find_market(arguments.market)),
                                    .kind = Kind,
                                    .client_order_id = {arguments.client_order_id.value_or(draw_client_order_id())},
                                    .max_slippage_ppm = parse_slippage(arguments),
                                    .is_reduce_only = !arguments.may_increase};
  const exchange::MarketConfig& market = cluster.get_config().markets[order.market.value];
  order.trigger_price = parse_price("--trigger-price", market, arguments.trigger_price);
  if (arguments.limit_price) order.limit_price = parse_price("--limit-price", market, *arguments.limit_price);
  if (arguments.has_quantity) order.quantity = parse_quantity(market, arguments);
  if (!arguments.side.empty()) {
    order.side = parse_option<exchange::Side>("--side", arguments.side);
  } else if (const auto [size, height] = query_position(cluster, arguments, order.market); size != 0) {
    order.side = size > 0 ? exchange::Side::sell : exchange::Side::buy;
  } else {
    fail_command(ExitCode::failure,
                 make_error("the account has no position in market {} at height {}", order.market, height));
  }
  submit_for_account(cluster, arguments, order);
}

// A close that finds no position must not succeed while the user may have meant the isolated one.
void fail_on_isolated_position(const load::Cluster& cluster, const OrderArguments& arguments,
                               exchange::MarketId market) {
  if (arguments.account.subaccount) return;
  const auto subaccount = query_account(cluster, select_isolated_subaccount(arguments, market));
  if (subaccount && !subaccount->positions.empty())
    fail_command(ExitCode::failure, make_error("the only position in market {} is isolated; add --isolated", market));
}

void close_market_position(load::Cluster& cluster, const OrderArguments& arguments, exchange::MarketId market,
                           exchange::Quantity& filled_quantity) {
  const auto [size, height] = query_position(cluster, arguments, market);
  if (size == 0) {
    fail_on_isolated_position(cluster, arguments, market);
    return print_diagnostic(fmt::format("the account has no position in market {} at height {}", market, height));
  }
  const exchange::Quantity quantity{static_cast<std::uint64_t>(std::abs(size))};
  execute_market_order(cluster, arguments,
                       {.market = market,
                        .side = size > 0 ? exchange::Side::sell : exchange::Side::buy,
                        .quantity = std::min(quantity, exchange::kMaxOrderQuantity),
                        .is_reduce_only = true},
                       filled_quantity);
}

void close_position(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::MarketId market = unwrap_option("--market", cluster.find_market(arguments.market));
  if (exchange::Quantity filled_quantity; !arguments.is_isolated)
    return close_market_position(cluster, arguments, market, filled_quantity);
  const OrderArguments isolated_arguments = select_isolated_subaccount(arguments, market);
  if (!query_account(cluster, isolated_arguments)) {
    std::ignore = query_position(cluster, arguments, market);  // It fails if the parent has no account either.
    return print_diagnostic(fmt::format("the account has no isolated position in market {}", market));
  }
  execute_isolated_order(cluster, isolated_arguments, [&](exchange::Quantity& filled_quantity) {
    close_market_position(cluster, isolated_arguments, market, filled_quantity);
  });
}

// One action cancels a limited number of orders, so it is repeated while that number falls.
void cancel_market_orders(load::Cluster& cluster, const OrderArguments& arguments) {
  const exchange::CancelAllInMarket action{unwrap_option("--market", cluster.find_market(arguments.cancel_market))};
  for (auto remaining_count = std::numeric_limits<std::uint32_t>::max(); remaining_count > 0;) {
    const auto outcome =
        std::get<exchange::CancelAllInMarketAccepted>(submit_for_account(cluster, arguments, action).back());
    if (outcome.remaining_order_count >= remaining_count) {
      fail_command(ExitCode::request_rejected,
                   make_error("{} orders are still open; repeat the command", outcome.remaining_order_count));
    }
    remaining_count = outcome.remaining_order_count;
  }
}

void cancel_order(const OrderArguments& arguments) {
  if (!arguments.client_order_id && !arguments.cancels_all) {
    fail_command(ExitCode::usage_error, make_error("--all is false; expected --id or --all"));
  }
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  if (arguments.client_order_id) {
    const exchange::ClientOrderId id{*arguments.client_order_id};
    submit_for_account(
        cluster, arguments,
        arguments.cancels_trigger ? exchange::Action{exchange::CancelTriggerOrder{id}} : exchange::CancelOrder{id});
    return;
  }
  if (!arguments.cancel_market.empty()) return cancel_market_orders(cluster, arguments);
  submit_for_account(cluster, arguments, exchange::CancelAll{});
}

template <typename Action>
void change_trade_key(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  std::vector<exchange::Action> actions{Action{parse_public_key("--trade-key", arguments.trade_key)}};
  if (arguments.cancels_all) actions.emplace_back(exchange::CancelAll{});
  submit_for_account(cluster, arguments, actions);
}

void set_loss_limit(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  submit_for_account(cluster, arguments, exchange::SetTradeKeyLossLimit{arguments.loss_limit_ppm});
}

exchange::Amount parse_amount(const load::Cluster& cluster, const OrderArguments& arguments) {
  return parse_amount(cluster, "--amount", arguments.amount);
}

void set_leverage_limit(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::MarketId market = unwrap_option("--market", cluster.find_market(arguments.market));
  submit_for_account(cluster, arguments, exchange::SetLeverageLimit{market, arguments.max_leverage});
}

void fund_insurance(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  submit_for_account(cluster, arguments, exchange::FundInsurance{parse_amount(cluster, arguments)});
}

Bytes parse_destination(const OrderArguments& arguments) {
  const std::string_view name = arguments.destination ? "--destination" : "--destination-text";
  Bytes destination;
  if (arguments.destination) {
    const std::string& text = *arguments.destination;
    destination = parse_option<Bytes>(name, text.starts_with("0x") || text.starts_with("0X") ? text.substr(2) : text);
  } else {
    destination.assign(arguments.destination_text.value().begin(), arguments.destination_text.value().end());
  }
  if (destination.empty() || destination.size() > exchange::kMaxDestinationBytes) {
    fail_command(ExitCode::usage_error, make_error("{} has {} bytes; expected 1 to {}", name, destination.size(),
                                                   exchange::kMaxDestinationBytes));
  }
  return destination;
}

void withdraw_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::Amount amount = parse_amount(cluster, arguments);
  exchange::Action action = exchange::Withdraw{amount};
  if (arguments.destination || arguments.destination_text)
    action = exchange::WithdrawTo{amount, parse_destination(arguments)};
  submit_for_account(cluster, arguments, action);
}

PublicKey parse_recipient(const OrderArguments& arguments) {
  if (arguments.recipient_subaccount)
    return exchange::derive_subaccount_key(read_parent_key(arguments.account), *arguments.recipient_subaccount);
  return arguments.is_recipient_parent ? read_parent_key(arguments.account)
                                       : parse_public_key("--recipient", arguments.recipient);
}

void transfer_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::Transfer transfer{parse_recipient(arguments), parse_amount(cluster, arguments)};
  exchange::Action action = exchange::TransferToExistingAccount{transfer.recipient, transfer.amount};
  if (arguments.creates_account || arguments.recipient_subaccount) action = transfer;
  submit_for_account(cluster, arguments, action);
}

void deposit_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  if (!cluster.bridge_signer) {
    fail_command(ExitCode::usage_error, make_error("a deposit requires --bridge-key or --localnet"));
  }
  if (!arguments.deposit_id && !cluster.get_config().allows_deposit_without_id) {
    fail_command(ExitCode::usage_error, make_error("--deposit-id is required, except on a test network"));
  }
  const exchange::Deposit deposit{arguments.account.key_file.empty()
                                      ? parse_public_key("--recipient", arguments.recipient)
                                      : read_signer(arguments.account).get_public_key(),
                                  parse_amount(cluster, arguments)};
  exchange::Action action = deposit;
  if (arguments.deposit_id) action = exchange::DepositOnce{deposit.recipient, deposit.amount, *arguments.deposit_id};
  submit_and_display(cluster, *cluster.bridge_signer, {action}, arguments.request);
}

CLI::App& add_action(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::shared_ptr<OrderArguments>& arguments, void (*run)(const OrderArguments&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_cluster_options(command, arguments->cluster);
  add_request_options(command, arguments->request);
  return *command.callback([arguments, run] { run(*arguments); });
}

void add_trading_actions(CLI::App& order, const std::shared_ptr<OrderArguments>& arguments) {
  CLI::App& place = add_action(order, "place", "Place a limit order", arguments, place_order);
  add_account_options(place, arguments->account, true);
  place.add_option("--market", arguments->market, "A market's symbol or index");
  place.add_option("--side", arguments->side, "buy or sell")->required();
  place.add_option("--price", arguments->price, "A decimal price, such as 999.50")->required();
  place.add_option("--quantity", arguments->quantity, "A decimal quantity, such as 0.25")->required();
  place.add_option("--time-in-force", arguments->time_in_force,
                   "good_till_cancel, immediate_or_cancel, fill_or_kill or post_only");
  place.add_flag("--reduce-only", arguments->is_reduce_only, "Never increase the position");
  place.add_flag("--retry", arguments->request.retry_refused_order,
                 "Resend the order until it expires while validators refuse it, as for its rate or without a quorum");
  place.add_option("--id", arguments->client_order_id, "The client order id; random by default");

  CLI::App& market =
      add_action(order, "market", "Trade at once, within a slippage limit", arguments, place_market_order);
  market.add_option("--side", arguments->side, "buy or sell")->required();
  market.add_option("--quantity", arguments->quantity, "A decimal quantity, such as 0.25")->required();
  market.add_flag("--reduce-only", arguments->is_reduce_only, "Never increase the position");
  CLI::App& close = add_action(order, "close", "Close a position with a market order", arguments, close_position);
  for (CLI::App* command : {&market, &close}) {
    add_account_options(*command, arguments->account, true);
    command->add_option("--market", arguments->market, "A market's symbol or index")->required();
    command->add_option("--max-slippage", arguments->max_slippage,
                        "The worst fill price's distance from the mark price, as a fraction of that");
    command->add_option("--id", arguments->client_order_id, "The client order id; random by default");
  }

  market
      .add_option("--isolated-margin", arguments->isolated_margin,
                  "Transfer this decimal amount to the market's isolated subaccount, and trade there")
      ->excludes("--reduce-only", "--owner", "--subaccount");
  close.add_flag("--isolated", arguments->is_isolated, "Close the isolated position, and take its margin back")
      ->excludes("--owner", "--subaccount");

  place.add_option("--max-slippage", arguments->max_slippage, "That of --stop-loss and --take-profit, as a fraction");
  for (CLI::App* entry : {&place, &market}) {
    entry->add_option("--stop-loss", arguments->stop_loss_price, "Close the filled quantity at this adverse mark price")
        ->excludes("--reduce-only");
    entry->add_option("--take-profit", arguments->take_profit_price, "Close it at this favorable mark price")
        ->excludes("--reduce-only");
  }

  CLI::App& cancel = add_action(order, "cancel", "Cancel one order or all", arguments, cancel_order);
  add_account_options(cancel, arguments->account, true);
  CLI::App& target = *cancel.add_option_group("Orders")->require_option(1);
  cancel.add_flag("--trigger", arguments->cancels_trigger, "--id names a stop-loss or a take-profit")
      ->needs(target.add_option("--id", arguments->client_order_id, "The client order id"));
  CLI::Option* all_flag = target.add_flag("--all", arguments->cancels_all, "Every open order, but no trigger order");
  cancel.add_option("--market", arguments->cancel_market, "Limits --all to the market with this symbol or index")
      ->needs(all_flag);
}

void add_trigger_actions(CLI::App& order, const std::shared_ptr<OrderArguments>& arguments) {
  using enum exchange::TriggerKind;
  for (CLI::App* command :
       {&add_action(order, "stop-loss", "Sell when the mark price falls to a price, or buy when it rises", arguments,
                    place_trigger_order<stop_loss>),
        &add_action(order, "take-profit", "Sell when the mark price rises to a price, or buy when it falls", arguments,
                    place_trigger_order<take_profit>)}) {
    add_account_options(*command, arguments->account, true);
    command->add_option("--market", arguments->market, "A market's symbol or index")->required();
    command->add_option("--trigger-price", arguments->trigger_price, "A decimal mark price")->required();
    command->add_option("--side", arguments->side, "buy or sell; by default the side that closes the position");
    command->add_option("--quantity", arguments->quantity, "A decimal quantity; by default the position when it fires")
        ->each([arguments](const std::string& /*value*/) { arguments->has_quantity = true; });
    command->add_option("--max-slippage", arguments->max_slippage,
                        "The worst fill price's distance from the mark price when it fires, as a fraction of that");
    command->add_option("--limit-price", arguments->limit_price, "Fire as a limit order, whose remainder rests")
        ->excludes("--max-slippage");
    command->add_flag("--may-increase", arguments->may_increase, "Allow it to open or increase a position")
        ->needs("--side", "--quantity");
    command->add_option("--id", arguments->client_order_id, "The client order id; random by default");
  }
}

void add_collateral_actions(CLI::App& order, const std::shared_ptr<OrderArguments>& arguments) {
  CLI::App& deposit =
      add_action(order, "deposit", "Fund an account under the bridge key", arguments, deposit_collateral);
  deposit.add_option("--amount", arguments->amount, "A decimal amount of collateral")->required();
  deposit.add_option("--deposit-id", arguments->deposit_id,
                     "The bridge's id of this deposit, which is credited at most once");
  CLI::App& recipient = *deposit.add_option_group("Recipient")->require_option(1);
  recipient.add_option("--key", arguments->account.key_file, "The trader's key file");
  recipient.add_option("--recipient", arguments->recipient, "The trader's public key in hexadecimal");

  CLI::App& transfer =
      add_action(order, "transfer", "Move collateral to another account", arguments, transfer_collateral);
  CLI::App& target = *transfer.add_option_group("Recipient")->require_option(1);
  target.add_option("--recipient", arguments->recipient, "The other owner's public key in hexadecimal");
  add_subaccount_option(target, "--to-subaccount", arguments->recipient_subaccount,
                        "The owner's subaccount with this index, which the parent's first transfer creates");
  target.add_flag("--to-parent", arguments->is_recipient_parent, "The parent of --subaccount");
  transfer.add_flag("--create-account", arguments->creates_account,
                    "Create the recipient's account if it has none; a mistyped key can then lose the amount");
  CLI::App& withdraw = add_action(order, "withdraw", "Withdraw collateral", arguments, withdraw_collateral);
  withdraw.add_option("--destination-text", arguments->destination_text, "Where the bridge pays, as text")
      ->excludes(withdraw.add_option("--destination", arguments->destination,
                                     "The same in hexadecimal, up to 64 bytes; the owner's public key by default"));
  for (CLI::App* command : {&transfer, &withdraw,
                            &add_action(order, "fund-insurance", "Give collateral to the insurance fund, irrevocably",
                                        arguments, fund_insurance)}) {
    add_owner_options(*command, arguments->account);
    command->add_option("--amount", arguments->amount, "A decimal amount of collateral")->required();
  }
}

}  // namespace

void add_order_command(CLI::App& app) {
  const auto arguments = std::make_shared<OrderArguments>();
  CLI::App& order = *app.add_subcommand(
      "order", "Send one request and print it as pending, then committed and verified; or look up an order");
  order.require_subcommand(1);
  add_trading_actions(order, arguments);
  add_trigger_actions(order, arguments);
  add_collateral_actions(order, arguments);
  for (CLI::App* command :
       {&add_action(order, "add-trade-key",
                    "Let another key trade for the account; it cannot withdraw, and has a loss limit", arguments,
                    change_trade_key<exchange::AddTradeKey>),
        &add_action(order, "revoke-trade-key", "End a trade key's access", arguments,
                    change_trade_key<exchange::RevokeTradeKey>)}) {
    add_owner_options(*command, arguments->account);
    command->add_option("--trade-key", arguments->trade_key, "The trade key's public key in hexadecimal")->required();
  }
  order.get_subcommand("revoke-trade-key")
      ->add_flag("--cancel-all", arguments->cancels_all,
                 "After a theft: also cancel every open order, and this key's trigger orders");
  CLI::App& loss_limit = add_action(order, "set-loss-limit", "Set the trade keys' loss limit, and refill their budget",
                                    arguments, set_loss_limit);
  add_owner_options(loss_limit, arguments->account);
  loss_limit.add_option("--ppm", arguments->loss_limit_ppm, "Millionths of the equity per day; 1000000 for no limit")
      ->required()
      ->check(CLI::Range(0U, exchange::kNoLossLimitPpm));
  CLI::App& leverage =
      add_action(order, "set-leverage", "Limit the account's leverage in a market; a trade key can only lower it",
                 arguments, set_leverage_limit);
  add_account_options(leverage, arguments->account, true);
  leverage.add_option("--market", arguments->market, "A market's symbol or index")->required();
  leverage.add_option("--max-leverage", arguments->max_leverage, "An integer; 0 removes the limit")->required();
  add_publish_prices_command(order);
  add_order_status_command(order);
}

}  // namespace furrow::cli
