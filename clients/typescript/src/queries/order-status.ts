/** Looks up the latest order with a client order id, which can be a waiting trigger order. */

import type { TriggerOrderInfo } from "../encoding/records.js";
import type { Account } from "../state/results.js";
import type { OrderStatus } from "./unverified.js";

/** An id can be reused within each round trip. */
const MAX_LOOKUP_COUNT = 4;

/**
 * A node's status omits waiting trigger orders, and the chain can arm a closed order again. So a status that is not
 * `open` counts only once the latest account, from its closing or later, has no trigger order with `clientOrderId`.
 */
export async function findLatestOrder<Status extends OrderStatus>(
  clientOrderId: bigint,
  account: Account,
  fetchStatus: () => Promise<Status | null>,
  fetchLatestAccount: () => Promise<Account>,
): Promise<{ account: Account; trigger?: TriggerOrderInfo; status: Status | null }> {
  for (let lookupCount = 1; ; lookupCount++) {
    const trigger = account.triggerOrders.find((order) => order.clientOrderId === clientOrderId);
    if (trigger) return { account, trigger, status: null };
    const status = await fetchStatus();
    const isFinal = lookupCount > 1 && (status?.closedHeight ?? 0n) <= account.height;
    if (status?.status === "open" || isFinal || lookupCount === MAX_LOOKUP_COUNT) return { account, status };
    const { lastSequence } = account;
    account = await fetchLatestAccount();
    if (account.lastSequence === lastSequence) return { account, status };
  }
}
