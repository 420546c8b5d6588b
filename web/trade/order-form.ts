import { getElement, setContent } from "../common/dom.js";
import { trackRequest } from "./activity.js";
import {
  type Action,
  attachExits,
  type Client,
  InvalidInputError,
  type LeverageLimit,
  type Market,
  type PlaceOrder,
  Scale,
  type Side,
  type TimeInForce,
  type TriggerKind,
  UnavailableError,
} from "./client.js";
import { createFigures, formatPrice, formatQuantity, formatRoundedAmount, formatTrigger } from "./figures.js";
import { Form, handleClicks } from "./forms.js";
import type { MarketData } from "./market-data.js";

const PARTS_PER_MILLION = 1_000_000n;
const PERCENT_SCALE = new Scale("the slippage in percent", 4, PARTS_PER_MILLION - 1n);
const FRACTION_SCALE = new Scale("the slippage", 6, PARTS_PER_MILLION - 1n);
const SIDE_NAMES = { buy: "Buy", sell: "Sell" };
/** Each also names the field of an entry's exit. */
const TRIGGER_KINDS = ["stop_loss", "take_profit"] as const;

export class OrderForm {
  private readonly form = new Form("order");

  /** `getBlocker` returns why no order can be signed, or "". */
  constructor(
    private readonly client: Client,
    private readonly getData: () => MarketData,
    private readonly getBlocker: () => string,
    private readonly getLeverageLimits: () => LeverageLimit[],
  ) {
    handleClicks("book-section", "price", ({ price = "" }) => {
      this.form.getField("type").value = "limit";
      this.form.getField("price").value = price;
    });
    this.form.element.oninput = () => this.form.showError("");
    this.form.handleSubmit(() => this.submitOrder());
  }

  /** A price or size of one market must not be sent to another. */
  clearFields(): void {
    for (const name of ["price", "quantity", "triggerPrice", "limitPrice", ...TRIGGER_KINDS])
      this.form.getField(name).value = "";
    this.form.showError("");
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
    this.form.getField("quantity").placeholder = type === "trigger" ? "whole position" : market.quantity.formatUnits(0);
    getElement("submit-order").className = `primary ${side}`;
    setContent("submit-order", this.client.owner ? `${SIDE_NAMES[side]} ${market.symbol}` : "Connect an account");
    setContent("order-estimate", ...createFigures(this.estimateOrder(this.client.getMarket(market))));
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

  private readRequired(name: string, label: string): string {
    const text = this.form.readText(name);
    if (!text) throw new InvalidInputError(`enter the ${label}`);
    return text;
  }

  private readMaxSlippage(): string {
    return FRACTION_SCALE.formatUnits(PERCENT_SCALE.parseDecimal(this.form.readText("slippage")));
  }

  private readEntry(market: Market, side: Side): PlaceOrder {
    const { form } = this;
    const { checked: isReduceOnly } = form.getField("isReduceOnly");
    if (form.readText("type") === "limit") {
      const options = { isReduceOnly, timeInForce: form.readText("timeInForce") as TimeInForce };
      return market.makeOrder(
        side,
        this.readRequired("price", "price"),
        this.readRequired("quantity", "size"),
        options,
      );
    }
    const options = { isReduceOnly, maxSlippage: this.readMaxSlippage() };
    return market.makeMarketOrder(side, this.getMarkPrice(), this.readRequired("quantity", "size"), options);
  }

  private submitEntry(market: Market, side: Side): void {
    const entry = this.readEntry(market, side);
    const exits = TRIGGER_KINDS.filter((kind) => this.form.readText(kind)).map((kind) =>
      market.makeExit(kind, this.form.readText(kind)),
    );
    const limit = `${this.form.readText("type") === "limit" ? "at" : "at market, limit"} ${formatPrice(market, entry.price)}`;
    const terms = [
      `${SIDE_NAMES[side]} ${formatQuantity(market, entry.quantity)} ${market.symbol} ${limit}`,
      ...exits.map((exit) => formatTrigger(market, exit)),
    ];
    this.sendAction(terms.join(", "), exits.length > 0 ? attachExits(entry, ...exits) : entry);
  }

  private submitTrigger(market: Market, side: Side): void {
    const { form } = this;
    const { checked: isReduceOnly } = form.getField("isTriggerReduceOnly");
    const order = market.makeTriggerOrder(
      form.readText("kind") as TriggerKind,
      side,
      this.readRequired("triggerPrice", "trigger price"),
      {
        quantity: isReduceOnly ? form.readText("quantity") || undefined : this.readRequired("quantity", "size"),
        limitPrice: form.readText("limitPrice") || undefined,
        maxSlippage: this.readMaxSlippage(),
        isReduceOnly,
      },
    );
    const quantity = order.quantity === null ? "the position in" : formatQuantity(market, order.quantity);
    this.sendAction(`${SIDE_NAMES[side]} ${quantity} ${market.symbol}, ${formatTrigger(market, order)}`, order);
  }

  private submitOrder(): void {
    const [{ market }, side] = [this.getData(), this.form.readText("side") as Side];
    if (!this.client.owner) getElement("open-account").click();
    else if (this.getBlocker()) throw new InvalidInputError(this.getBlocker());
    else if (this.form.readText("type") === "trigger") this.submitTrigger(market, side);
    else this.submitEntry(market, side);
  }

  private sendAction(description: string, action: Action): void {
    void trackRequest(this.client, description, this.client.executeActions(action));
    // A double click then sends one order.
    for (const name of ["quantity", "triggerPrice"]) this.form.getField(name).value = "";
  }
}
