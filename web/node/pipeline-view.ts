import { createElement, getElement, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration, formatMicroseconds, formatTime, type Integer } from "../common/format.js";
import type { Block, Latency, Pipeline, Status, Validator, ViewChange } from "./api.js";

const VISIBLE_BLOCK_COUNT = 10;
// Above this count, each validator is a small tile, and only the leader, upstreams and those that are down are named.
const MAX_LISTED_VALIDATOR_COUNT = 14;
// A request that has waited this long, and longer than the p99, replaces the percentiles of those that have committed.
const MIN_REPORTED_WAIT_MS = 2000;

export interface Condition {
  // Whether the node answers.
  isLive: boolean;
  isHalted: boolean;
  commitAgeMs: number | null;
}

function getName(validators: Validator[], index: number | null): string {
  return validators[index ?? -1]?.name ?? "The leader";
}

function formatLatency(latency: Latency): string {
  const waitMs = latency.oldest_pending_age_ms ?? 0;
  if (waitMs >= Math.max(MIN_REPORTED_WAIT_MS, latency.p99_us / 1000)) return `waiting ${formatDuration(waitMs)}`;
  return latency.sample_count ? [latency.p50_us, latency.p99_us].map(formatMicroseconds).join(" / ") : "–";
}

function showFigures(
  { status, rates, request_latency: latency }: Pipeline,
  { isLive, isHalted, commitAgeMs }: Condition,
): void {
  // A node reports counts of 0 until it has restored its state.
  const hasState = !status.recovering && !(status.syncing && status.committed_height === 0);
  const formatCount = (count: Integer) => (hasState ? formatDecimal(count) : "–");
  const computeRate = (count: number) => (isHalted || !rates.window_ms ? 0 : (1000 * count) / rates.window_ms);
  const figures = {
    "committed-height": formatCount(status.committed_height),
    "commit-age": commitAgeMs === null ? "–" : `${formatDuration(commitAgeMs)} ago`,
    "block-rate": computeRate(rates.block_count).toFixed(1),
    "order-rate": formatDecimal(Math.round(computeRate(rates.order_count))),
    latency: formatLatency(isHalted ? { ...latency, sample_count: 0 } : latency),
    "resting-orders": formatCount(status.totals.resting_order_count),
    "trade-count": formatCount(status.totals.last_trade_id),
  };
  for (const [id, text] of Object.entries(figures)) {
    setContent(id, isLive ? text : "–");
    getElement(id).style.setProperty("--length", String(text.length));
  }
  getElement("commit-age").className = isHalted ? "unhealthy" : "";
}

function createBlock(block: Block, validators: Validator[]): HTMLElement {
  const progress = block.has_shadow_state ? "executed early" : "";
  const element = createElement(
    "li",
    block.stage,
    createElement("strong", "", formatDecimal(block.height)),
    createElement("span", "stage", block.stage),
    createElement("span", "", getName(validators, block.proposer)),
    createElement("span", "", `${(block.payload_bytes / 1024).toFixed(1)} KiB`),
    createElement(
      "span",
      "",
      block.commit_latency_us === null ? progress : `in ${formatMicroseconds(block.commit_latency_us)}`,
    ),
  );
  element.title = block.block_id;
  return element;
}

// The fault is then more likely this node's than that of all the others.
function isIsolated(status: Status): boolean {
  return !status.is_follower && status.connected_peer_count === 0;
}

// A follower has links only to its upstreams, and knows nothing about the other validators.
function describeLink(validator: Validator, status: Status): string {
  if (isIsolated(status)) return "no link";
  if (validator.is_link_up === null) return "no direct link";
  if (validator.is_link_up) return formatMicroseconds(validator.round_trip_us);
  return validator.link_state_age_ms === null ? "down" : `down for ${formatDuration(validator.link_state_age_ms)}`;
}

function createValidator(validator: Validator, index: number, status: Status, isTile: boolean): HTMLElement {
  const isSelf = index === status.validator;
  const isUpstream = status.is_follower && validator.is_link_up !== null;
  const roles = [
    index === status.leader && (isSelf || !isIsolated(status)) && "leader",
    validator.is_demoted && "demoted",
    validator.has_equivocated && "equivocated",
    isUpstream && "upstream",
  ].filter(Boolean);
  const details = [...roles, isSelf ? "this validator" : describeLink(validator, status)].join(", ");
  const isUnknown = validator.is_link_up === null || isIsolated(status);
  const linkState = isSelf || validator.is_link_up ? "up" : isUnknown ? "unknown" : "down";
  const children = isTile
    ? [String(index)]
    : [createElement("span", "name", validator.name), createElement("span", "", details)];
  const element = createElement("li", [linkState, ...roles].join(" "), ...children);
  element.title = [
    `${validator.name}: ${details}`,
    `last committed proposal at height ${validator.last_committed_proposal}`,
    `version ${validator.version ?? "unknown"}`,
    `${validator.signed_certificate_count} certificates signed`,
    `${validator.committed_block_count} blocks committed`,
    `${validator.demotion_count} demotions`,
  ].join("; ");
  return element;
}

function describeConnections(status: Status, validators: Validator[]): string {
  const upstreamCount = validators.filter((validator) => validator.is_link_up !== null).length;
  if (status.is_follower) return `${status.connected_peer_count} of ${upstreamCount} upstreams connected.`;
  if (isIsolated(status) && validators.length > 1)
    return "This node has no link, so the others' state is unknown. It may be cut off, or its key replaced: see its log.";
  const quorumSize = validators.length - Math.floor((validators.length - 1) / 3);
  return `${status.connected_peer_count + 1} of ${validators.length} connected; a quorum is ${quorumSize}.`;
}

function showValidators({ status, validators }: Pipeline): void {
  const hasTiles = validators.length > MAX_LISTED_VALIDATOR_COUNT;
  const createElements = (isTile: boolean) =>
    validators.map((validator, index) => createValidator(validator, index, status, isTile));
  const rows = createElements(false);
  const selectRows = (selector: string) => rows.filter((row) => row.matches(selector));
  setContent("quorum", describeConnections(status, validators));
  setContent("validator-tiles", ...(hasTiles ? createElements(true) : []));
  setContent(
    "validators",
    ...(hasTiles ? [...selectRows(".leader"), ...selectRows(":is(.down, .upstream):not(.leader)")] : rows),
  );
}

function showViewChanges({ view_changes: changes, discarded_blocks: discardedBlocks, validators }: Pipeline): void {
  const describeChange = (change: ViewChange) => {
    const heights = `${formatDecimal(change.first_height)} to ${formatDecimal(change.last_height)}`;
    const leaders = `${getName(validators, change.leader)} was replaced by ${getName(validators, change.next_leader)}`;
    return `${leaders} after ${formatMicroseconds(1000 * change.duration_ms)}; heights ${heights} were skipped.`;
  };
  const describeBlock = (block: Block) =>
    `Block ${formatDecimal(block.height)} of ${getName(validators, block.proposer)} was discarded.`;
  const entries = [
    ...changes.map((change) => ({
      timeMs: change.time_ms,
      text: describeChange(change),
    })),
    ...discardedBlocks.map((block) => ({
      timeMs: block.time_ms,
      text: describeBlock(block),
    })),
  ];
  entries.sort((left, right) => right.timeMs - left.timeMs);
  const createEntry = ({ timeMs, text }: (typeof entries)[number]) =>
    createElement("li", "", createElement("time", "", formatTime(timeMs)), text);
  setContent("view-changes", ...entries.map(createEntry));
}

export function showNode(pipeline: Pipeline, chainName: string, condition: Condition): void {
  const { status, blocks, validators } = pipeline;
  setContent("identity", `${status.is_follower ? "follower" : getName(validators, status.validator)} on ${chainName}`);
  setContent(
    "pipeline",
    ...blocks
      .slice(-VISIBLE_BLOCK_COUNT)
      .reverse()
      .map((block) => createBlock(block, validators)),
  );
  showFigures(pipeline, condition);
  showViewChanges(pipeline);
  if (condition.isLive) {
    showValidators(pipeline);
  } else {
    setContent("quorum", "Unknown while the node is unreachable.");
    for (const id of ["validator-tiles", "validators"]) setContent(id);
  }
}
