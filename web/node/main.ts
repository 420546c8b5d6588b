import {
  createElement,
  getElement,
  hasFrozenContent,
  renderRepeatedly,
  setContent,
  setNotice,
  waitWhileVisible,
} from "../common/dom.js";
import { describePause, formatDuration } from "../common/format.js";
import type { Genesis, MarketConfig, MarketState, Pipeline, Status } from "./api.js";
import { fetchJson } from "./http.js";
import { MarketFeed } from "./market-feed.js";
import { resetBookDepth, showMarket, showMarketState } from "./market-view.js";
import { showNode } from "./pipeline-view.js";
import { Poller } from "./poller.js";

// Slow enough to read, at any block rate.
const RENDER_INTERVAL_MS = 250;
const PIPELINE_INTERVAL_MS = 400;
const MARKET_INTERVAL_MS = 1000;
// The list has about 200 kB with 400 markets.
const MARKET_LIST_INTERVAL_MS = 5000;
// The chain counts as halted after the longer of these without a commit.
const MIN_HALT_MS = 2000;
const HALT_INTERVAL_COUNT = 4;

const node = new Poller<Pipeline>("v1/pipeline", PIPELINE_INTERVAL_MS);
// The page itself shows when the node has no recent commit.
const marketList = new Poller<{ markets: MarketState[] }>("v1/markets?allow_stalled=true", MARKET_LIST_INTERVAL_MS);
const selectedMarket = new Poller<MarketState>("v1/markets/0?allow_stalled=true", MARKET_INTERVAL_MS);
const marketSelect = getElement("market", HTMLSelectElement);
let genesis: Genesis | null = null;
let feed: MarketFeed | null = null;
let unknownSymbol: string | null = null;

function getHaltThresholdMs(): number {
  return Math.max(MIN_HALT_MS, HALT_INTERVAL_COUNT * (genesis?.block_interval_ms ?? 0));
}

// A node that has restarted commits old blocks again, and then only a block's own time tells its age.
function getCommitAgeMs(status: Status): number | null {
  if (status.committed_height === 0) return null;
  const blockAgeMs = status.time_ms - status.committed_time_ms;
  if (status.last_commit_age_ms === null || status.last_commit_age_ms >= getHaltThresholdMs()) return blockAgeMs;
  return Math.max(status.last_commit_age_ms, blockAgeMs - status.clock_skew_ms);
}

// Returns why nothing on the page is current, or "".
function describeOutage(): string {
  if (node.hasFailed) return `node unreachable${node.response ? ` for ${formatDuration(node.ageMs)}` : ""}`;
  const status = node.liveResponse?.status;
  if (!status) return "connecting";
  const refusal = status.accepting_orders ? "" : `; refusing orders: ${status.refusal ?? ""}`;
  const ageMs = getCommitAgeMs(status);
  const isHalted = ageMs !== null && ageMs >= getHaltThresholdMs();
  // A follower reports `syncing` for any old state, also if it knows of no later block.
  const isFollowerIdle = status.is_follower && isHalted && status.sync_target_height <= status.committed_height;
  if (status.syncing && !isFollowerIdle)
    return `syncing${status.sync_progress && ` (${status.sync_progress})`}${refusal}`;
  if (ageMs === null) return `no commit yet${refusal}`;
  return isHalted ? `no commit for ${formatDuration(ageMs)}${refusal}` : "";
}

// Governance can add markets to those of the genesis.
function listMarkets(): MarketConfig[] {
  const initialMarkets = genesis?.exchange.markets ?? [];
  return [...initialMarkets, ...(marketList.response?.markets.slice(initialMarkets.length) ?? [])];
}

function getSelectedState(): MarketState | null {
  return selectedMarket.response?.market === feed?.market ? selectedMarket.liveResponse : null;
}

function listMarketStates(): MarketState[] {
  const selected = getSelectedState();
  return (marketList.liveResponse?.markets ?? []).map((state) =>
    state.market === selected?.market ? selected : state,
  );
}

// Returns the class and the text of the page's status.
function describeCondition(outage: string, isMarketCurrent: boolean): [string, string] {
  const status = node.liveResponse?.status;
  if (outage || !status) return [status || node.hasFailed ? "unhealthy" : "degraded", outage];
  if (!status.accepting_orders) return ["unhealthy", `refusing orders: ${status.refusal ?? ""}`];
  if (hasFrozenContent()) return ["degraded", "selected content is not updated"];
  if (unknownSymbol !== null) return ["degraded", `no market is named ${unknownSymbol}`];
  const selected = getSelectedState();
  if (selected && describePause(selected))
    return ["degraded", `${selected.symbol} is paused: ${describePause(selected)}`];
  if (!feed || !isMarketCurrent || !marketList.isLive) return ["degraded", "market data is not live"];
  if (feed.isPolling) return ["degraded", "WebSocket failed; polling market data each second"];
  if (!feed.hasAllTrades() || feed.history.isTruncated)
    return ["degraded", "accepting orders; recent trades are incomplete"];
  const states = listMarketStates().filter((state) => state.status !== "delisted");
  const pausedCount = states.filter(describePause).length;
  return pausedCount
    ? ["degraded", `accepting orders; ${pausedCount} of ${states.length} markets paused`]
    : ["healthy", "accepting orders"];
}

function describeMissingTrades(): string {
  if (!feed?.hasAllTrades()) return "Incomplete: earlier trades are being loaded.";
  return feed.history.isTruncated
    ? `Incomplete: this node lacks the trades up to height ${feed.history.missingHeight}.`
    : "";
}

function showMarketOptions(): void {
  const states = listMarketStates();
  const createOption = ({ symbol }: MarketConfig, index: number) => {
    const state = states[index];
    const suffix = state?.status === "delisted" ? " (delisted)" : describePause(state) ? " (paused)" : "";
    return createElement("option", "", symbol + suffix);
  };
  setContent("market", ...listMarkets().map(createOption));
}

function renderPage(): void {
  if (genesis && node.liveResponse && node.liveResponse.status.chain_id !== genesis.chain_id) forgetChain();
  const outage = describeOutage();
  const chainTimeMs = node.response?.status.committed_time_ms ?? 0;
  if (node.isLive) feed?.reconnectIfBehind(chainTimeMs);
  const isMarketCurrent = feed?.isCurrent(chainTimeMs) ?? false;
  const [className, text] = describeCondition(outage, isMarketCurrent);
  setNotice("condition", text);
  getElement("condition").className = className;
  const marketCause = outage || (isMarketCurrent ? "" : "waiting for market data");
  setNotice("pipeline-notice", outage && `Not live: ${outage}`);
  for (const id of ["book-notice", "trades-notice"]) setNotice(id, marketCause && `Not live: ${marketCause}`);
  setNotice("history-notice", marketCause ? "" : describeMissingTrades());
  if (node.response) {
    const condition = {
      isLive: node.isLive,
      isHalted: outage !== "",
      commitAgeMs: getCommitAgeMs(node.response.status),
    };
    showNode(node.response, genesis?.chain_name ?? "", condition);
  }
  if (genesis) showMarketOptions();
  showMarketState(outage ? null : getSelectedState());
  showMarket(feed, listMarkets()[feed?.market ?? -1]);
  if (listMarkets().some(({ symbol }) => symbol === unknownSymbol)) followMarketInUrl();
}

function forgetChain(): void {
  feed?.close();
  genesis = feed = marketList.response = null;
  void loadGenesis();
}

function followMarketInUrl(): void {
  const markets = listMarkets();
  const symbol = new URLSearchParams(location.hash.slice(1)).get("market");
  const index = Math.max(
    0,
    markets.findIndex((market) => market.symbol === symbol),
  );
  if (!genesis || !markets[index]) return;
  unknownSymbol = markets[index].symbol === symbol ? null : symbol;
  marketSelect.selectedIndex = index;
  document.title = `${markets[index].symbol} · Furrow`;
  getElement("trade-link", HTMLAnchorElement).hash = location.hash;
  // Selected content is not redrawn, and would stay under the new market's name.
  getSelection()?.removeAllRanges();
  feed?.close();
  feed = new MarketFeed(index);
  selectedMarket.path = `v1/markets/${index}?allow_stalled=true`;
  resetBookDepth();
  renderPage();
}

async function loadGenesis(): Promise<void> {
  while (!(genesis = await fetchJson<Genesis>("v1/genesis").catch(() => null)))
    await waitWhileVisible(RENDER_INTERVAL_MS);
  showMarketOptions();
  followMarketInUrl();
}

marketSelect.onchange = () => {
  const market = listMarkets()[marketSelect.selectedIndex];
  if (market) location.hash = new URLSearchParams({ market: market.symbol }).toString();
};
addEventListener("hashchange", followMarketInUrl);
void loadGenesis();
void renderRepeatedly(renderPage, RENDER_INTERVAL_MS);
