/** A client creates the account of a transfer's recipient only when told to, or if it is a subaccount. */

import type { Action, Transfer } from "./encoding/records.js";
import { isSubaccountKey } from "./subaccounts.js";

/** A transfer that creates the recipient's account if it has none. A mistyped `recipient` can lose the amount. */
export interface TransferAndCreateAccount extends Omit<Transfer, "type"> {
  type: "transfer_and_create_account";
}

export type ClientAction = Action | TransferAndCreateAccount;

/** Returns the action that the client signs for `action`. It leaves an invalid one to the encoder. */
export function resolveTransfer(action: ClientAction): Action {
  if (!(action as ClientAction | undefined)) return action as Action;
  if (action.type === "transfer_and_create_account") return { ...action, type: "transfer" };
  if (action.type !== "transfer" || !(action.recipient instanceof Uint8Array)) return action;
  // The chain lets only the parent create a subaccount, so a mistyped key of one loses nothing.
  return isSubaccountKey(action.recipient) ? action : { ...action, type: "transfer_to_existing_account" };
}
