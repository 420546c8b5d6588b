/** Streams of events. Each event proves that none is missing before it, and proofs of the state that none is after. */

import type { BlockEvents } from "../chain/verifier.js";
import { areBytesEqual } from "../encoding/bytes.js";
import type { Event, RetractedFrame, StateFrame, StreamFrame } from "../encoding/records.js";
import { InvalidInputError, ProofError, rejectUnknownOptions } from "../errors.js";
import { notifyListener } from "../listeners.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchState } from "../queries/state.js";
import { ProvenState } from "../state/proven-state.js";
import { AUDIT_INTERVAL_MS, followEndpoints, isHistoryRefusal, type StreamConnection } from "./reconnection.js";
import { advanceCursor, type Cursor, type EventSource } from "./sources.js";

/** Further pending blocks are dropped. */
const MAX_PENDING_BLOCKS = 256;

/** Proven events of one block. Without events, it shows that none is missing up to `height`. */
export interface CommittedUpdate<E = Event> extends BlockEvents<E> {
  type: "committed";
  cursor: Cursor;
}

/** One node's unverified preview of an uncommitted block. */
export interface PendingUpdate {
  type: "pending";
  height: bigint;
  blockId: Uint8Array;
  events: Event[];
}

export interface StreamOptions {
  /** By default the stream starts after the current state. */
  cursor?: Cursor;
  /** Ends the stream, also during a read. */
  signal?: AbortSignal;
  /** Gets previews during reads. One is void after its retraction, or a committed update at or above its height. */
  onPending?: (update: PendingUpdate | RetractedFrame) => void;
}

export type EventStream<E> = AsyncGenerator<CommittedUpdate<E>, void>;

export async function openEventStream<E>(
  endpoints: Endpoints,
  source: EventSource<E>,
  { cursor, signal, onPending, ...unknownOptions }: StreamOptions,
): Promise<EventStream<E>> {
  rejectUnknownOptions(unknownOptions);
  if (cursor && !(typeof cursor.height === "bigint" && typeof cursor.lastSequence === "bigint" && cursor.height > 0n)) {
    throw new InvalidInputError("cursor must have the bigints height, from 1, and lastSequence");
  }
  cursor ??= await fetchState(endpoints, source.query, (state) => source.readCursor(state), { signal });
  const reader = new EventReader(endpoints, source, { ...cursor }, onPending);
  return followEndpoints(endpoints, signal, (connection) => reader.readUpdates(connection));
}

class EventReader<E> {
  private pendingUpdates: PendingUpdate[] = [];
  /** The endpoint claims to have sent all events up to this height. It is null before the subscription. */
  private claimedHeight: bigint | null = null;
  /** The oldest current state of this connection that counts events which have not arrived. */
  private awaitedState: ProvenState | null = null;
  private auditedHeight = 0n;
  /** A proof whose further parts are the next `state` frames. */
  private partialState: ProvenState | null = null;
  /** The height of the latest state of this connection, if that shows that its events reveal any omission. */
  private skippableHeight = 0n;
  /** The refusal of the pruned heights that this connection has skipped since the last update. */
  private skippedRefusal: Error | null = null;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly source: EventSource<E>,
    private cursor: Cursor,
    private readonly onPending: StreamOptions["onPending"],
  ) {}

  async *readUpdates(connection: StreamConnection): EventStream<E> {
    this.claimedHeight = this.awaitedState = this.partialState = this.skippedRefusal = null;
    this.skippableHeight = 0n;
    connection.subscribeStream({ type: "state", query: this.source.query, intervalMs: AUDIT_INTERVAL_MS });
    try {
      for (;;) {
        const update = await this.readUpdate(connection).catch((error: unknown) =>
          this.skipPrunedHeights(connection, error),
        );
        if (update) {
          this.skippedRefusal = null;
          this.cursor = { ...update.cursor };
          this.pendingUpdates = this.pendingUpdates.filter(({ height }) => height > update.height);
          yield update;
        }
        this.checkAwaitedState(connection);
      }
    } catch (error) {
      throw this.findCause(error);
    } finally {
      this.retractUpdates(() => true);
    }
  }

  /** After a skip, an omission shows that the pruned heights had an event. */
  private findCause(error: unknown): unknown {
    return error instanceof ProofError ? (this.skippedRefusal ?? error) : error;
  }

  /** Subscribes again after the pruned heights, or throws `error`. The next event shows whether they had any. */
  private async skipPrunedHeights(connection: StreamConnection, error: unknown): Promise<null> {
    if (!isHistoryRefusal(error) || this.skippedRefusal || this.skippableHeight <= this.cursor.height) throw error;
    this.skippedRefusal = error;
    const height = await connection.findRetainedHeight(this.cursor.height, this.skippableHeight);
    this.claimedHeight = height - 1n;
    connection.subscribeStream(this.source.stream, height, this.onPending !== undefined);
    return null;
  }

  private async readUpdate(connection: StreamConnection): Promise<CommittedUpdate<E> | null> {
    const frame = await connection.readStreamFrame();
    if (frame.type === "state") return this.verifyState(connection, frame);
    if (frame.type === "stream") return this.verifyEvents(connection.url, frame);
    if (frame.type === "retracted") this.retractUpdates(({ blockId }) => areBytesEqual(blockId, frame.blockId));
    if (
      frame.type === "pending_stream" &&
      frame.height >= this.cursor.height &&
      this.pendingUpdates.length < MAX_PENDING_BLOCKS
    ) {
      const update = { type: "pending", height: frame.height, blockId: frame.blockId, events: frame.events } as const;
      this.pendingUpdates.push(update);
      notifyListener(this.onPending, update);
    }
    return null;
  }

  /** Returns the state after its last part. */
  private async addStatePart(url: string, frame: StateFrame): Promise<ProvenState | null> {
    const { partIndex, partCount, multiproof } = frame.proof;
    const state =
      partIndex === 0 ? await ProvenState.verifyFrame(this.endpoints.verifier, frame, url) : this.partialState;
    if (!state) throw new ProofError(`part ${partIndex} of a proof precedes its first part`);
    if (partIndex > 0) state.pages.addPages(multiproof);
    this.partialState = partIndex + 1 < partCount ? state : null;
    return this.partialState ? null : state;
  }

  private async verifyState(connection: StreamConnection, frame: StateFrame): Promise<CommittedUpdate<E> | null> {
    const state = await this.addStatePart(connection.url, frame);
    if (!state) return null;
    const { height } = state.block;
    const isNew = height > this.auditedHeight && this.endpoints.isCurrent(state.block, connection.arrivalTimeMs);
    if (isNew) this.awaitedState ??= state;
    const nextCursor = isNew ? advanceCursor(this.source, this.cursor, state) : null;
    const cursor = nextCursor ?? this.cursor;
    if (this.source.isNumbered || cursor.height > state.globals.upgradeHeight) this.skippableHeight = height;
    if (this.claimedHeight === null && this.source.canSelectEvents(state)) {
      this.claimedHeight = cursor.height - 1n;
      connection.subscribeStream(this.source.stream, cursor.height, this.onPending !== undefined);
    }
    return nextCursor ? { type: "committed", ...state.block, events: [], cursor } : null;
  }

  private async verifyEvents(url: string, { height, proof }: StreamFrame): Promise<CommittedUpdate<E> | null> {
    if (this.claimedHeight === null) throw new ProofError("a stream frame precedes the subscription");
    this.claimedHeight = height;
    if (!proof) return null;
    const block = await this.endpoints.verifier.verifyEvents(proof, url);
    if (block.height < this.cursor.height) return null;
    const selection = this.source.selectEvents(block, this.cursor);
    return selection.events.length > 0 ? { type: "committed", ...block, ...selection } : null;
  }

  private checkAwaitedState(connection: StreamConnection): void {
    if (!this.awaitedState) return;
    const { height } = this.awaitedState.block;
    if (!this.source.hasEventsAfter(this.cursor, this.awaitedState)) {
      this.awaitedState = null;
      this.auditedHeight = height;
      connection.markCurrent();
    } else if (this.claimedHeight !== null && this.claimedHeight >= height) {
      throw new ProofError(`an event up to height ${height} is missing at the cursor of height ${this.cursor.height}`);
    }
  }

  private retractUpdates(isRetracted: (update: PendingUpdate) => boolean): void {
    for (const { blockId } of this.pendingUpdates.filter(isRetracted)) {
      notifyListener(this.onPending, { type: "retracted", blockId });
    }
    this.pendingUpdates = this.pendingUpdates.filter((update) => !isRetracted(update));
  }
}
