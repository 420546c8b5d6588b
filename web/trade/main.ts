import { createElement, getElement, hasFrozenContent, renderRepeatedly, setContent, setNotice } from "../common/dom.js";
import { formatDecimal, formatDuration } from "../common/format.js";
import { AccountData } from "./account-data.js";
import { AccountView } from "./account-view.js";
import { logEvents, showLastActivity } from "./activity.js";
import { handleChartInput, resetChart } from "./chart.js";
import { handleClicks, suppressRepeatedClicks } from "./clicks.js";
import {
  bytesToHex,
  type CandleInterval,
  Client,
  type ClientOptions,
  describeError,
  type Genesis,
  UnavailableError,
  type Market,
  type Side,
} from "./client.js";
import { connectToChain, describeReplacedChain } from "./connection.js";
import { Feed, pollValues } from "./feed.js";
import { handleLookups } from "./lookup.js";
import { MarketData } from "./market-data.js";
import { handlePanelTabs, showMarket } from "./market-view.js";
import { OrderForm } from "./order-form.js";
import { PortfolioView } from "./portfolio-view.js";
import { Signer } from "./signer.js";
import { areCredentialsStored, type Credentials, loadCredentials } from "./storage.js";
import { WithdrawalForm } from "./withdrawal-form.js";

const RENDER_INTERVAL_MS = 125;
const MAX_VALIDATORS_WITHOUT_WEB_CRYPTO = 10;
const CHAIN_CHECK_INTERVAL_MS = 3000;
/** An order's lifetime is 3 s by the local clock. */
const MAX_CLOCK_LAG_MS = 1000;
const SHOWN_CHAIN_ID_DIGITS = 8;

function readSymbolInUrl(): string | null {
  return new URLSearchParams(location.hash.slice(1)).get("market");
}

function selectMarket({ symbol }: Market): void {
  location.hash = new URLSearchParams({ market: symbol }).toString();
}

class TradingPage {
  private readonly client: Client;
  private readonly accountData: AccountData | null;
  private readonly accountView: AccountView;
  private readonly portfolioView: PortfolioView;
  private readonly orderForm: OrderForm;
  private readonly withdrawalForm: WithdrawalForm;
  private readonly marketSelect = getElement("market", HTMLSelectElement);
  private readonly chainNotice: Feed<string>;
  private hasStaleContent = false;
  private marketController = new AbortController();
  private marketData: MarketData;

  constructor(options: ClientOptions, credentials: Credentials) {
    const { owner } = credentials;
    const client = (this.client = new Client(owner ? { ...options, owner } : options));
    this.accountData =
      owner &&
      new AccountData(
        client,
        (events) => logEvents(client, this.accountData?.portfolio.value?.account?.id, events),
        (account) => signer.updateAuthorization(account),
      );
    const signer = new Signer(options, client, credentials, this.accountData);
    this.accountView = new AccountView(options, client, credentials, this.accountData, signer);
    this.withdrawalForm = new WithdrawalForm(client, signer);
    this.portfolioView = new PortfolioView(client, this.accountData, signer);
    this.marketData = this.openMarket(this.findMarketInUrl(), "1m");
    this.orderForm = new OrderForm(
      client,
      signer,
      () => this.marketData,
      () => this.accountData?.portfolio.value?.account?.leverageLimits ?? [],
    );
    handleClicks("portfolio", "exit-side", ({ exitSide, market }) => {
      selectMarket(client.getMarket(Number(market)));
      this.followMarketInUrl();
      this.orderForm.prepareExit(exitSide as Side);
    });
    const checkChain = async () => (this.hasStaleContent ? describeReplacedChain(options) : "");
    this.chainNotice = new Feed(() => pollValues(checkChain, CHAIN_CHECK_INTERVAL_MS));
    handlePanelTabs();
    handleLookups(client);
    handleChartInput(() => this.showMarket());
    handleClicks(
      "intervals",
      "interval",
      ({ interval }) => (this.marketData = this.openMarket(this.marketData.market, interval as CandleInterval)),
    );
    this.marketSelect.onchange = () => selectMarket(client.getMarket(this.marketSelect.selectedIndex));
    addEventListener("hashchange", () => this.followMarketInUrl());
    addEventListener("storage", () => {
      if (!areCredentialsStored(options.genesis, credentials)) location.reload();
    });
    for (const type of ["click", "input"]) addEventListener(type, () => this.renderPage());
  }

  renderPage(): void {
    if (this.marketSelect.length !== this.client.markets.length) {
      setContent("market", ...this.client.markets.map(({ symbol }) => createElement("option", "", symbol)));
      this.followMarketInUrl();
    }
    const views = [
      () => this.showMarket(),
      () => this.orderForm.showForm(),
      () => this.accountView.showAccount(),
      () => this.withdrawalForm.showForm(),
      showLastActivity,
      () => this.portfolioView.showTabs(),
    ];
    // Unverified data, such as an unknown market or an impossible time, must not freeze the other views.
    let renderError = "";
    for (const showView of views) {
      try {
        showView();
      } catch (error) {
        renderError = `Some content is not current, because a node sent invalid data: ${describeError(error)}`;
      }
    }
    this.showCondition(renderError);
  }

  private showMarket(): void {
    showMarket(this.client, this.marketData, this.accountData?.portfolio.value ?? null);
  }

  private findMarketInUrl(): Market {
    return this.client.markets.find(({ symbol }) => symbol === readSymbolInUrl()) ?? this.client.getMarket(0);
  }

  private followMarketInUrl(): void {
    const market = this.findMarketInUrl();
    this.marketSelect.selectedIndex = market.index;
    document.title = `${market.symbol} · Trade · Furrow`;
    if (market.index === this.marketData.market.index) return;
    // Selected content is not redrawn, and would stay under the new market's name.
    getSelection()?.removeAllRanges();
    this.marketData = this.openMarket(market, this.marketData.interval);
    this.orderForm.clearFields();
  }

  private openMarket(market: Market, interval: CandleInterval): MarketData {
    this.marketController.abort();
    this.marketController = new AbortController();
    resetChart();
    return new MarketData(this.client, market, interval, this.marketController.signal);
  }

  /** Dims each section that is not current, and names the cause. */
  private showCondition(renderError: string): void {
    const { state, book, candles, tickers, trades } = this.marketData;
    const accountFeeds = this.accountData ? [this.accountData.portfolio, this.accountData.events] : [];
    const sections: Record<string, Feed<unknown>[]> = {
      ticker: [state, tickers],
      chart: [candles],
      book: [book],
      trade: [trades],
      account: accountFeeds,
      portfolio: this.accountData ? [...accountFeeds, this.accountData.isolated] : [],
    };
    for (const [name, feeds] of Object.entries(sections))
      getElement(`${name}-section`).toggleAttribute(
        "data-stale",
        feeds.some((feed) => feed.isStale),
      );
    const staleFeed = Object.values(sections)
      .flat()
      .find((feed) => feed.isStale);
    this.hasStaleContent = staleFeed !== undefined;
    const cause = staleFeed && (this.chainNotice.value || staleFeed.error || this.client.describeFailures());
    setNotice(
      "outage-notice",
      cause ? `Dimmed content is not current. ${cause}` : renderError || this.describeClockLag(),
    );
    const [className, text] = this.describeCondition(staleFeed !== undefined || renderError !== "");
    setNotice("condition", text);
    getElement("condition").className = className;
  }

  private describeClockLag(): string {
    const { value, arrivalTimeMs } = this.marketData.state;
    const lagMs = value ? Number(value.timeMs) - arrivalTimeMs : 0;
    if (lagMs <= MAX_CLOCK_LAG_MS) return "";
    return `The local clock is ${formatDuration(lagMs)} behind the chain's, so orders can expire on arrival. Correct it.`;
  }

  private describeCondition(isStale: boolean): [string, string] {
    const { market, state, book } = this.marketData;
    const symbol = readSymbolInUrl() ?? market.symbol;
    if (isStale) return ["unhealthy", "not current"];
    if (!state.value || !book.value) return ["degraded", "loading"];
    if (symbol !== market.symbol) return ["degraded", `no market is named ${symbol}`];
    if (hasFrozenContent()) return ["degraded", "selected content is not updated"];
    return ["healthy", `verified at height ${formatDecimal(state.value.height)}`];
  }
}

/** TweetNaCl takes about 5 ms for a signature, and the page checks about eight certificates a second. */
async function checkSignatureSpeed({ validators }: Genesis): Promise<void> {
  if (validators.length <= MAX_VALIDATORS_WITHOUT_WEB_CRYPTO) return;
  try {
    await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  } catch {
    throw new UnavailableError(
      `checking the signatures of ${validators.length} validators needs WebCrypto's Ed25519. Use a current browser, and open this page over HTTPS, on localhost or from your disk.`,
    );
  }
}

async function startPage(): Promise<void> {
  suppressRepeatedClicks();
  const { endpoints, genesis } = await connectToChain();
  const chainId = bytesToHex(genesis.chainId);
  setContent("identity", `${genesis.chainName} · ${chainId.slice(0, SHOWN_CHAIN_ID_DIGITS)}`);
  getElement("identity").title = `Chain id ${chainId}`;
  getElement("node-link", HTMLAnchorElement).href = `${endpoints[0] ?? ""}/`;
  await checkSignatureSpeed(genesis);
  const page = new TradingPage({ endpoints, genesis }, await loadCredentials(genesis));
  await renderRepeatedly(() => page.renderPage(), RENDER_INTERVAL_MS);
}

startPage().catch((error: unknown) => setNotice("outage-notice", `The page cannot start: ${describeError(error)}`));
