import type { MarketConfig } from "./chain/genesis.js";
import type {
  CancelAllInMarket,
  ExitOrder,
  PlaceBracketOrder,
  PlaceOrder,
  PlaceTriggerOrder,
  ReplaceOrder,
  Side,
  TriggerKind,
} from "./encoding/records.js";
import { InvalidInputError } from "./errors.js";
import { generateRandomId, MAX_PRICE } from "./integers.js";
import { computeSlippagePrice, parseSlippagePpm, type SlippageOptions } from "./market-orders.js";
import { Scale } from "./scale.js";
import type { LeverageLimit } from "./state/results.js";

const MAX_LOTS = 2n ** 48n - 1n;

export type OrderOptions = Partial<Pick<PlaceOrder, "clientOrderId" | "timeInForce" | "isReduceOnly" | "goodTillMs">>;

export interface ExitOptions extends SlippageOptions {
  /** Without it, the order fills within `maxSlippage` of the mark price at which it fires. */
  limitPrice?: string;
  clientOrderId?: bigint;
}

export interface TriggerOptions extends ExitOptions {
  /** Without it, the order closes the position that it finds. */
  quantity?: string;
  /** The default is true. */
  isReduceOnly?: boolean;
}

/** Returns one action that places `entry` with a stop-loss, a take-profit, or one of each. */
export function attachExits({ isReduceOnly, ...entry }: PlaceOrder, ...exits: ExitOrder[]): PlaceBracketOrder {
  if (isReduceOnly) throw new InvalidInputError("a reduce-only entry opens no position for a stop-loss or take-profit");
  const kinds = exits.map(({ kind }) => kind);
  if (kinds.length === 0 || new Set(kinds).size !== kinds.length) {
    throw new InvalidInputError(`exits must be one or two of different kinds, got [${kinds.join(", ")}]`);
  }
  return { ...entry, type: "place_bracket_order", exits };
}

/** Builds actions from decimal strings. `price` and `quantity` convert ticks and lots in both directions. */
export class Market {
  readonly symbol: string;
  readonly price: Scale;
  readonly quantity: Scale;

  constructor(
    readonly index: number,
    readonly config: MarketConfig,
  ) {
    this.symbol = config.symbol;
    this.price = new Scale(`${config.symbol} price`, config.priceDecimals, BigInt(MAX_PRICE));
    this.quantity = new Scale(`${config.symbol} quantity`, config.quantityDecimals, MAX_LOTS);
  }

  /** By default the order is good till cancelled, and has a random `clientOrderId`. */
  makeOrder(side: Side, price: string, quantity: string, options: OrderOptions = {}): PlaceOrder {
    return {
      type: "place_order",
      market: this.index,
      side,
      ...this.parseTerms(price, quantity),
      ...options, // The encoder then reports a misspelled option.
      clientOrderId: options.clientOrderId ?? generateRandomId(),
      timeInForce: options.timeInForce ?? "good_till_cancel",
      isReduceOnly: options.isReduceOnly ?? false,
      goodTillMs: options.goodTillMs ?? 0n,
    };
  }

  /** Returns an immediate-or-cancel order within `maxSlippage` of `markPrice`, which is in ticks. */
  makeMarketOrder(
    side: Side,
    markPrice: number,
    quantity: string,
    { maxSlippage, ...options }: SlippageOptions & OrderOptions = {},
  ): PlaceOrder {
    const price = computeSlippagePrice(side, markPrice, parseSlippagePpm({ maxSlippage }));
    return this.makeOrder(side, this.price.formatUnits(price), quantity, {
      timeInForce: "immediate_or_cancel",
      ...options,
    });
  }

  /** For `attachExits`. */
  makeExit(kind: TriggerKind, triggerPrice: string, options: ExitOptions = {}): ExitOrder {
    const { limitPrice, maxSlippage, clientOrderId = generateRandomId(), ...unknownOptions } = options;
    return {
      ...unknownOptions,
      kind,
      triggerPrice: Number(this.price.parseDecimal(triggerPrice)),
      clientOrderId,
      limitPrice: limitPrice === undefined ? null : Number(this.price.parseDecimal(limitPrice)),
      maxSlippagePpm: parseSlippagePpm({ maxSlippage }),
    };
  }

  /** `cancel_trigger_order` removes it. A cancel of all orders does so only if it could open a position. */
  makeTriggerOrder(
    kind: TriggerKind,
    side: Side,
    triggerPrice: string,
    { quantity, isReduceOnly = true, ...options }: TriggerOptions = {},
  ): PlaceTriggerOrder {
    if (quantity === undefined && !isReduceOnly)
      throw new InvalidInputError("quantity is required unless isReduceOnly");
    const lots = quantity === undefined ? null : this.quantity.parseDecimal(quantity);
    const terms = this.makeExit(kind, triggerPrice, options);
    return { ...terms, type: "place_trigger_order", market: this.index, side, quantity: lots, isReduceOnly };
  }

  /** `quantity` is the order's new total, including its past fills. */
  makeReplacement(clientOrderId: bigint, price: string, quantity: string): ReplaceOrder {
    return { type: "replace_order", clientOrderId, ...this.parseTerms(price, quantity) };
  }

  /** The initial margin of a new position of an account with these limits, as a fraction of its value. */
  computeInitialMarginRate(leverageLimits: readonly LeverageLimit[]): number {
    const limit = leverageLimits.find(({ market }) => market === this.index);
    return Math.max(this.config.initialMarginPpm / 1_000_000, limit ? 1 / limit.maxLeverage : 0);
  }

  makeCancelAll(): CancelAllInMarket {
    return { type: "cancel_all_in_market", market: this.index };
  }

  private parseTerms(price: string, quantity: string): { price: number; quantity: bigint } {
    return { price: Number(this.price.parseDecimal(price)), quantity: this.quantity.parseDecimal(quantity) };
  }
}
