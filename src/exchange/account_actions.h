#pragma once

// The actions that move collateral or change keys, and those of the bridge and the oracles.

#include "exchange/state.h"

namespace furrow::exchange {

[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Withdraw& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const Transfer& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const AddTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const RevokeTradeKey& action);
[[nodiscard]] Rejection execute_action(BlockContext& block, const ActionContext& context, const FundInsurance& action);

// These need no account, and check `signer` themselves.
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const DepositOnce& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const Deposit& action);
[[nodiscard]] Rejection execute_system_action(BlockContext& block, const PublicKey& signer, ActionIndex index,
                                              const UpdateOraclePrices& action);

}  // namespace furrow::exchange
