import type { Epoch } from "./chain/epochs.js";
import type { Genesis } from "./chain/genesis.js";
import { Key } from "./chain/key.js";
import { type BlockEvents, ProofVerifier } from "./chain/verifier.js";
import { areBytesEqual, bytesToHex, hexToBytes } from "./encoding/bytes.js";
import type { Event, ExitOrder, Fill, PlaceOrder, Side, WithdrawalRecorded } from "./encoding/records.js";
import { ClientClosedError, describeValue, InvalidInputError } from "./errors.js";
import { getMagnitude } from "./integers.js";
import { IsolatedSubaccount, type MarginAccount } from "./isolated-margin.js";
import { attachExits, Market } from "./market.js";
import { type MarketOrderResult, type SlippageOptions, summarizeMarketOrder } from "./market-orders.js";
import { addAbortListener } from "./network/abort.js";
import { Endpoints } from "./network/endpoints.js";
import { type Block, fetchAccountKey, fetchBlock } from "./queries/blocks.js";
import { EpochDownloader } from "./queries/epochs.js";
import { iterateFills, iterateTrades } from "./queries/history.js";
import { findLatestOrder } from "./queries/order-status.js";
import { fetchAccountProof, fetchState, refreshAccount } from "./queries/state.js";
import * as unverified from "./queries/unverified.js";
import type { Result } from "./requests/outcomes.js";
import { Submitter } from "./requests/submitter.js";
import { Scale } from "./scale.js";
import { resolveSettings, type Settings } from "./settings.js";
import type { Account, Book, MarketState, OpenOrders } from "./state/results.js";
import { streamCandles } from "./streams/candles.js";
import { type EventStream, openEventStream, type StreamOptions } from "./streams/events.js";
import {
  createAccountSource,
  createMarketSource,
  createWithdrawalSource,
  type MarketEvent,
} from "./streams/sources.js";
import { streamStates } from "./streams/states.js";
import { deriveSubaccountKey, FIRST_ISOLATED_SUBACCOUNT } from "./subaccounts.js";
import { type ClientAction, resolveTransfer } from "./transfers.js";

const PUBLIC_KEY_BYTES = 32;
const MAX_ID = 2n ** 64n - 1n;
const MAX_AMOUNT = 2n ** 63n - 1n;

export interface ClientOptions extends Partial<Settings> {
  /** The URLs of nodes. List each node once. */
  endpoints: readonly string[];
  genesis: Genesis;
  /** Without it the client can only read. */
  key?: Key;
  /** The account's public key, if `key` is one of its trade keys, is its parent's or is absent. */
  owner?: Uint8Array;
  /** An epoch's history id, in hexadecimal. Keys that were retired before this epoch then cannot forge a chain. */
  trustedEpochId?: string;
}

/** A market, its symbol or its index. */
export type MarketSelector = Market | string | number;

export interface StatementOptions extends unverified.TimeRange {
  owner?: Uint8Array;
  market?: MarketSelector;
}

function checkOwner(owner: Uint8Array | undefined): Uint8Array {
  if (owner instanceof Uint8Array && owner.length === PUBLIC_KEY_BYTES) return owner;
  throw new InvalidInputError(`owner must be a Uint8Array of ${PUBLIC_KEY_BYTES} bytes, got ${describeValue(owner)}`);
}

function checkExits(exits: ExitOrder[]): void {
  if (!Array.isArray(exits)) throw new InvalidInputError(`exits must be an array, got ${describeValue(exits)}`);
}

function formatAccountPath(owner: Uint8Array | undefined): string {
  return `/v1/accounts/${bytesToHex(checkOwner(owner))}`;
}

/** Its results are proven against the genesis, except where a method says otherwise. See docs/typescript-client.md. */
export class Client {
  readonly collateral: Scale;
  /** The default account of queries and streams. */
  readonly owner: Uint8Array | undefined;
  private readonly controller = new AbortController();
  /** For the ccxt class only. */
  readonly endpoints: Endpoints;
  private readonly lastIsolatedOpenings = new Map<number, Promise<unknown>>();
  private marketList: { epoch?: Epoch; markets: readonly Market[] } = { markets: [] };
  private readonly submitter: Submitter | undefined;

  /** `parent` is for `openSubaccount`. The two then share their verified height and epochs. */
  constructor(
    private readonly options: ClientOptions,
    parent?: Client,
  ) {
    const { endpoints, genesis, key, owner, trustedEpochId, ...settings } = options;
    if (!(genesis as Partial<Genesis> | undefined)?.chainId)
      throw new InvalidInputError("genesis must be a result of parseGenesis");
    if (key !== undefined && !(key instanceof Key)) throw new InvalidInputError("key must be an awaited Key");
    if (trustedEpochId !== undefined && !/^[\da-f]{64}$/i.test(trustedEpochId)) {
      throw new InvalidInputError(
        `trustedEpochId must have 64 hexadecimal digits, got ${describeValue(trustedEpochId)}`,
      );
    }
    const verifier =
      parent?.endpoints.verifier ??
      new ProofVerifier(genesis, trustedEpochId === undefined ? undefined : hexToBytes(trustedEpochId));
    this.collateral = new Scale("amount", genesis.exchange.collateralDecimals, MAX_AMOUNT);
    this.owner = owner === undefined ? key?.publicKey : checkOwner(owner);
    this.endpoints = new Endpoints(endpoints, verifier, resolveSettings(genesis, settings), this.controller.signal);
    if (!parent) {
      const downloader = new EpochDownloader(this.endpoints);
      verifier.downloadEpochs = (url) => downloader.downloadEpochs(url);
      verifier.downloadHeaders = (url, height) => downloader.downloadHeaders(url, height);
    }
    this.submitter = key && new Submitter(this.endpoints, key, owner ?? null);
  }

  /** The latest epoch that a verified answer has shown. */
  get epoch(): Epoch {
    return this.endpoints.verifier.epochs.latest;
  }

  /** Those of `epoch`. */
  get markets(): readonly Market[] {
    const { epoch } = this;
    if (this.marketList.epoch !== epoch) {
      this.marketList = {
        epoch,
        markets: epoch.config.exchange.markets.map((config, index) => new Market(index, config)),
      };
    }
    return this.marketList.markets;
  }

  /** Ends all streams, and rejects all queries and undecided requests. */
  close(): void {
    this.controller.abort(new ClientClosedError("the client is closed"));
  }

  /** Names the latest failure of each of the least preferred endpoints. */
  describeFailures(): string {
    return this.endpoints.describeFailures();
  }

  getMarket(selector: MarketSelector): Market {
    const name = selector instanceof Market ? selector.symbol : selector;
    const market = this.markets.find(({ symbol, index }) => name === symbol || name === index);
    if (!market) {
      throw new InvalidInputError(
        `epoch ${this.epoch.number} has no market ${describeValue(name)}; fetchMarkets() finds later ones`,
      );
    }
    return market;
  }

  /** Executes one request, in the order of the calls. Rejects with RequestFailedError or OutcomeUnknownError. */
  async executeActions(...actions: ClientAction[]): Promise<Result> {
    if (!this.submitter) throw new InvalidInputError("a client without a key cannot execute actions");
    return this.submitter.executeActions(actions.map(resolveTransfer));
  }

  /** Fills what the book offers near the proven mark price. Rejects with UnfilledOrderError if that is nothing. */
  async executeMarketOrder(
    selector: MarketSelector,
    side: Side,
    quantity: string,
    { exits = [], ...options }: SlippageOptions & { exits?: ExitOrder[] } = {},
  ): Promise<MarketOrderResult> {
    checkExits(exits);
    const { markPrice } = await this.fetchMarket(selector);
    return this.executeTakerOrder(this.getMarket(selector).makeMarketOrder(side, markPrice, quantity, options), exits);
  }

  /** Like `executeMarketOrder`, reduce-only and for the whole position. Returns null if there is none. */
  async closePosition(selector: MarketSelector, options: SlippageOptions = {}): Promise<MarketOrderResult | null> {
    const market = this.getMarket(selector);
    const [account, { markPrice }] = await Promise.all([
      this.fetchAccountProof(checkOwner(this.owner), true),
      this.fetchMarket(market),
    ]);
    if (!account)
      throw new InvalidInputError("the key has no account or subaccount; a trade key needs the option owner");
    const size = account.positions.find((position) => position.market === market.index)?.size;
    if (!size) {
      await this.checkNoIsolatedPosition(account, market);
      return null;
    }
    const quantity = market.quantity.formatUnits(getMagnitude(size));
    const side = size > 0n ? "sell" : "buy";
    return this.executeTakerOrder(
      market.makeMarketOrder(side, markPrice, quantity, { ...options, isReduceOnly: true }),
    );
  }

  /** Returns a client for a subaccount of `owner`, with the same options. It closes with this one, or by itself. */
  openSubaccount(index: number): Client {
    this.controller.signal.throwIfAborted();
    const client = new Client({ ...this.options, owner: deriveSubaccountKey(checkOwner(this.owner), index) }, this);
    addAbortListener(
      client.controller.signal,
      addAbortListener(this.controller.signal, () => client.close()),
    );
    return client;
  }

  /**
   * Transfers `margin` to the market's isolated subaccount, and calls `executeMarketOrder` for that. A new position
   * holds only `margin`. If no position remains, the margin returns.
   */
  async openIsolatedPosition(
    selector: MarketSelector,
    side: Side,
    quantity: string,
    { margin, ...options }: SlippageOptions & { margin: string; exits?: ExitOrder[] },
  ): Promise<MarketOrderResult> {
    // Invalid input must fail before the transfer.
    const { exits = [], ...slippage } = options;
    checkExits(exits);
    const order = this.getMarket(selector).makeMarketOrder(side, 1, quantity, slippage);
    if (exits.length > 0) attachExits(order, ...exits);
    const amount = this.collateral.parseDecimal(margin);
    const openPosition = () =>
      this.runIsolated(selector, (isolated, subaccount) =>
        isolated.openPosition(order, amount, () => subaccount.executeMarketOrder(selector, side, quantity, options)),
      );
    // One market's positions open in turn, so that no call takes another's margin as old.
    const call = (this.lastIsolatedOpenings.get(order.market) ?? Promise.resolve()).then(openPosition, openPosition);
    this.lastIsolatedOpenings.set(order.market, call);
    return call;
  }

  /** Calls `closePosition` for the market's isolated subaccount. If no position remains, its margin returns. */
  closeIsolatedPosition(selector: MarketSelector, options: SlippageOptions = {}): Promise<MarketOrderResult | null> {
    return this.runIsolated(selector, (isolated, subaccount) =>
      isolated.closePosition(() => subaccount.closePosition(selector, options)),
    );
  }

  async fetchAccount(owner = this.owner): Promise<Account | null> {
    const key = checkOwner(owner);
    // Another client may have just created the account.
    return (await this.fetchAccountProof(key, false)) ?? this.fetchAccountProof(key, true);
  }

  async fetchOpenOrders(owner = this.owner): Promise<OpenOrders> {
    const query = { type: "account", key: checkOwner(owner), includeOrders: true } as const;
    return fetchState(this.endpoints, query, (state) => state.readOpenOrders(query.key));
  }

  async fetchMarket(selector: MarketSelector): Promise<MarketState> {
    return this.fetchMarketByIndex(this.getMarket(selector).index);
  }

  async fetchMarkets(): Promise<MarketState[]> {
    const query = { type: "markets", market: null } as const;
    return fetchState(this.endpoints, query, (state) => state.readMarkets());
  }

  async fetchBook(selector: MarketSelector): Promise<Book> {
    const market = this.getMarket(selector).index;
    return fetchState(this.endpoints, { type: "book", market }, (state) => state.readBook(market));
  }

  /** Returns a block with all its events. Null, for a skipped or future height, is unverified. */
  fetchBlock(height: bigint | number): Promise<Block | null> {
    return fetchBlock(this.endpoints, height);
  }

  /** Returns an account's owner key. Null is unverified. */
  fetchAccountKey(accountId: number): Promise<Uint8Array | null> {
    return fetchAccountKey(this.endpoints, accountId);
  }

  /** Unverified. The latest waiting, open or closed order with this id, or null. */
  async fetchOrderStatus(clientOrderId: bigint, owner = this.owner): Promise<unverified.OrderStatus | null> {
    unverified.checkInteger("clientOrderId", clientOrderId, 0n, MAX_ID);
    const account = await this.fetchAccount(owner);
    if (!account) return null;
    const latest = await findLatestOrder(
      clientOrderId,
      account,
      () => unverified.fetchOrderStatus(this.endpoints, `${formatAccountPath(owner)}/orders/${clientOrderId}`),
      () => refreshAccount(this.endpoints, account),
    );
    return latest.trigger ? unverified.describeWaitingOrder(latest.account, latest.trigger) : latest.status;
  }

  /** Unverified. */
  async fetchOrderStatusById(orderId: bigint): Promise<unverified.OrderStatus | null> {
    unverified.checkInteger("orderId", orderId, 0n, MAX_ID);
    return unverified.fetchOrderStatus(this.endpoints, `/v1/orders/${orderId}`);
  }

  /** Unverified. The candles of the last `limit` intervals in the range, ascending. */
  async fetchCandles(
    selector: MarketSelector,
    interval: unverified.CandleInterval,
    options: unverified.TimeRange & { limit?: number } = {},
  ): Promise<unverified.Candles> {
    return unverified.fetchCandles(this.endpoints, this.getMarket(selector).index, interval, options);
  }

  /** Unverified, and much cheaper than `iterateTrades`. One page of blocks with about `limit` fills, from the latest. */
  async fetchRecentTrades(selector: MarketSelector, limit = 50): Promise<BlockEvents<Fill>[]> {
    return unverified.fetchRecentTrades(this.endpoints, this.getMarket(selector).index, limit);
  }

  /** Unverified. A `selector` of null selects all markets. */
  async fetchTickers(selector: MarketSelector | null = null): Promise<unverified.Tickers> {
    return unverified.fetchTickers(this.endpoints, this.findIndex(selector));
  }

  /** Unverified, from the latest entry. The amounts sum to the change of the collateral. */
  iterateLedger(options: StatementOptions = {}): AsyncGenerator<unverified.LedgerEntry, void> {
    return this.iterateStatement("ledger", options);
  }

  /** Unverified, from the latest payment. */
  iterateFundingPayments(options: StatementOptions = {}): AsyncGenerator<unverified.FundingPayment, void> {
    return this.iterateStatement("funding", options);
  }

  /** Unverified, from the latest order. */
  iterateOrderHistory(options: StatementOptions = {}): AsyncGenerator<unverified.OrderRecord, void> {
    return this.iterateStatement("order-history", options);
  }

  /** Unverified. The trigger orders that have fired or were cancelled, from the latest. */
  iterateTriggerHistory(options: StatementOptions = {}): AsyncGenerator<unverified.TriggerRecord, void> {
    return this.iterateStatement("trigger-history", options);
  }

  /** From the latest block backwards. No block can be omitted, but only the account stream proves a block's count. */
  iterateFills(owner = this.owner): AsyncGenerator<BlockEvents<Fill>, void> {
    return iterateFills(this.endpoints, checkOwner(owner));
  }

  /** From the latest block back to the chain's first one of rules version 5. */
  iterateTrades(selector: MarketSelector): AsyncGenerator<BlockEvents<Fill>, void> {
    return iterateTrades(this.endpoints, this.getMarket(selector).index);
  }

  async openAccountStream({ owner, ...options }: StreamOptions & { owner?: Uint8Array } = {}): Promise<
    EventStream<Event>
  > {
    return openEventStream(this.endpoints, createAccountSource(checkOwner(owner ?? this.owner)), options);
  }

  /** The withdrawals of all accounts. Unlike other streams, it starts by default with the first, so that a bridge misses none. */
  async openWithdrawalStream({
    cursor = { height: 1n, lastSequence: 0n },
    ...options
  }: Omit<StreamOptions, "onPending"> = {}): Promise<EventStream<WithdrawalRecorded>> {
    return openEventStream(this.endpoints, createWithdrawalSource(), { cursor, ...options });
  }

  /** A `selector` of null selects all markets. */
  async openTradeStream(selector: MarketSelector | null, options: StreamOptions = {}): Promise<EventStream<Fill>> {
    return openEventStream(this.endpoints, createMarketSource("trades", this.findIndex(selector)), options);
  }

  /** A `selector` of null selects all markets. */
  async openPriceStream(
    selector: MarketSelector | null,
    options: StreamOptions = {},
  ): Promise<EventStream<MarketEvent<"prices">>> {
    return openEventStream(this.endpoints, createMarketSource("prices", this.findIndex(selector)), options);
  }

  /** Yields the whole proven book every 250 ms. */
  streamBook(selector: MarketSelector, { signal }: { signal?: AbortSignal } = {}): AsyncGenerator<Book, void> {
    const market = this.getMarket(selector).index;
    return streamStates(this.endpoints, { type: "book", market }, (state) => state.readBook(market), signal);
  }

  /** Unverified. Yields the previous and the open candle every 250 ms. */
  streamCandles(
    selector: MarketSelector,
    interval: unverified.CandleInterval,
    { signal }: { signal?: AbortSignal } = {},
  ): AsyncGenerator<unverified.Candles, void> {
    return streamCandles(this.endpoints, this.getMarket(selector).index, interval, signal);
  }

  private async executeTakerOrder(order: PlaceOrder, exits: ExitOrder[] = []): Promise<MarketOrderResult> {
    return summarizeMarketOrder(
      order.quantity,
      await this.executeActions(exits.length > 0 ? attachExits(order, ...exits) : order),
    );
  }

  private async runIsolated<T>(
    selector: MarketSelector,
    run: (isolated: IsolatedSubaccount, subaccount: Client) => Promise<T>,
  ): Promise<T> {
    if (!this.options.key || !areBytesEqual(this.options.key.publicKey, checkOwner(this.owner)))
      throw new InvalidInputError("isolated margin needs the owner key of the parent, not a trade key or a subaccount");
    const market = this.getMarket(selector).index;
    const subaccount = this.openSubaccount(FIRST_ISOLATED_SUBACCOUNT + market);
    try {
      return await run(
        new IsolatedSubaccount(this.getMarginAccount(), subaccount.getMarginAccount(), market),
        subaccount,
      );
    } finally {
      subaccount.close();
    }
  }

  private getMarginAccount(): MarginAccount {
    const key = checkOwner(this.owner);
    return {
      key,
      executeActions: (action) => this.executeActions(action),
      fetchAccount: () => this.fetchAccountProof(key, true),
    };
  }

  /** A close that finds no position must not succeed while the caller may have meant the isolated one. */
  private async checkNoIsolatedPosition({ owner, subaccounts }: Account, market: Market): Promise<void> {
    const index = FIRST_ISOLATED_SUBACCOUNT + market.index;
    if (subaccounts.includes(index) && (await this.fetchAccount(deriveSubaccountKey(owner, index)))?.positions.length)
      throw new InvalidInputError(`the only position in ${market.symbol} is isolated; use closeIsolatedPosition`);
  }

  private fetchMarketByIndex(market: number): Promise<MarketState> {
    return fetchState(this.endpoints, { type: "markets", market }, (state) => state.readMarket(market));
  }

  private fetchAccountProof(key: Uint8Array, isLatest: boolean): Promise<Account | null> {
    return fetchAccountProof(this.endpoints, key, isLatest);
  }

  private iterateStatement<N extends unverified.StatementName>(
    name: N,
    { owner = this.owner, market, ...range }: StatementOptions,
  ) {
    return unverified.iterateStatement(
      this.endpoints,
      formatAccountPath(owner),
      name,
      this.findIndex(market ?? null),
      range,
    );
  }

  private findIndex(selector: MarketSelector | null): number | null {
    return selector === null ? null : this.getMarket(selector).index;
  }
}
