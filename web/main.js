import { createElement, formatDuration, setContent, setNotice } from "./dom.js";
import { fetchJson, waitWhileVisible } from "./http.js";
import { MarketFeed } from "./market_feed.js";
import { resetBookDepth, showMarket } from "./market_view.js";
import { NodeFeed } from "./node_feed.js";
import { showNode } from "./pipeline_view.js";

// Slow enough to read, at any block rate.
const RENDER_INTERVAL_MS = 250;
// The chain counts as halted after the longer of these without a commit.
const MIN_HALT_MS = 2000;
const HALT_INTERVAL_COUNT = 4;

const node = new NodeFeed();
let genesis = null;
let feed = null;
let unknownSymbol = null;

// Returns why nothing on the page is current, or "".
function describeOutage() {
  if (node.isConnecting) return "connecting";
  if (!node.isLive) return `node unreachable${node.pipeline ? ` for ${formatDuration(node.ageMs)}` : ""}`;
  const { status } = node.pipeline;
  const progress = status.syncing && status.sync_progress ? ` (${status.sync_progress})` : "";
  const refusal = status.accepting_orders ? "" : `refusing orders: ${status.refusal}${progress}`;
  if (status.syncing) return refusal || "syncing";
  const haltMs = Math.max(MIN_HALT_MS, HALT_INTERVAL_COUNT * (genesis?.block_interval_ms ?? 0));
  if (node.commitAgeMs !== null && node.commitAgeMs < haltMs) return "";
  const halt = node.commitAgeMs === null ? "no commit yet" : `no commit for ${formatDuration(node.commitAgeMs)}`;
  return refusal ? `${halt}; ${refusal}` : halt;
}

// Returns the class and the text of the page's status.
function describeCondition(outage, isMarketCurrent) {
  if (outage) return [node.isConnecting ? "degraded" : "unhealthy", outage];
  const { status } = node.pipeline;
  if (!status.accepting_orders) return ["unhealthy", `refusing orders: ${status.refusal}`];
  if (unknownSymbol !== null) return ["degraded", `accepting orders; no market is named ${unknownSymbol}`];
  if (feed?.isPolling && isMarketCurrent) return ["degraded", "WebSocket failed; polling market data each second"];
  return isMarketCurrent ? ["healthy", "accepting orders"] : ["degraded", "market data is not live"];
}

function renderPage() {
  if (genesis && node.isLive && node.pipeline.status.chain_id !== genesis.chain_id) forgetChain();
  const outage = describeOutage();
  const chainTimeMs = node.pipeline?.status.committed_time_ms ?? 0;
  if (node.isLive) feed?.reconnectIfBehind(chainTimeMs);
  const isMarketCurrent = feed?.isCurrent(chainTimeMs) ?? false;
  const [className, text] = describeCondition(outage, isMarketCurrent);
  const condition = document.getElementById("condition");
  if (condition.textContent !== text) Object.assign(condition, { className, textContent: text });
  const marketCause = outage || (isMarketCurrent ? "" : "waiting for market data");
  setNotice("pipeline-notice", outage && `Not live: ${outage}`);
  for (const id of ["book-notice", "trades-notice"]) setNotice(id, marketCause && `Not live: ${marketCause}`);
  if (node.pipeline) showNode(node, genesis?.chain_name ?? "", outage !== "");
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
  feed?.close();
  feed = new MarketFeed(index);
  resetBookDepth();
  renderPage();
}

async function loadGenesis() {
  while (!(genesis = await fetchJson("v1/genesis").catch(() => null))) await waitWhileVisible(RENDER_INTERVAL_MS);
  setContent("market", ...genesis.exchange.markets.map((market) => createElement("option", "", market.symbol)));
  followMarketInUrl();
}

document.getElementById("market").onchange = ({ target }) => {
  location.hash = new URLSearchParams({ market: target.selectedOptions[0].textContent });
};
addEventListener("hashchange", followMarketInUrl);
loadGenesis();
for (;;) {
  renderPage();
  await waitWhileVisible(RENDER_INTERVAL_MS);
}
