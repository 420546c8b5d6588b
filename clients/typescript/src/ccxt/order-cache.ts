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
  /** The markets of the client order ids that this instance has drawn at random, which no other order has. */
  readonly marketsByRandomId = new BoundedMap<bigint, number>();
  /** By client order id. Another order can have taken that id since. */
  readonly restingOrders = new BoundedMap<bigint, { market: number; orderId: bigint }>();
  /** By order id. Null if the nodes have pruned the placement. */
  readonly orderTimesMs = new BoundedMap<bigint, bigint | null>();
  /** By trigger id. No query returns the time of a trigger order's placement. */
  readonly triggerTimesMs = new BoundedMap<bigint, bigint>();

  recordRestingOrder({ clientOrderId, market, orderId }: { clientOrderId: bigint; market: number; orderId: bigint }) {
    if (!this.marketsByRandomId.has(clientOrderId)) this.restingOrders.set(clientOrderId, { market, orderId });
  }

  /** For an id that a new order is about to take. */
  forgetOrder(clientOrderId: bigint): void {
    this.marketsByRandomId.delete(clientOrderId);
    this.restingOrders.delete(clientOrderId);
  }

  recordResult({ events, timeMs }: Result): void {
    for (const event of events) {
      if (event.type === "trigger_order_placed") this.triggerTimesMs.set(event.order.triggerId, timeMs);
      if (event.type !== "order_placed" && event.type !== "order_replaced") continue;
      if (event.type === "order_placed" || event.orderId !== event.oldOrderId)
        this.orderTimesMs.set(event.orderId, timeMs);
      if (event.restingQuantity > 0n) this.recordRestingOrder(event);
    }
  }
}
