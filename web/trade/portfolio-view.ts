/** The tabs with the account's positions, orders and histories. */

import { getElement, setContent } from "../common/dom.js";
import type { AccountData } from "./account-data.js";
import { listActivityRows, trackRequest } from "./activity.js";
import {
  type Account,
  ActionRejectedError,
  type Client,
  describeError,
  type Result,
  UnfilledOrderError,
} from "./client.js";
import { createButton, handleClicks } from "./forms.js";
import {
  type Cells,
  createTable,
  describeFill,
  describePosition,
  iterateFillRows,
  iterateFundingRows,
  iterateLedgerRows,
  iterateOrderRows,
  iterateTriggerRows,
  listOrderRows,
  listTriggerRows,
} from "./portfolio-tables.js";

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

/** The log describes a committed result by its events, also if it is an error for a program. */
async function closePosition(client: Client, market: number): Promise<Result | null> {
  try {
    return (await client.closePosition(market))?.result ?? null;
  } catch (error) {
    if (error instanceof ActionRejectedError || error instanceof UnfilledOrderError) return error.result;
    throw error;
  }
}

export class PortfolioView {
  private tab = "Positions";
  private rowLimit = INITIAL_ROW_LIMIT;
  private history: History | undefined;

  /** `data` is null without an account. */
  constructor(
    private readonly client: Client,
    private readonly data: AccountData | null,
  ) {
    handleClicks("tabs", "tab", ({ tab = "" }) => {
      [this.tab, this.rowLimit, this.history] = [tab, INITIAL_ROW_LIMIT, HISTORIES[tab] && new History(HISTORIES[tab])];
      getSelection()?.removeAllRanges();
    });
    handleClicks("portfolio", "action", (attributes) => void this.runAction(attributes));
    getElement("more-rows").onclick = () => (this.rowLimit *= ROW_LIMIT_GROWTH_FACTOR);
  }

  showTabs(): void {
    const { account = null, orders = [] } = this.data?.portfolio.value ?? {};
    const counts: Record<string, number | undefined> = {
      Positions: account?.positions.length,
      Orders: orders.length + (account?.triggerOrders.length ?? 0),
    };
    const createTab = (tab: string) =>
      createButton(counts[tab] ? `${tab} (${counts[tab]})` : tab, { tab }, tab === this.tab);
    setContent("tabs", ...["Positions", "Orders", ...Object.keys(HISTORIES), "Activity"].map(createTab));
    setContent("tab-note", VERIFIED_TABS.includes(this.tab) ? "Verified" : "Unverified");
    const rows = account && this.listRows(account);
    const table = createTable(rows?.slice(0, this.rowLimit) ?? []);
    if (this.tab === "Orders" && orders.length > 0)
      table[0]?.querySelector("th:last-child")?.append(createButton("Cancel all but exits", { action: "cancel-all" }));
    setContent("portfolio", ...table);
    const isLoading = this.data && (!this.data.portfolio.value || account);
    const note = rows ? (rows.length === 0 ? "None." : "") : isLoading ? "Loading…" : "No account is connected.";
    setContent("portfolio-note", this.history?.error || note);
    getElement("more-rows").hidden = !rows || rows.length <= this.rowLimit;
  }

  /** Returns null while they are loading. */
  private listRows(account: Account): Cells[] | null {
    const { client, data, history } = this;
    if (this.tab === "Activity") return listActivityRows();
    const pendingEvents = data?.listPendingEvents() ?? [];
    if (this.tab === "Orders") {
      const orders = data?.portfolio.value?.orders.slice(0, this.rowLimit + 1) ?? [];
      return [
        ...listTriggerRows(client, account.triggerOrders, pendingEvents),
        ...listOrderRows(client, orders, pendingEvents),
      ];
    }
    if (!history) return account.positions.map((position) => describePosition(client, position, account.triggerOrders));
    void history.refreshRows(client, account, this.rowLimit + 1);
    const pendingFills = this.tab === "Fills" ? pendingEvents.filter((event) => event.type === "fill") : [];
    return (
      history.rows && [...pendingFills.map((fill) => describeFill(client, account.id, fill, null)), ...history.rows]
    );
  }

  private runAction({ action, clientOrderId = "", market }: DOMStringMap): Promise<void> {
    const { client } = this;
    if (action === "close") {
      return trackRequest(
        client,
        `Close ${client.getMarket(Number(market)).symbol}`,
        closePosition(client, Number(market)),
      );
    }
    if (action === "cancel-all")
      return trackRequest(
        client,
        "Cancel all orders but those that protect a position",
        client.executeActions({ type: "cancel_all" }),
      );
    const type = action === "cancel-trigger" ? "cancel_trigger_order" : "cancel_order";
    return trackRequest(
      client,
      "Cancel an order",
      client.executeActions({ type, clientOrderId: BigInt(clientOrderId) }),
    );
  }
}
