import type { ServerFrame } from "../encoding/records.js";
import { Connection } from "../network/connection.js";
import { type Endpoints, RETRY_DELAY_MS } from "../network/endpoints.js";
import type { Version } from "./submission.js";

/** These proofs keep the verified block time recent, which sets the deadline of each new request. */
const FINALITY_INTERVAL_MS = 2000;
/** A connection other than the target closes after this time without a sent frame. */
const IDLE_TIMEOUT_MS = 10_000;
/** This many of the largest requests fit a node's limit of 1 MiB for a message. */
const REQUESTS_PER_FRAME = 60;

export interface PoolHandlers {
  /** An exception closes the connection. Its next frame is read once the promise is fulfilled. */
  onFrame(connection: RequestConnection, frame: ServerFrame): Promise<void>;
  onReady(): void;
  onClose(connection: RequestConnection): void;
}

function* iterateBatches(versions: Version[]): Generator<Version[]> {
  for (let index = 0; index < versions.length; index += REQUESTS_PER_FRAME)
    yield versions.slice(index, index + REQUESTS_PER_FRAME);
}

export class RequestConnection extends Connection {
  /** The node has proven a block of this chain. */
  isReady = false;
  lastSendTimeMs = Date.now();
  private readonly watchTimesMs = new WeakMap<Version, number>();

  submitVersions(versions: Version[]): void {
    for (const version of versions) {
      version.isRefused = false;
      version.holderUrls.add(this.url);
    }
    for (const batch of iterateBatches(versions)) {
      this.sendFrame({ type: "submit", requests: batch.map(({ bytes }) => bytes), sendPendingResults: false });
      this.lastSendTimeMs = Date.now();
    }
  }

  /** Omits the versions that it has watched within the last `intervalMs`. */
  watchVersions(versions: Version[], intervalMs: number): void {
    const nowMs = Date.now();
    const due = versions.filter((version) => nowMs >= (this.watchTimesMs.get(version) ?? -Infinity) + intervalMs);
    for (const version of due) this.watchTimesMs.set(version, nowMs);
    for (const batch of iterateBatches(due)) {
      this.sendFrame({ type: "watch", requestIds: batch.map(({ id }) => id) });
      this.lastSendTimeMs = nowMs;
    }
  }
}

/** At most one connection for each endpoint. Each has its own reader, so a false frame delays no other endpoint. */
export class ConnectionPool {
  /** The connection that gets new requests. */
  target: RequestConnection | undefined;
  /** These endpoints need no proof to get requests. */
  laggingUrls: readonly string[] = [];
  private readonly connections = new Map<string, RequestConnection>();
  private readonly failureTimesMs = new Map<string, number>();

  constructor(
    private readonly endpoints: Endpoints,
    private readonly handlers: PoolHandlers,
  ) {}

  /** Returns the connections of the first `count` of `urls` that have not failed within RETRY_DELAY_MS. */
  openConnections(urls: readonly string[], count: number): RequestConnection[] {
    const maxFailureTimeMs = performance.now() - RETRY_DELAY_MS;
    return urls
      .filter((url) => (this.failureTimesMs.get(url) ?? -Infinity) <= maxFailureTimeMs)
      .slice(0, count)
      .flatMap((url) => this.connections.get(url) ?? this.openConnection(url) ?? []);
  }

  isUsable({ isReady, url }: RequestConnection): boolean {
    return isReady || this.laggingUrls.includes(url);
  }

  /** Returns all endpoints, those with a connection first. */
  listConnectedFirst(): string[] {
    const { urls } = this.endpoints;
    return [...urls.filter((url) => this.connections.has(url)), ...urls.filter((url) => !this.connections.has(url))];
  }

  /** A browser refuses some URLs at once. */
  private openConnection(url: string): RequestConnection | undefined {
    try {
      const connection = new RequestConnection(url, this.endpoints.signal, FINALITY_INTERVAL_MS);
      this.connections.set(url, connection);
      void this.runConnection(connection);
      return connection;
    } catch (error) {
      this.recordFailure(url, error);
      return undefined;
    }
  }

  private recordFailure(url: string, error: unknown): void {
    this.endpoints.recordFailure(url, error);
    this.failureTimesMs.set(url, performance.now());
  }

  private async runConnection(connection: RequestConnection): Promise<void> {
    try {
      await this.readFrames(connection);
    } catch (error) {
      if (this.endpoints.signal.aborted) return;
      this.recordFailure(connection.url, error);
    }
    connection.close();
    this.connections.delete(connection.url);
    this.handlers.onClose(connection);
  }

  /** Returns once the connection is idle. */
  private async readFrames(connection: RequestConnection): Promise<void> {
    const { settings, verifier } = this.endpoints;
    while (connection === this.target || Date.now() < connection.lastSendTimeMs + IDLE_TIMEOUT_MS) {
      const frame = await connection.readFrame(
        (connection.isReady ? FINALITY_INTERVAL_MS : 0) + settings.failoverTimeoutMs,
      );
      if (frame.type !== "finality") {
        await this.handlers.onFrame(connection, frame);
      } else if (!connection.isReady) {
        // A proof of any age suffices: nodes accept requests while a leader stalls.
        await verifier.verifyFinality(frame.finality, connection.url);
        connection.isReady = true;
        this.handlers.onReady();
      } else if (connection === this.target) {
        await verifier.verifyFinality(frame.finality, connection.url);
      }
    }
  }
}
