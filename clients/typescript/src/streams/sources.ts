/** For each kind of event stream, the rule that shows an omitted event (docs/api.md, "Verifying a stream"). */

import type { BlockEvents } from "../chain/verifier.js";
import type { Event, MarketStreamAdvanced, Stream, WithdrawalRecorded } from "../encoding/records.js";
import { findSequence } from "../encoding/stamps.js";
import { ProofError } from "../errors.js";
import type { Query } from "../queries/state.js";
import type { ProvenState } from "../state/proven-state.js";

/** A position in a stream, which is valid on every node. */
export interface Cursor {
  /** The lowest height that can have a further event. */
  height: bigint;
  /** The account's last sequence number or the last withdrawal id before the position; 0 in a market's stream. */
  lastSequence: bigint;
}

export interface EventSource<E> {
  stream: Stream;
  /** False if the stream ignores a cursor's `lastSequence`. */
  isNumbered: boolean;
  /** Selects the state that counts the stream's events. */
  query: Query;
  /** Returns the cursor after all events up to `state`. */
  readCursor(state: ProvenState): Cursor;
  hasEventsAfter(cursor: Cursor, state: ProvenState): boolean;
  /** False if `selectEvents` needs a later state. */
  canSelectEvents(state: ProvenState): boolean;
  /** Returns the events of `block` after `cursor`, and the cursor after them. Throws ProofError at a gap. */
  selectEvents(block: BlockEvents, cursor: Cursor): { events: E[]; cursor: Cursor };
}

/**
 * Returns the cursor after `state` if that proves that no event follows `cursor`, and otherwise null.
 *
 * A cursor can be within a block, so the state directly before that block can count fewer events than it has passed.
 */
export function advanceCursor<E>(source: EventSource<E>, cursor: Cursor, state: ProvenState): Cursor | null {
  const next = source.readCursor(state);
  const hasFewerEvents = source.isNumbered && next.lastSequence < cursor.lastSequence;
  if (hasFewerEvents && state.block.height >= cursor.height) {
    throw new ProofError(
      `the cursor has lastSequence ${cursor.lastSequence}, and height ${state.block.height} has ${next.lastSequence}`,
    );
  }
  const isBehind = next.height < cursor.height || hasFewerEvents;
  return isBehind || source.hasEventsAfter(cursor, state) ? null : next;
}

export function createAccountSource(key: Uint8Array): EventSource<Event> {
  let accountId: number | null = null;
  return {
    stream: { type: "account", key },
    isNumbered: true,
    query: { type: "account", key, includeOrders: false },
    readCursor: (state) => ({ height: state.block.height + 1n, lastSequence: state.readLastSequence(key) }),
    hasEventsAfter: (cursor, state) => state.readLastSequence(key) > cursor.lastSequence,
    canSelectEvents: (state) => (accountId ??= state.findAccountId(key)) !== null,
    selectEvents: (block, cursor) =>
      selectNumberedEvents(block, cursor, (event) => (accountId === null ? undefined : findSequence(event, accountId))),
  };
}

export function createWithdrawalSource(): EventSource<WithdrawalRecorded> {
  return {
    stream: { type: "withdrawals" },
    isNumbered: true,
    query: { type: "totals" },
    readCursor: (state) => ({ height: state.block.height + 1n, lastSequence: state.globals.lastWithdrawalId }),
    hasEventsAfter: (cursor, state) => state.globals.lastWithdrawalId > cursor.lastSequence,
    canSelectEvents: () => true,
    selectEvents(block, cursor) {
      const events = block.events.filter((event) => event.type === "withdrawal_recorded");
      return selectNumberedEvents({ ...block, events }, cursor, (event) => event.withdrawalId);
    },
  };
}

function selectNumberedEvents<E>(
  block: BlockEvents<E>,
  { lastSequence }: Cursor,
  getSequence: (event: E) => bigint | undefined,
): { events: E[]; cursor: Cursor } {
  const events = [];
  for (const event of block.events) {
    const sequence = getSequence(event);
    if (sequence === undefined || sequence <= lastSequence) continue;
    if (sequence !== ++lastSequence) throw new ProofError(`expected sequence ${lastSequence}, got ${sequence}`);
    events.push(event);
  }
  // The proof does not show that the block has no further event of the stream.
  return { events, cursor: { height: block.height, lastSequence } };
}

const MARKET_EVENT_TYPES = {
  trades: ["fill"],
  prices: ["mark_price_updated", "funding_applied", "market_status_changed"],
} as const;

type MarketKind = keyof typeof MARKET_EVENT_TYPES;
export type MarketEvent<K extends MarketKind> = Extract<Event, { type: (typeof MARKET_EVENT_TYPES)[K][number] }>;

/** The events of one block, and the height of the previous block with such events, or 0. */
export interface LinkedEvents<E> {
  events: E[];
  previousHeight: bigint;
}

/** Throws ProofError unless `provenEvents` has all of the stream's events of their block. */
export function selectMarketEvents<K extends MarketKind>(
  kind: K,
  market: number | null,
  provenEvents: Event[],
): LinkedEvents<MarketEvent<K>> {
  const types: readonly string[] = MARKET_EVENT_TYPES[kind];
  const events = provenEvents.filter(
    (event): event is MarketEvent<K> =>
      types.includes(event.type) && "market" in event && (market === null || event.market === market),
  );
  const summary = provenEvents.find(
    (event): event is MarketStreamAdvanced =>
      event.type === "market_stream_advanced" && event.kind === kind && event.market === market,
  );
  if (summary?.eventCount !== events.length) {
    throw new ProofError(
      `the proof has ${events.length} ${kind}, and its summary counts ${summary?.eventCount ?? "none"}`,
    );
  }
  return { events, previousHeight: summary.previousHeight };
}

export function createMarketSource<K extends MarketKind>(kind: K, market: number | null): EventSource<MarketEvent<K>> {
  return {
    stream: { type: kind, market },
    isNumbered: false,
    query: market === null ? { type: "totals" } : { type: "markets", market },
    readCursor: (state) => ({ height: state.block.height + 1n, lastSequence: 0n }),
    hasEventsAfter: (cursor, state) => state.readLastEventHeight(kind, market) >= cursor.height,
    canSelectEvents: () => true,
    selectEvents(block, cursor) {
      const { events, previousHeight } = selectMarketEvents(kind, market, block.events);
      if (previousHeight >= cursor.height) throw new ProofError(`the ${kind} of height ${previousHeight} were omitted`);
      return { events, cursor: { height: block.height + 1n, lastSequence: 0n } };
    },
  };
}
