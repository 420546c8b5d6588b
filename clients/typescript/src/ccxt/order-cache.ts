/** What an instance has learned about its account's orders, and the state does not tell without a further query. */

import type { Result } from "../requests/outcomes.js";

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
  readonly knownOrders = new BoundedMap<bigint, { market: number; isTrigger: boolean }>();
  /** By order id. Null if the nodes have pruned the placement. */
  readonly orderTimesMs = new BoundedMap<bigint, bigint | null>();
  /** By trigger id. No query returns the time of a trigger order's placement. */
  readonly triggerTimesMs = new BoundedMap<bigint, bigint>();

  recordResult({ events, timeMs }: Result): void {
    for (const event of events) {
      if (event.type === "trigger_order_placed") this.triggerTimesMs.set(event.order.triggerId, timeMs);
      if (event.type !== "order_placed" && event.type !== "order_replaced") continue;
      if (event.type === "order_placed" || event.orderId !== event.oldOrderId)
        this.orderTimesMs.set(event.orderId, timeMs);
    }
  }
}
