/** Selects ccxt's pages from the proven fills of a market or an account. */

import type * as ccxt from "ccxt";
import type { BlockEvents } from "../chain/verifier.js";
import { decodeValue } from "../encoding/decoder.js";
import type { Fill } from "../encoding/records.js";
import { HistoryUnavailableError, ProofError, UnavailableError } from "../errors.js";
import type { Endpoints } from "../network/endpoints.js";
import { fetchBytes, formatUrl } from "../network/http.js";
import { fetchPage, type History } from "../queries/history.js";
import type { Range } from "./arguments.js";
import { allowMissingHistory, iterateAscending, takeEarliestRows, takeLatestRows } from "./paging.js";
import { readStamps, type Stamp, type StampCache } from "./stamps.js";

type Block = BlockEvents<Fill>;

/** Returns the proven time of the first block at or above `height`, or null if the node lacks that. */
function fetchBlockTime(endpoints: Endpoints, height: bigint): Promise<bigint | null> {
  return endpoints.runHedged(async (url, signal) => {
    const proofUrl = formatUrl(url, `/v1/blocks/${height}/finality`, { format: "binary", or_next: true });
    const proof = await allowMissingHistory(fetchBytes(proofUrl, signal));
    if (!proof) return null;
    const header = await endpoints.verifier.verifyFinality(decodeValue("FinalityProof", proof), url);
    if (header.height < height) throw new ProofError(`expected at least height ${height}, got ${header.height}`);
    return header.timeMs;
  });
}

/** True if a retained block at or above `height` is from before `timeMs`, and so the block at `height` is too. */
async function isHeightBefore(endpoints: Endpoints, height: bigint, timeMs: number): Promise<boolean> {
  for (let [low, high] = [height, endpoints.verifier.head.height]; low <= high;) {
    const middle = (low + high) / 2n;
    const blockTimeMs = await fetchBlockTime(endpoints, middle);
    if (blockTimeMs === null) low = middle + 1n;
    else if (blockTimeMs >= timeMs) high = middle - 1n;
    else return true;
  }
  return false;
}

/**
 * Each proven block links only to the previous one. An unverified list of the blocks' heights and times finds where
 * to enter that chain, so a page verifies few blocks beyond its own. A false list costs time, and omits no fill.
 */
export class FillReader {
  private latestPage: ReturnType<typeof fetchPage> | undefined;

  /** Without `stampCache`, the nodes take any height as the cursor of `history`. */
  constructor(
    private readonly endpoints: Endpoints,
    private readonly history: History,
    private readonly stampCache: StampCache | null,
    private readonly convertBlock: (block: Block) => ccxt.Trade[],
  ) {}

  /** Returns the first trades from `since`, or else the latest ones, ascending. */
  async selectTrades({ since, until, limit }: Range): Promise<ccxt.Trade[]> {
    if (since === undefined) return takeLatestRows(this.iterateTradesUntil(until), limit);
    return takeEarliestRows(this.iterateChunks(since, until, limit), limit);
  }

  private async *iterateTradesUntil(until: number): AsyncGenerator<ccxt.Trade, void> {
    let height = this.history.lastHeight;
    for await (const stamp of this.iterateStamps(until + 1)) {
      if (await this.isProven(stamp)) height = stamp.height;
      else this.stampCache?.clearStamps();
      break;
    }
    for await (const block of this.iterateBlocks(height, until === Infinity ? undefined : 0)) {
      if (block.timeMs <= until) yield* this.convertBlock(block).reverse();
    }
  }

  private async *iterateChunks(since: number, until: number, limit: number): AsyncGenerator<ccxt.Trade[], void> {
    let [startMs, chunkLength, blockCount] = [since, limit, 0];
    const readChunk = async (height: bigint) => {
      const blocks: Block[] = [];
      for await (const block of this.iterateBlocks(height, startMs)) blocks.push(block);
      return blocks.reverse();
    };
    const convertBlocks = (blocks: Block[], endMs: number) =>
      blocks.filter(({ timeMs }) => timeMs < endMs && timeMs <= until).flatMap(this.convertBlock);
    for await (const stamp of this.iterateStamps(since)) {
      if (++blockCount <= chunkLength && stamp.timeMs <= until) continue;
      const blocks = await readChunk(stamp.height).catch(ignoreFalseStamp);
      if (!blocks?.length) {
        this.stampCache?.clearStamps();
        break;
      }
      // A later block can have the time of the last one, which the next chunk therefore reads again.
      startMs = Number(blocks.at(-1)?.timeMs);
      yield convertBlocks(blocks, startMs);
      if (startMs > until) return;
      [chunkLength, blockCount] = [2 * chunkLength, 0];
    }
    yield convertBlocks(await readChunk(this.history.lastHeight), Infinity);
  }

  private async isProven({ height, timeMs }: Stamp): Promise<boolean> {
    return (await this.readPage(height).catch(ignoreFalseStamp))?.blocks[0]?.timeMs === timeMs;
  }

  /** Yields the blocks from `height` back to `startMs`, or without it back to the first one that has a proof. */
  private async *iterateBlocks(height: bigint, startMs: number | undefined): AsyncGenerator<Block, void> {
    const { endHeight } = this.history;
    const isOutsideRange = async (other: bigint) => !!startMs && isHeightBefore(this.endpoints, other, startMs);
    while (height > endHeight) {
      const page = await this.readPage(height).catch(async (error: unknown) => {
        if (error instanceof HistoryUnavailableError && (await isOutsideRange(height))) return null;
        throw error;
      });
      if (!page) return;
      for (const block of page.blocks) {
        if (block.timeMs < (startMs ?? 0)) return;
        yield block;
      }
      height = page.nextHeight;
    }
    if (endHeight > 0n && startMs !== undefined && !(await isOutsideRange(endHeight)))
      throw new HistoryUnavailableError(
        `trades up to the upgrade to rules version 5, at height ${endHeight}, have no proof`,
      );
  }

  private readPage(height: bigint): ReturnType<typeof fetchPage> {
    if (height !== this.history.lastHeight) return fetchPage(this.endpoints, this.history, height);
    return (this.latestPage ??= fetchPage(this.endpoints, this.history, height));
  }

  /** Yields the unverified stamps from `startMs` to the latest proven page, ascending. */
  private async *iterateStamps(startMs: number): AsyncGenerator<Stamp, void> {
    const { lastHeight, endHeight } = this.history;
    if (startMs === Infinity || lastHeight <= endHeight) return;
    const page = await this.readPage(lastHeight).catch(() => null); // `iterateBlocks` handles the same error.
    if (!page?.blocks.every(({ timeMs }) => timeMs >= startMs)) return;
    const [{ endpoints }, { path }] = [this, this.history];
    const heights: [number, number] = [Number(endHeight) + 1, Number(page.nextHeight) + 1];
    if (this.stampCache) {
      yield* await this.stampCache.listStamps(endpoints, path, heights, startMs);
      return;
    }
    const readRange = (start: number, end: number) => readStamps(endpoints, path, [start, end], startMs);
    for await (const stamps of iterateAscending(...heights, readRange)) yield* stamps;
  }
}

/** No node proves a block that a false list has named. */
function ignoreFalseStamp(error: unknown): null {
  if (error instanceof UnavailableError && !(error instanceof HistoryUnavailableError)) return null;
  throw error;
}
