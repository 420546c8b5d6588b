import { createElement, formatDuration, hasSelectedText, setContent, setNotice } from "./dom.js";
import { fetchJson, waitWhileVisible } from "./http.js";
import { MarketFeed } from "./market_feed.js";
import { describePause, resetBookDepth, showMarket, showMarketState } from "./market_view.js";
import { showNode } from "./pipeline_view.js";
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

const node = new Poller("v1/pipeline", PIPELINE_INTERVAL_MS);
// The page itself shows when the node has no recent commit.
const marketList = new Poller("v1/markets?allow_stalled=true", MARKET_LIST_INTERVAL_MS);
const selectedMarket = new Poller("v1/markets/0?allow_stalled=true", MARKET_INTERVAL_MS);
let genesis = null;
let feed = null;
let unknownSymbol = null;

// Returns why nothing on the page is current, or "".
function describeOutage() {
  if (node.hasFailed) return `node unreachable${node.response ? ` for ${formatDuration(node.ageMs)}` : ""}`;
  if (!node.isLive) return "connecting";
  const { status } = node.response;
  const refusal = status.accepting_orders ? "" : `; refusing orders: ${status.refusal}`;
  if (status.syncing) return `syncing${status.sync_progress && ` (${status.sync_progress})`}${refusal}`;
  const haltMs = Math.max(MIN_HALT_MS, HALT_INTERVAL_COUNT * (genesis?.block_interval_ms ?? 0));
  if (status.last_commit_age_ms === null) return `no commit yet${refusal}`;
  return status.last_commit_age_ms < haltMs ? "" : `no commit for ${formatDuration(status.last_commit_age_ms)}${refusal}`;
}

function getSelectedState() {
  return selectedMarket.isLive && selectedMarket.response.market === feed?.market ? selectedMarket.response : null;
}

function listMarketStates() {
  const selected = getSelectedState();
  return (marketList.isLive ? marketList.response.markets : []).map((state) => (state.market === selected?.market ? selected : state));
}

// Returns the class and the text of the page's status.
function describeCondition(outage, isMarketCurrent) {
  if (outage) return [node.isLive || node.hasFailed ? "unhealthy" : "degraded", outage];
  const { status } = node.response;
  if (!status.accepting_orders) return ["unhealthy", `refusing orders: ${status.refusal}`];
  if (hasSelectedText(document.querySelector("main"))) return ["degraded", "selected content is not updated"];
  if (unknownSymbol !== null) return ["degraded", `no market is named ${unknownSymbol}`];
  const selected = getSelectedState();
  if (describePause(selected)) return ["degraded", `${selected.symbol} is paused: ${describePause(selected)}`];
  if (!isMarketCurrent || !marketList.isLive) return ["degraded", "market data is not live"];
  if (feed.isPolling) return ["degraded", "WebSocket failed; polling market data each second"];
  if (!feed.hasAllTrades() || feed.history.isTruncated) return ["degraded", "accepting orders; recent trades are incomplete"];
  const states = listMarketStates();
  const pausedCount = states.filter(describePause).length;
  return pausedCount ? ["degraded", `accepting orders; ${pausedCount} of ${states.length} markets paused`] : ["healthy", "accepting orders"];
}

function describeMissingTrades() {
  if (!feed.hasAllTrades()) return "Incomplete: earlier trades are being loaded.";
  return feed.history.isTruncated ? `Incomplete: this node lacks the trades up to height ${feed.history.missingHeight}.` : "";
}

function showMarketOptions() {
  const states = listMarketStates();
  const createOption = ({ symbol }, index) => createElement("option", "", describePause(states[index]) ? `${symbol} (paused)` : symbol);
  setContent("market", ...genesis.exchange.markets.map(createOption));
}

function renderPage() {
  if (genesis && node.isLive && node.response.status.chain_id !== genesis.chain_id) forgetChain();
  const outage = describeOutage();
  const chainTimeMs = node.response?.status.committed_time_ms ?? 0;
  if (node.isLive) feed?.reconnectIfBehind(chainTimeMs);
  const isMarketCurrent = feed?.isCurrent(chainTimeMs) ?? false;
  const [className, text] = describeCondition(outage, isMarketCurrent);
  setNotice("condition", text);
  document.getElementById("condition").className = className;
  const marketCause = outage || (isMarketCurrent ? "" : "waiting for market data");
  setNotice("pipeline-notice", outage && `Not live: ${outage}`);
  for (const id of ["book-notice", "trades-notice"]) setNotice(id, marketCause && `Not live: ${marketCause}`);
  setNotice("history-notice", marketCause ? "" : describeMissingTrades());
  if (node.response) showNode(node, genesis?.chain_name ?? "", outage !== "");
  if (genesis) showMarketOptions();
  showMarketState(outage ? null : getSelectedState());
  showMarket(feed, genesis?.exchange.markets[feed?.market]);
}

function forgetChain() {
  feed?.close();
  genesis = feed = null;
  loadGenesis();
}

function followMarketInUrl() {
  if (!genesis) return;
  const { markets } = genesis.exchange;
  const symbol = new URLSearchParams(location.hash.slice(1)).get("market");
  const index = Math.max(0, markets.findIndex((market) => market.symbol === symbol));
  unknownSymbol = markets[index].symbol === symbol ? null : symbol;
  document.getElementById("market").selectedIndex = index;
  document.title = `${markets[index].symbol} · Furrow`;
  // Selected content is not redrawn, and would stay under the new market's name.
  getSelection().removeAllRanges();
  feed?.close();
  feed = new MarketFeed(index);
  selectedMarket.path = `v1/markets/${index}?allow_stalled=true`;
  resetBookDepth();
  renderPage();
}

async function loadGenesis() {
  while (!(genesis = await fetchJson("v1/genesis").catch(() => null))) await waitWhileVisible(RENDER_INTERVAL_MS);
  showMarketOptions();
  followMarketInUrl();
}

document.getElementById("market").onchange = ({ target }) => {
  if (genesis) location.hash = new URLSearchParams({ market: genesis.exchange.markets[target.selectedIndex].symbol });
};
addEventListener("hashchange", followMarketInUrl);
loadGenesis();
for (;;) {
  renderPage();
  await waitWhileVisible(RENDER_INTERVAL_MS);
}
