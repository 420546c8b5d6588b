import { getElement, setContent } from "../common/dom.js";
import { mayHaveTakenEffect } from "./activity.js";
import { handleClicks } from "./clicks.js";
import {
  type Action,
  attachExits,
  type Client,
  InvalidInputError,
  type LeverageLimit,
  type Market,
  type PlaceOrder,
  type PlaceTriggerOrder,
  Scale,
  type Side,
  type TimeInForce,
  type TriggerKind,
  UnavailableError,
} from "./client.js";
import {
  createFigures,
  formatExit,
  formatName,
  formatPrice,
  formatQuantity,
  formatRoundedAmount,
  formatTriggerOrder,
} from "./figures.js";
import { Form } from "./forms.js";
import type { MarketData } from "./market-data.js";
import type { Signer } from "./signer.js";

const PARTS_PER_MILLION = 1_000_000n;
const PERCENT_SCALE = new Scale("the slippage in percent", 4, PARTS_PER_MILLION - 1n);
const FRACTION_SCALE = new Scale("the slippage", 6, PARTS_PER_MILLION - 1n);
const SIDE_NAMES = { buy: "Buy", sell: "Sell" };
/** Each also names the field of an entry's exit. */
const TRIGGER_KINDS = ["stop_loss", "take_profit"] as const;
/** These are never carried over to the next order. */
const SINGLE_USE_FIELDS = ["quantity", "triggerPrice", "limitPrice", ...TRIGGER_KINDS];

/** A stop-loss fires when the price moves against its side, so a limit beyond the trigger price protects nothing. */
function checkStopLimit(market: Market, { kind, side, triggerPrice, limitPrice }: PlaceTriggerOrder): void {
  if (kind !== "stop_loss" || limitPrice === null) return;
  if (side === "sell" ? limitPrice <= triggerPrice : limitPrice >= triggerPrice) return;
  const bound = `${formatPrice(market, triggerPrice)} or ${side === "sell" ? "below" : "above"}`;
  throw new InvalidInputError(
    `Limit price: this stop-loss fires at ${bound}, where it cannot ${side} at ${formatPrice(market, limitPrice)}`,
  );
}

export class OrderForm {
  private readonly form = new Form("order");
  /** The values that the latest submission has cleared. It is null once the form has changed since. */
  private clearedValues: Map<string, string> | null = null;

  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    private readonly getData: () => MarketData,
    private readonly getLeverageLimits: () => LeverageLimit[],
  ) {
    handleClicks("book-section", "price", ({ price = "" }) => {
      // As a limit order, a trigger order's side and size would trade at once.
      const isTrigger = this.form.readText("type") === "trigger";
      if (!isTrigger) this.form.getField("type").value = "limit";
      this.form.getField(isTrigger ? "triggerPrice" : "price").value = price;
      this.recordChange();
    });
    this.form.element.oninput = () => this.recordChange();
    this.form.handleSubmit(() => this.submitOrder());
  }

  /** A price or size of one market must not be sent to another. */
  clearFields(): void {
    for (const name of ["price", ...SINGLE_USE_FIELDS]) this.form.getField(name).value = "";
    this.recordChange();
  }

  /** Prepares a trigger order that closes the whole position with `side`. */
  prepareExit(side: Side): void {
    this.clearFields();
    this.form.getField("type").value = "trigger";
    this.form.getField("kind").value = "stop_loss";
    this.form.getField("side").value = side;
    this.form.getField("isTriggerReduceOnly").checked = true;
    this.showForm();
    this.form.getField("triggerPrice").focus();
  }

  showForm(): void {
    const { market, state } = this.getData();
    const [side, type] = [this.form.readText("side") as Side, this.form.readText("type")];
    for (const label of this.form.element.querySelectorAll<HTMLElement>("[data-types]")) {
      label.hidden = !label.dataset.types?.split(" ").includes(type);
    }
    for (const name of ["price", "triggerPrice"]) {
      this.form.getField(name).placeholder = state.value
        ? `mark ${market.price.formatUnits(state.value.markPrice)}`
        : "";
    }
    const isSizeOptional = type === "trigger" && this.form.getField("isTriggerReduceOnly").checked;
    this.form.getField("quantity").placeholder = isSizeOptional ? "whole position" : market.quantity.formatUnits(0);
    getElement("submit-order").className = `primary ${side}`;
    setContent("submit-order", this.client.owner ? `${SIDE_NAMES[side]} ${market.symbol}` : "Connect an account");
    setContent("order-estimate", ...createFigures(this.estimateOrder(this.client.getMarket(market))));
  }

  private recordChange(): void {
    this.clearedValues = null;
    this.form.showError("");
  }

  private estimateOrder(market: Market): Record<string, string> {
    let value: bigint | undefined;
    try {
      const price =
        this.form.readText("type") === "limit"
          ? market.price.parseDecimal(this.form.readText("price"))
          : this.getMarkPrice();
      value = BigInt(price) * market.quantity.parseDecimal(this.form.readText("quantity"));
    } catch {
      // A submission reports the cause.
    }
    const formatShare = (ppm: number | bigint) =>
      value === undefined ? "–" : formatRoundedAmount(this.client, (value * BigInt(ppm)) / PARTS_PER_MILLION);
    return {
      "Order value": formatShare(PARTS_PER_MILLION),
      "Margin to open": formatShare(
        Math.round(market.computeInitialMarginRate(this.getLeverageLimits()) * Number(PARTS_PER_MILLION)),
      ),
      "Taker fee": formatShare(market.config.takerFeePpm),
    };
  }

  private getMarkPrice(): number {
    const { state } = this.getData();
    if (!state.value || state.isStale) throw new UnavailableError("there is no current mark price");
    return state.value.markPrice;
  }

  private readMaxSlippage(): string {
    return FRACTION_SCALE.formatUnits(PERCENT_SCALE.parseDecimal(this.form.readDecimal("slippage", PERCENT_SCALE)));
  }

  private readEntry(market: Market, side: Side): PlaceOrder {
    const { form } = this;
    const { checked: isReduceOnly } = form.getField("isReduceOnly");
    const readQuantity = () => form.readDecimal("quantity", market.quantity);
    if (form.readText("type") === "limit") {
      const options = { isReduceOnly, timeInForce: form.readText("timeInForce") as TimeInForce };
      return market.makeOrder(side, form.readDecimal("price", market.price), readQuantity(), options);
    }
    const options = { isReduceOnly, maxSlippage: this.readMaxSlippage() };
    return market.makeMarketOrder(side, this.getMarkPrice(), readQuantity(), options);
  }

  private submitEntry(market: Market, side: Side): Promise<void> {
    const { form } = this;
    const entry = this.readEntry(market, side);
    const exits = TRIGGER_KINDS.filter((kind) => form.readText(kind)).map((kind) =>
      market.makeExit(kind, form.readDecimal(kind, market.price)),
    );
    const isLimit = form.readText("type") === "limit";
    const limit = `${isLimit ? "at" : "at market, limit"} ${formatPrice(market, entry.price)}`;
    const terms = [
      `${SIDE_NAMES[side]} ${formatQuantity(market, entry.quantity)} ${market.symbol} ${limit}`,
      isLimit && entry.timeInForce !== "good_till_cancel" && formatName(entry.timeInForce),
      entry.isReduceOnly && "reduce only",
      ...exits.map((exit) => formatExit(market, exit)),
    ];
    return this.sendAction(terms.filter(Boolean).join(", "), exits.length > 0 ? attachExits(entry, ...exits) : entry);
  }

  private submitTrigger(market: Market, side: Side): Promise<void> {
    const { form } = this;
    const { checked: isReduceOnly } = form.getField("isTriggerReduceOnly");
    const order = market.makeTriggerOrder(
      form.readText("kind") as TriggerKind,
      side,
      form.readDecimal("triggerPrice", market.price),
      {
        limitPrice: form.readOptionalDecimal("limitPrice", market.price),
        quantity: isReduceOnly
          ? form.readOptionalDecimal("quantity", market.quantity)
          : form.readDecimal("quantity", market.quantity),
        maxSlippage: this.readMaxSlippage(),
        isReduceOnly,
      },
    );
    checkStopLimit(market, order);
    return this.sendAction(`${SIDE_NAMES[side]} ${formatTriggerOrder(market, order)}`, order);
  }

  private async submitOrder(): Promise<void> {
    const [{ market }, side] = [this.getData(), this.form.readText("side") as Side];
    const isTrigger = this.form.readText("type") === "trigger";
    if (!this.client.owner) getElement("open-account").click();
    else if (this.signer.describeBlocker()) throw new InvalidInputError(this.signer.describeBlocker());
    // An error about the cleared fields would seem to concern the order that was sent.
    else if (this.clearedValues) this.form.getField(isTrigger ? "triggerPrice" : "quantity").focus();
    else await (isTrigger ? this.submitTrigger(market, side) : this.submitEntry(market, side));
  }

  /** An order without any effect returns to the form, for a correction, unless the form has changed meanwhile. */
  private async sendAction(description: string, action: Action): Promise<void> {
    const values = (this.clearedValues = new Map(SINGLE_USE_FIELDS.map((name) => [name, this.form.readText(name)])));
    for (const name of values.keys()) this.form.getField(name).value = "";
    const { entry, completion } = this.signer.sendAction(description, action);
    await completion;
    if (mayHaveTakenEffect(entry) || this.clearedValues !== values) return;
    for (const [name, value] of values) this.form.getField(name).value = value;
    this.clearedValues = null;
  }
}
