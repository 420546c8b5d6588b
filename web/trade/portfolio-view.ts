/** The tabs with the account's positions, orders and histories. */

import { getElement, setContent, setNotice } from "../common/dom.js";
import { formatDateTime } from "../common/format.js";
import type { AccountData } from "./account-data.js";
import { type Entry, listActivityRows } from "./activity.js";
import { handleClicks } from "./clicks.js";
import { type Account, type Action, type Client, describeError, type Side } from "./client.js";
import { createButton } from "./forms.js";
import { listIsolatedIndexes } from "./isolated-positions.js";
import {
  type Cells,
  createTable,
  describeFill,
  describeIsolatedPosition,
  describePosition,
  iterateFillRows,
  iterateFundingRows,
  iterateLedgerRows,
  iterateOrderRows,
  iterateTriggerRows,
  listOrderRows,
  listTriggerRows,
} from "./portfolio-tables.js";
import { RowLayout } from "./row-layout.js";
import type { Signer } from "./signer.js";

const CLOSE_SLIPPAGE_PERCENT = 1;
const INITIAL_ROW_LIMIT = 50;
const ROW_LIMIT_GROWTH_FACTOR = 4;
const MIN_RELOAD_INTERVAL_MS = 1000;
/** Funding causes no event of the account. */
const MAX_RELOAD_INTERVAL_MS = 15_000;

type RowSource = (client: Client, accountId: number) => AsyncIterable<Cells>;

const HISTORIES: Record<string, RowSource> = {
  Fills: iterateFillRows,
  "Order history": iterateOrderRows,
  "Trigger history": iterateTriggerRows,
  Ledger: iterateLedgerRows,
  Funding: iterateFundingRows,
};
const VERIFIED_TABS = ["Positions", "Orders", "Fills", "Activity"];

/** The latest rows of one history, which it loads again after the account has changed. */
class History {
  rows: Cells[] | null = null;
  error = "";
  private loadedVersion = "";
  private loadTimeMs = -Infinity;
  private isLoading = false;

  constructor(private readonly iterateRows: RowSource) {}

  async refreshRows(client: Client, account: Account, rowCount: number): Promise<void> {
    const version = `${account.lastSequence} ${rowCount}`;
    const intervalMs = version === this.loadedVersion ? MAX_RELOAD_INTERVAL_MS : MIN_RELOAD_INTERVAL_MS;
    if (this.isLoading || performance.now() - this.loadTimeMs < intervalMs) return;
    this.isLoading = true;
    const rows = [];
    try {
      for await (const row of this.iterateRows(client, account.id)) if (rows.push(row) >= rowCount) break;
      [this.error, this.loadedVersion] = ["", version];
    } catch (error) {
      this.error = `Incomplete: ${describeError(error)}`;
    }
    [this.rows, this.loadTimeMs, this.isLoading] = [rows, performance.now(), false];
  }
}

/** The order only reduces, and by at most the `quantity` that the row has shown. */
async function makeClosingOrder(client: Client, { market, side, quantity = "" }: DOMStringMap): Promise<Action> {
  const { markPrice } = await client.fetchMarket(Number(market));
  const options = { isReduceOnly: true, maxSlippage: String(CLOSE_SLIPPAGE_PERCENT / 100) };
  return client.getMarket(Number(market)).makeMarketOrder(side as Side, markPrice, quantity, options);
}

/** Returns the description and the action of a button's request. */
function prepareRequest(client: Client, data: DOMStringMap): [string, Action | Promise<Action>] {
  const { action, description = "", clientOrderId = "" } = data;
  if (action === "cancel-all") return ["Cancel all orders but those that protect a position", { type: "cancel_all" }];
  if (action === "close") {
    const terms = `at market, max. slippage ${CLOSE_SLIPPAGE_PERCENT}%, reduce only`;
    return [`Close: ${description} ${terms}`, makeClosingOrder(client, data)];
  }
  const type = action === "cancel-trigger" ? "cancel_trigger_order" : "cancel_order";
  return [`Cancel ${description}`, { type, clientOrderId: BigInt(clientOrderId) }];
}

function getButtonId({ action, clientOrderId, market }: DOMStringMap): string {
  return [action, clientOrderId, market].join();
}

export class PortfolioView {
  private tab = "Positions";
  private rowLimit = INITIAL_ROW_LIMIT;
  private history: History | undefined;
  private readonly layout = new RowLayout("portfolio");
  /** By button id, the requests that are in flight or whose effect the table does not show yet. */
  private readonly activeRequests = new Map<string, Entry>();

  /** `data` is null without an account. */
  constructor(
    private readonly client: Client,
    private readonly data: AccountData | null,
    signer: Signer,
  ) {
    handleClicks("tabs", "tab", ({ tab = "" }) => {
      [this.tab, this.rowLimit, this.history] = [tab, INITIAL_ROW_LIMIT, HISTORIES[tab] && new History(HISTORIES[tab])];
      this.layout.clearRows();
      getSelection()?.removeAllRanges();
    });
    handleClicks("portfolio", "action", (attributes) => {
      // A table with selected text is not redrawn, so its buttons are not disabled.
      if (this.activeRequests.has(getButtonId(attributes))) return;
      this.activeRequests.set(getButtonId(attributes), signer.sendAction(...prepareRequest(client, attributes)).entry);
    });
    getElement("more-rows").onclick = () => (this.rowLimit *= ROW_LIMIT_GROWTH_FACTOR);
  }

  showTabs(): void {
    const { account = null, orders = [] } = this.data?.portfolio.value ?? {};
    for (const [id, { status, height = 0n }] of this.activeRequests) {
      if (status !== "pending" && height <= (account?.height ?? 0n)) this.activeRequests.delete(id);
    }
    const counts: Record<string, number | undefined> = {
      Positions: this.data?.listPositions().length,
      Orders: orders.length + (account?.triggerOrders.length ?? 0),
    };
    const createTab = (tab: string) =>
      createButton(counts[tab] ? `${tab} (${counts[tab]})` : tab, { tab }, tab === this.tab);
    setContent("tabs", ...["Positions", "Orders", ...Object.keys(HISTORIES), "Activity"].map(createTab));
    setContent("tab-note", VERIFIED_TABS.includes(this.tab) ? "Verified" : "Unverified");
    setNotice("portfolio-notice", [...this.describeDelistings(), ...this.describeSubaccounts()].join(" "));
    const rows = account && this.listRows(account);
    const hasOpeningTrigger = account?.triggerOrders.some(
      ({ isReduceOnly, entryClientOrderId }) => !isReduceOnly || entryClientOrderId !== null,
    );
    const shownCount = this.showTable(new Map(rows?.slice(0, this.rowLimit)), orders.length > 0 || !!hasOpeningTrigger);
    const isLoading = this.data && (!this.data.portfolio.value || account);
    const checkedCount = this.data?.isolated.value?.checkedIndexes.length ?? 0;
    const isPartial = this.tab === "Positions" && checkedCount < listIsolatedIndexes(account).length;
    const note =
      rows && !isPartial ? (shownCount === 0 ? "None." : "") : isLoading ? "Loading…" : "No account is connected.";
    setContent("portfolio-note", this.history?.error || note);
    getElement("more-rows").hidden = !rows || rows.length <= this.rowLimit;
  }

  private describeDelistings(): string[] {
    const indexes = new Set(this.data?.listPositions().map(({ market }) => market));
    return (this.data?.markets.value ?? [])
      .filter(({ market, delistingTimeMs }) => indexes.has(market) && delistingTimeMs > 0n)
      .map(
        ({ market, delistingTimeMs }) =>
          `${this.client.getMarket(market).symbol} is delisted at ${formatDateTime(delistingTimeMs)}, which closes your position at the mark price.`,
      );
  }

  private describeSubaccounts(): string[] {
    const account = this.data?.portfolio.value?.account;
    const otherCount = (account?.subaccounts.length ?? 0) - listIsolatedIndexes(account).length;
    return [
      this.data?.isolated.value?.accounts.length
        ? "An isolated position's margin and orders are not shown. Its owner key closes it: furrow order close --isolated."
        : [],
      otherCount > 0 ? `Subaccounts, whose positions and orders are not shown: ${otherCount}.` : [],
    ].flat();
  }

  /** Returns the number of rows that it shows. */
  private showTable(currentRows: Map<string, Cells>, hasOrders: boolean): number {
    const hasButtons = this.tab === "Positions" || this.tab === "Orders";
    const rows = hasButtons ? this.layout.arrangeRows(currentRows) : currentRows;
    getElement("portfolio").classList.toggle("wrapping", hasButtons);
    const table = createTable(rows);
    const [heading, body] = table;
    const isActive = (button: HTMLElement) => this.activeRequests.has(getButtonId(button.dataset));
    if (this.tab === "Orders") {
      const button = createButton("Cancel all but exits", { action: "cancel-all" });
      button.toggleAttribute("disabled", !hasOrders || isActive(button));
      heading?.querySelector("th:last-child")?.append(button);
    }
    for (const row of body?.querySelectorAll("tr") ?? []) {
      const { key = "" } = row.dataset;
      const isRemoved = !currentRows.has(key);
      if (isRemoved) row.className = "removed";
      for (const button of row.querySelectorAll("button"))
        button.disabled = isRemoved || this.layout.hasMovedRecently(key) || isActive(button);
    }
    setContent("portfolio", ...table);
    return rows.size;
  }

  /** Returns the rows with their keys, or null while they are loading. */
  private listRows(account: Account): [string, Cells][] | null {
    const { client, data, history } = this;
    if (this.tab === "Activity") return Object.entries(listActivityRows());
    const pendingEvents = data?.listPendingEvents() ?? [];
    if (this.tab === "Orders") {
      const orders = data?.portfolio.value?.orders.slice(0, this.rowLimit + 1) ?? [];
      return [
        ...listTriggerRows(client, account.triggerOrders, pendingEvents),
        ...listOrderRows(client, orders, pendingEvents),
      ];
    }
    if (!history) {
      const rows = account.positions.map((position): [string, Cells] => [
        `position ${position.market} ${position.size > 0n ? "long" : "short"}`,
        describePosition(client, position, account.triggerOrders),
      ]);
      for (const subaccount of data?.isolated.value?.accounts ?? []) {
        for (const position of subaccount.positions)
          rows.push([
            `isolated ${subaccount.id} ${position.market}`,
            describeIsolatedPosition(client, position, subaccount),
          ]);
      }
      return rows;
    }
    void history.refreshRows(client, account, this.rowLimit + 1);
    const pendingFills = this.tab === "Fills" ? pendingEvents.filter((event) => event.type === "fill") : [];
    const pendingRows = pendingFills.map((fill) => describeFill(client, account.id, fill, null));
    return history.rows && Object.entries([...pendingRows, ...history.rows]);
  }
}
