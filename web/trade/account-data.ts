import type { Account, Client, Event, MarketState, Order, PendingUpdate, Position } from "./client.js";
import { Feed, pollValues } from "./feed.js";
import { followIsolatedAccounts, type IsolatedAccounts } from "./isolated-positions.js";

/** The shortest time between two fetches for an account with continuous events. */
const MIN_REFRESH_INTERVAL_MS = 200;
const MARKET_INTERVAL_MS = 3000;

export interface Portfolio {
  /** It is null if the owner has no account. */
  account: Account | null;
  orders: Order[];
}

/** The proven state of the client's account, and the pending events that one node previews. */
export class AccountData {
  readonly portfolio: Feed<Portfolio>;
  readonly events: Feed<unknown>;
  readonly isolated: Feed<IsolatedAccounts>;
  /** Empty while the account has no position. */
  readonly markets: Feed<MarketState[]>;
  private pendingUpdates: PendingUpdate[] = [];
  private hasUpdate = true;
  private wakeRefresh: (() => void) | undefined;

  /** `onEvents` gets each committed block's events of the account, and `onAccount` each proven state. */
  constructor(
    private readonly client: Client,
    private readonly onEvents: (events: Event[], height: bigint) => void,
    private readonly onAccount: (account: Account | null) => void,
  ) {
    this.events = new Feed(() => this.followEvents());
    this.portfolio = new Feed(() => this.followPortfolio());
    this.isolated = new Feed(() => followIsolatedAccounts(client, () => this.portfolio.value?.account));
    const fetchMarkets = async () => (this.listPositions().length > 0 ? client.fetchMarkets() : []);
    this.markets = new Feed(() => pollValues(fetchMarkets, MARKET_INTERVAL_MS));
  }

  /** Includes the isolated ones. */
  listPositions(): Position[] {
    const accounts = [this.portfolio.value?.account, ...(this.isolated.value?.accounts ?? [])];
    return accounts.flatMap((account) => account?.positions ?? []);
  }

  /** Returns the events of uncommitted blocks, the latest first. */
  listPendingEvents(): Event[] {
    return this.pendingUpdates.flatMap(({ events }) => events).reverse();
  }

  /** The stream also has an update each second without events, which refreshes the valuation. */
  private async *followEvents(): AsyncGenerator<unknown, void> {
    const stream = await this.client.openAccountStream({
      onPending: (update) => {
        if (update.type === "pending") this.pendingUpdates.push(update);
        else
          this.pendingUpdates = this.pendingUpdates.filter(({ blockId }) => blockId.join() !== update.blockId.join());
      },
    });
    for await (const update of stream) {
      this.pendingUpdates = this.pendingUpdates.filter(({ height }) => height > update.height);
      this.onEvents(update.events, update.height);
      this.hasUpdate = true;
      this.wakeRefresh?.();
      yield update;
    }
  }

  private async *followPortfolio(): AsyncGenerator<Portfolio, never> {
    let orders: Order[] = [];
    for (let orderSequence = -1n; ;) {
      this.hasUpdate = false;
      const account = await this.client.fetchAccount();
      if (account && account.lastSequence !== orderSequence) {
        orders = (await this.client.fetchOpenOrders()).orders.sort((first, second) =>
          Number(second.orderId - first.orderId),
        );
        orderSequence = account.lastSequence;
      }
      this.onAccount(account);
      yield { account, orders };
      await new Promise((resolve) => setTimeout(resolve, MIN_REFRESH_INTERVAL_MS));
      await this.waitForUpdate();
    }
  }

  private async waitForUpdate(): Promise<void> {
    if (!this.hasUpdate) await new Promise<void>((resolve) => (this.wakeRefresh = resolve));
  }
}
