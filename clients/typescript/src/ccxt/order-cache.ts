/** What an instance has learned about its account's orders, and the state does not tell without a further query. */

import type { TriggerOrderInfo } from "../encoding/records.js";
import type { TriggerRecord } from "../queries/unverified.js";
import type { Result } from "../requests/outcomes.js";
import type { OpenOrders } from "../state/results.js";
import { StampCache } from "./stamps.js";

const MAX_ENTRY_COUNT = 100_000;

/** Evicts the entry that was inserted first. */
class BoundedMap<Key, Value> extends Map<Key, Value> {
  override set(key: Key, value: Value): this {
    super.set(key, value);
    if (this.size > MAX_ENTRY_COUNT) this.delete(this.keys().next().value as Key);
    return this;
  }
}

export class OrderCache {
  /** By client order id, the order that was last placed or listed. Another program can have reused the id since. */
  readonly knownOrders = new BoundedMap<bigint, { isTrigger: boolean }>();
  /** By each client order id that this instance has generated, the index of its market. */
  readonly marketsByRandomId = new BoundedMap<bigint, number>();
  /** By client order id, the index of the market in which a result or a proof has last shown it. */
  readonly provenMarkets = new BoundedMap<bigint, number>();
  /** By order id. */
  readonly orderTimesMs = new BoundedMap<bigint, bigint>();
  /** By order id, the trigger order that has placed it. */
  readonly orderTriggers = new BoundedMap<bigint, TriggerOrderInfo>();
  /** By order id, the local time at which no endpoint has served its placement. */
  readonly prunedTimesMs = new BoundedMap<bigint, number>();
  /** By trigger id. No query returns the time of a trigger order's placement. */
  readonly triggerTimesMs = new BoundedMap<bigint, bigint>();
  /** By trigger id, the firing that has armed it again, or null for an order's first trigger id. */
  readonly previousFirings = new BoundedMap<bigint, TriggerRecord | null>();
  /** The trigger ids whose null in `previousFirings` covers only the retained history. */
  readonly prunedTriggerIds = new BoundedMap<bigint, true>();
  /** By the id of an ended trigger order, the one that continues it, or null. */
  readonly nextTriggers = new BoundedMap<bigint, TriggerOrderInfo | null>();
  readonly firedTriggerIds = new BoundedMap<bigint, true>();
  /** By the order id of each of `previousFirings` that has a fill. */
  readonly firingNotionals = new BoundedMap<bigint, bigint | null>();
  readonly fillStamps = new StampCache();
  /** The account's trigger history is read only by client order id. */
  hasLongTriggerHistory = false;
  /** The running search for the history of open orders. It can outlast the call that has started it. */
  historySearch: Promise<unknown> | undefined;
  /** The running download of all resting orders, which the lookups of concurrent cancels share. */
  ordersDownload: Promise<OpenOrders> | undefined;

  recordResult({ events, timeMs }: Result): void {
    for (const event of events) {
      if (event.type === "trigger_order_placed") {
        this.provenMarkets.set(event.order.clientOrderId, event.order.market);
        this.triggerTimesMs.set(event.order.triggerId, timeMs);
        this.previousFirings.set(event.order.triggerId, null);
      }
      if (event.type !== "order_placed" && event.type !== "order_replaced") continue;
      this.provenMarkets.set(event.clientOrderId, event.market);
      if (event.type === "order_placed" || event.orderId !== event.oldOrderId)
        this.orderTimesMs.set(event.orderId, timeMs);
    }
  }
}
