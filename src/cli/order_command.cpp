#include <random>

#include "cli/account_options.h"
#include "cli/request_display.h"
#include "client/blocking_client.h"
#include "client/decimal.h"
#include "client/market_lookup.h"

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
  std::string time_in_force = "good_till_cancel";
  bool is_reduce_only = false;
  std::optional<std::uint64_t> client_order_id;
  bool cancels_all = false;
  std::string cancel_market;
  std::optional<std::uint64_t> deposit_id;
  std::string amount;
  std::string recipient;
  std::string trade_key;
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
                                                const exchange::Action& action) {
  const crypto::Ed25519Signer signer = read_signer(arguments.account);
  std::optional<PublicKey> owner = parse_owner(arguments.account);
  if (owner == signer.get_public_key()) owner.reset();
  return submit_and_display(cluster, signer, {action}, arguments.request, owner);
}

// The range is above the ids that users type, and within the integers that JSON output prints as numbers.
std::uint64_t draw_client_order_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{1ULL << 52U, (1ULL << 53U) - 1}(device);
}

void place_order(const OrderArguments& arguments) {
  // Reading a file can block until after a later command's cancel.
  OrderArguments numbered_arguments = arguments;
  numbered_arguments.request.nonce = client::allocate_machine_nonce();
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  const exchange::ExchangeConfig& config = cluster.get_chain().get_genesis().exchange;
  exchange::PlaceOrder order{unwrap_option("--market", client::find_market(config, arguments.market))};
  const exchange::MarketConfig& market = config.markets[order.market.value];
  order.side = parse_option<exchange::Side>("--side", arguments.side);
  order.price.value = unwrap_option(
      "--price", client::parse_decimal(arguments.price, market.price_decimals, exchange::kMaxPrice.value));
  order.quantity.value = unwrap_option("--quantity", client::parse_decimal(arguments.quantity, market.quantity_decimals,
                                                                           exchange::kMaxOrderQuantity.value));
  order.client_order_id = {arguments.client_order_id.value_or(draw_client_order_id())};
  order.time_in_force = parse_option<exchange::TimeInForce>("--time-in-force", arguments.time_in_force);
  order.is_reduce_only = arguments.is_reduce_only;
  submit_for_account(cluster, numbered_arguments, order);
}

// One action cancels a limited number of orders, so it is repeated while that number falls.
void cancel_market_orders(load::Cluster& cluster, const OrderArguments& arguments) {
  const exchange::CancelAllInMarket action{unwrap_option(
      "--market", client::find_market(cluster.get_chain().get_genesis().exchange, arguments.cancel_market))};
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

void cancel_all_orders(load::Cluster& cluster, const OrderArguments& arguments) {
  if (!arguments.cancel_market.empty()) return cancel_market_orders(cluster, arguments);
  submit_for_account(cluster, arguments, exchange::CancelAll{});
}

void cancel_order(const OrderArguments& arguments) {
  if (!arguments.client_order_id && !arguments.cancels_all) {
    fail_command(ExitCode::usage_error, make_error("--all is false; expected --id or --all"));
  }
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  if (arguments.client_order_id) {
    submit_for_account(cluster, arguments, exchange::CancelOrder{{*arguments.client_order_id}});
    return;
  }
  // A cancel-all covers the orders in flight of its own session only.
  const std::chrono::milliseconds max_lifetime{cluster.get_chain().get_genesis().max_request_lifetime_ms};
  if (const auto nonce = client::find_previous_machine_nonce(max_lifetime)) {
    OrderArguments previous_session_arguments = arguments;
    previous_session_arguments.request.nonce = nonce;
    cancel_all_orders(cluster, previous_session_arguments);
  }
  cancel_all_orders(cluster, arguments);
}

template <typename Action>
void change_trade_key(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  submit_for_account(cluster, arguments, Action{parse_public_key("--trade-key", arguments.trade_key)});
}

exchange::Amount parse_amount(const load::Cluster& cluster, const OrderArguments& arguments) {
  const std::uint8_t decimals = cluster.get_chain().get_genesis().exchange.collateral_decimals;
  return static_cast<exchange::Amount>(
      unwrap_option("--amount", client::parse_decimal(arguments.amount, decimals, exchange::kMaxNetDeposits)));
}

template <typename Action>
void debit_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  submit_for_account(cluster, arguments, Action{parse_amount(cluster, arguments)});
}

void transfer_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  submit_for_account(
      cluster, arguments,
      exchange::Transfer{parse_public_key("--recipient", arguments.recipient), parse_amount(cluster, arguments)});
}

void deposit_collateral(const OrderArguments& arguments) {
  load::Cluster cluster = read_running_cluster(arguments.cluster);
  if (!cluster.bridge_signer) {
    fail_command(ExitCode::usage_error, make_error("a deposit requires --bridge-key or --localnet"));
  }
  if (!arguments.deposit_id && !cluster.get_chain().get_genesis().exchange.allows_deposit_without_id) {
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

  CLI::App& cancel = add_action(order, "cancel", "Cancel one order or all", arguments, cancel_order);
  add_account_options(cancel, arguments->account, true);
  CLI::App& target = *cancel.add_option_group("Orders")->require_option(1);
  target.add_option("--id", arguments->client_order_id, "The client order id");
  CLI::Option* all_flag = target.add_flag("--all", arguments->cancels_all, "Every open order");
  cancel.add_option("--market", arguments->cancel_market, "Limits --all to the market with this symbol or index")
      ->needs(all_flag);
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
  transfer.add_option("--recipient", arguments->recipient, "The other owner's public key in hexadecimal")->required();
  for (CLI::App* command :
       {&transfer,
        &add_action(order, "withdraw", "Withdraw collateral", arguments, debit_collateral<exchange::Withdraw>),
        &add_action(order, "fund-insurance", "Give collateral to the insurance fund, irrevocably", arguments,
                    debit_collateral<exchange::FundInsurance>)}) {
    command->add_option("--key", arguments->account.key_file, "The key file of the account's owner")->required();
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
  add_collateral_actions(order, arguments);
  for (CLI::App* command :
       {&add_action(
            order, "add-trade-key",
            "Let another key trade for the account; it cannot withdraw, but two orders can lose 99% of the account",
            arguments, change_trade_key<exchange::AddTradeKey>),
        &add_action(order, "revoke-trade-key", "End a trade key's access", arguments,
                    change_trade_key<exchange::RevokeTradeKey>)}) {
    command->add_option("--key", arguments->account.key_file, "The key file of the account's owner")->required();
    command->add_option("--trade-key", arguments->trade_key, "The trade key's public key in hexadecimal")->required();
  }
  add_publish_prices_command(order);
  add_order_status_command(order);
}

}  // namespace furrow::cli
