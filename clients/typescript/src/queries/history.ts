/** Proven histories, from the latest block backwards. The state proves the first height, and each block the next. */

import { bytesToHex } from "../encoding/bytes.js";
import type { BlockEvents } from "../chain/verifier.js";
import type { Event, Fill } from "../encoding/records.js";
import { findSequence } from "../encoding/stamps.js";
import { ProofError } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchJson, formatUrl } from "../network/http.js";
import type { Account } from "../state/results.js";
import { type LinkedEvents, selectMarketEvents } from "../streams/sources.js";
import { fetchState } from "./state.js";

/** Each block costs a certificate's signature checks, and most callers read only the latest few. */
const EVENTS_PER_PAGE = 32;
const PAGE_SHAPE = { blocks: [{ proof: "EventProof" }] } as const;

export interface History {
  path: string;
  lastHeight: bigint;
  /** The history has only blocks above this height. */
  endHeight: bigint;
  selectEvents(events: Event[]): LinkedEvents<Fill>;
}

export async function fetchTradeHistory(endpoints: Endpoints, market: number): Promise<History> {
  const heights = await fetchState(endpoints, { type: "markets", market }, (state) => ({
    lastHeight: state.readLastEventHeight("trades", market),
    endHeight: state.globals.upgradeHeight,
  }));
  const selectEvents = (events: Event[]) => selectMarketEvents("trades", market, events);
  return { path: `/v1/markets/${market}/trades`, ...heights, selectEvents };
}

export function makeFillHistory(account: Account): History {
  return {
    path: `/v1/accounts/${bytesToHex(account.owner)}/fills`,
    lastHeight: account.lastFillHeight,
    endHeight: 0n,
    selectEvents: (events) => selectAccountFills(account.id, events),
  };
}

export async function* iterateTrades(endpoints: Endpoints, market: number): AsyncGenerator<BlockEvents<Fill>, void> {
  yield* iterateBlocks(endpoints, await fetchTradeHistory(endpoints, market));
}

export async function* iterateFills(endpoints: Endpoints, key: Uint8Array): AsyncGenerator<BlockEvents<Fill>, void> {
  const account = await fetchState(endpoints, { type: "account", key, includeOrders: false }, (state) =>
    state.findAccount(key),
  );
  if (account) yield* iterateBlocks(endpoints, makeFillHistory(account));
}

function selectAccountFills(accountId: number, events: Event[]): LinkedEvents<Fill> {
  const fills = events.filter(
    (event): event is Fill => event.type === "fill" && findSequence(event, accountId) !== undefined,
  );
  if (!fills[0]) throw new ProofError(`the proof has no fill of account ${accountId}`);
  const { maker, taker } = fills[0];
  return { events: fills, previousHeight: (maker.account.id === accountId ? maker : taker).previousFillHeight };
}

async function* iterateBlocks(endpoints: Endpoints, history: History): AsyncGenerator<BlockEvents<Fill>, void> {
  for (let height = history.lastHeight; height > history.endHeight;) {
    const { blocks, nextHeight } = await fetchPage(endpoints, history, height);
    yield* blocks;
    height = nextHeight;
  }
}

export function fetchPage(
  endpoints: Endpoints,
  history: History,
  cursor: bigint,
): Promise<{ blocks: BlockEvents<Fill>[]; nextHeight: bigint }> {
  const parameters = { proofs: true, events: false, limit: EVENTS_PER_PAGE, cursor, min_height: cursor };
  return endpoints.runHedged(async (url, signal) => {
    const page = await fetchJson(PAGE_SHAPE, formatUrl(url, history.path, parameters), signal);
    if (page.blocks.length === 0) throw new ProofError(`expected the block of height ${cursor}, got none`);
    const blocks = [];
    let nextHeight = cursor;
    for (const { proof } of page.blocks) {
      if (nextHeight <= history.endHeight) break;
      const block = await endpoints.verifier.verifyEvents(proof, url);
      if (block.height !== nextHeight) throw new ProofError(`expected height ${nextHeight}, got ${block.height}`);
      const { events, previousHeight } = history.selectEvents(block.events);
      blocks.push({ ...block, events });
      nextHeight = previousHeight;
    }
    return { blocks, nextHeight };
  });
}
