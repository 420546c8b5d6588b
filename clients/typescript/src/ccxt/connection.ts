/** Opens one client for each set of credentials of a ccxt instance, and runs each call with the present settings. */

import * as ccxt from "ccxt";
import { Key } from "../chain/key.js";
import { Client } from "../client.js";
import { hexToBytes } from "../encoding/bytes.js";
import type { Action } from "../encoding/records.js";
import type { Market } from "../market.js";
import { checkResult } from "../market-orders.js";
import { normalizeEndpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import { fetchGenesis } from "../queries/genesis.js";
import { fetchAccountProof } from "../queries/state.js";
import type { Result } from "../requests/outcomes.js";
import { resolveSettings, type Settings } from "../settings.js";
import type { Account } from "../state/results.js";
import { isAbsent, parseMilliseconds, rejectParameters } from "./arguments.js";
import { Converter } from "./converter.js";
import { translateError } from "./errors.js";
import { OrderCache } from "./order-cache.js";

/** The longest delay of `setTimeout`. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** Settings of the base class's transport. The client has its own, which would bypass them. */
const TRANSPORT_SETTINGS =
  `proxy proxyUrl proxyUrlCallback httpProxy httpProxyCallback httpsProxy httpsProxyCallback socksProxy
  socksProxyCallback wsProxy wssProxy wsSocksProxy agent httpAgent httpsAgent fetchImplementation userAgent`
    .split(/\s+/)
    .flatMap((name) => [name, name.replace(/[A-Z]/g, "_$&").toLowerCase()]);

interface Options {
  endpoints: string[];
  chainId?: string;
  collateralCode: string;
  settings?: Partial<Settings> & { trustedEpochId?: string };
}

interface Configuration extends Options {
  privateKey: string | undefined;
  walletAddress: string | undefined;
  timeoutMs: number;
}

function selectSettings({ settings, timeoutMs }: Configuration): Partial<Settings> {
  const selected = { ...settings, queryTimeoutMs: settings?.queryTimeoutMs ?? timeoutMs };
  delete selected.trustedEpochId; // An option of the client's verifier, which `resolveSettings` rejects.
  return selected;
}

function normalizeHex(text: string | undefined): string {
  return (text ?? "").replace(/^0x/i, "").toLowerCase();
}

export class Context {
  readonly orders = new OrderCache();
  /** Until this time the client can still be sending a cancel whose call has failed. */
  cancelDeadlineMs = 0;
  converter: Converter;
  timeoutMs: number;
  private fingerprint: string;

  constructor(
    private readonly exchange: ccxt.Exchange,
    readonly client: Client,
    configuration: Configuration,
  ) {
    this.converter = new Converter(exchange, client, configuration.collateralCode);
    this.timeoutMs = configuration.timeoutMs;
    this.fingerprint = JSON.stringify(configuration);
  }

  /** It keeps the client, because the requests of another session could pass this one's undecided cancels. */
  applyConfiguration(configuration: Configuration): void {
    const [fingerprint, { endpoints }] = [JSON.stringify(configuration), this.client];
    if (fingerprint === this.fingerprint) return;
    const urls = normalizeEndpoints(configuration.endpoints);
    Object.assign(endpoints.settings, resolveSettings(endpoints.verifier.genesis, selectSettings(configuration)));
    endpoints.urls = urls;
    this.converter = new Converter(this.exchange, this.client, configuration.collateralCode);
    this.timeoutMs = configuration.timeoutMs;
    this.fingerprint = fingerprint;
  }

  /** Throws for a rejection. After a RequestTimeout the client still sends the request, until its own deadline. */
  async executeAction(action: Action): Promise<Result> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeout = new Promise<never>((_, reject) => {
      const message = `furrow: no result within the timeout of ${this.timeoutMs} ms; the request may execute`;
      timer = setTimeout(() => reject(new ccxt.RequestTimeout(message)), this.timeoutMs);
    });
    try {
      const result = await Promise.race([this.client.executeActions(action), timeout]).catch((error: unknown) => {
        this.cancelDeadlineMs = Date.now() + this.client.endpoints.verifier.genesis.maxRequestLifetimeMs;
        throw error;
      });
      return checkResult(result);
    } finally {
      clearTimeout(timer);
    }
  }

  /** With `isLatest`, it reflects all that has committed anywhere before the call. */
  async fetchOwnAccount(isLatest = false): Promise<Account> {
    const { endpoints, owner } = this.client;
    const account =
      owner && (await (isLatest ? fetchAccountProof(endpoints, owner, true) : this.client.fetchAccount()));
    if (account) return account;
    throw new ccxt.AuthenticationError(
      "furrow: privateKey or walletAddress must belong to an account; a trade key needs both",
    );
  }

  /** The client knows only the markets that were listed before its latest proof. */
  async resolveMarket(selector: string | number): Promise<Market> {
    const isKnown = this.client.markets.some(({ symbol, index }) => selector === symbol || selector === index);
    if (!isKnown) await this.client.fetchMarkets();
    return this.client.getMarket(selector);
  }
}

interface Connection {
  /** The chain id, the trusted epoch id and the credentials. */
  identity: string;
  context: Promise<Context>;
  callCount: number;
  cancelDeadlineMs: number;
}

export class ConnectedExchange extends ccxt.Exchange {
  private currentConnection: Connection | undefined;
  /** By identity. It includes those of earlier credentials, until their calls and cancels have ended. */
  private readonly connections = new Map<string, Connection>();

  override async close(cleanInstanceCache?: boolean): Promise<void> {
    this.currentConnection = undefined;
    await Promise.all([...this.connections.values()].map((connection) => this.closeConnection(connection)));
    await super.close(cleanInstanceCache);
  }

  /** The base class keeps the promise of the last load, and so repeats its failure until the next reload. */
  override async loadMarkets(reload = false, params: object = {}): ReturnType<ccxt.Exchange["loadMarkets"]> {
    rejectParameters(params);
    return reload || isAbsent(this.markets) ? super.loadMarkets(true) : this.markets;
  }

  override fetchMarkets(params?: object): Promise<ccxt.Market[]> {
    return this.runConnected(async ({ client, converter }) => {
      rejectParameters(params);
      return (await client.fetchMarkets()).map((state) => converter.convertMarket(state));
    });
  }

  /** Loads the markets first, and translates errors. The call keeps the credentials that it started with. */
  protected runCall<T>(runWithContext: (context: Context) => Promise<T>): Promise<T> {
    return this.runConnected(async (context) => {
      await this.loadMarkets();
      return runWithContext(context);
    });
  }

  /** Like `runCall`, for a read of any number of pages. After a RequestTimeout it continues, and fills the caches. */
  protected runHistoryCall<T>(runWithContext: (context: Context) => Promise<T>): Promise<T> {
    return this.runCall((context) => {
      // The failure of a single query comes first, because it names its cause.
      const timeoutMs = Math.max(context.timeoutMs, context.client.endpoints.settings.queryTimeoutMs);
      const delayMs = Math.min(timeoutMs + 2 * RETRY_DELAY_MS, MAX_TIMEOUT_MS);
      let timer: ReturnType<typeof setTimeout> | undefined;
      const timeout = new Promise<never>((_, reject) => {
        const message = `furrow: the history took over the timeout of ${timeoutMs} ms; retry, or narrow the range`;
        timer = setTimeout(() => reject(new ccxt.RequestTimeout(message)), delayMs);
      });
      return Promise.race([runWithContext(context), timeout]).finally(() => clearTimeout(timer));
    });
  }

  protected resolveMarket(context: Context, symbol: ccxt.Str): Promise<Market> {
    if (typeof symbol !== "string") throw new ccxt.ArgumentsRequired("furrow: this call needs a symbol");
    return context.resolveMarket(this.market(symbol).id ?? "");
  }

  protected async findMarket(context: Context, symbol: ccxt.Str): Promise<Market | undefined> {
    return isAbsent(symbol) ? undefined : this.resolveMarket(context, symbol);
  }

  private async runConnected<T>(runWithContext: (context: Context) => Promise<T>): Promise<T> {
    const configuration = this.readConfiguration();
    const connection = this.selectConnection(configuration);
    connection.callCount++;
    let context: Context | undefined;
    try {
      context = await connection.context.catch((error: unknown) => {
        void this.closeConnection(connection);
        throw error;
      });
      context.applyConfiguration(configuration);
      return await runWithContext(context);
    } catch (error) {
      throw translateError(error);
    } finally {
      connection.callCount--;
      connection.cancelDeadlineMs = context?.cancelDeadlineMs ?? 0;
      this.closeUnusedConnections();
    }
  }

  /** A program can assign credentials at any time. */
  private selectConnection(configuration: Configuration): Connection {
    const { chainId, privateKey, walletAddress, settings } = configuration;
    const identity = [chainId, settings?.trustedEpochId, privateKey, walletAddress].map(normalizeHex).join();
    this.currentConnection = this.connections.get(identity) ?? {
      identity,
      context: this.openContext(configuration),
      callCount: 0,
      cancelDeadlineMs: 0,
    };
    this.connections.set(identity, this.currentConnection);
    return this.currentConnection;
  }

  private closeUnusedConnections(): void {
    for (const connection of this.connections.values()) {
      const isIdle = connection.callCount === 0 && connection.cancelDeadlineMs < Date.now();
      if (isIdle && connection !== this.currentConnection) void this.closeConnection(connection);
    }
  }

  private async closeConnection(connection: Connection): Promise<void> {
    if (this.connections.get(connection.identity) === connection) this.connections.delete(connection.identity);
    (await connection.context.catch(() => undefined))?.client.close();
  }

  private readConfiguration(): Configuration {
    const unsupportedNames = TRANSPORT_SETTINGS.filter((name) => Boolean(Reflect.get(this, name)));
    if (Object.keys(this.headers).length > 0) unsupportedNames.push("headers");
    if (this.number !== Number) unsupportedNames.push("number");
    if (unsupportedNames.length > 0)
      throw new ccxt.NotSupported(`furrow: the class does not support the settings ${unsupportedNames.join(", ")}`);
    const { endpoints, chainId, collateralCode, settings } = this.options as Options;
    const timeoutMs = Math.min(Math.ceil(parseMilliseconds("timeout", this.timeout)), MAX_TIMEOUT_MS);
    if (timeoutMs === 0) throw new ccxt.BadRequest("furrow: timeout must be positive, got 0");
    const { privateKey, walletAddress } = this;
    return { endpoints, chainId, collateralCode, settings, privateKey, walletAddress, timeoutMs };
  }

  private async openContext(configuration: Configuration): Promise<Context> {
    const { endpoints, chainId, privateKey, walletAddress, timeoutMs } = configuration;
    if (!chainId) throw new ccxt.ArgumentsRequired("furrow: options.chainId is required, to verify the nodes' answers");
    const parseHex = (text: string) => hexToBytes(normalizeHex(text));
    const key = privateKey ? await Key.importSeed(parseHex(privateKey)) : undefined;
    const owner = walletAddress ? parseHex(walletAddress) : undefined;
    const genesis = await fetchGenesis(endpoints, chainId, timeoutMs);
    const trustedEpochId = configuration.settings?.trustedEpochId;
    const client = new Client({ ...selectSettings(configuration), endpoints, genesis, key, owner, trustedEpochId });
    return new Context(this, client, configuration);
  }
}
