/** The unverified heights and times of the blocks that have fills of a market or an account. */

import type { Endpoints } from "../network/endpoints.js";
import { fetchRetainedPage, type PartialRead } from "./paging.js";

const STAMPS_SHAPE = { blocks: [{ height: "u64", timeMs: "u64" }], nextCursor: "u64?" } as const;
const EVENTS_PER_STAMP_PAGE = 1000;
/** About 100 MB. */
const MAX_CACHED_STAMP_COUNT = 1_000_000;

export interface Stamp {
  height: bigint;
  timeMs: bigint;
}

/** Returns one page of the stamps from the height `start` to the exclusive `end` that are not before `startMs`. */
export async function readStamps(
  endpoints: Endpoints,
  path: string,
  [start, end]: [number, number],
  startMs: number,
): Promise<PartialRead<Stamp>> {
  const cursor = end - 1;
  const parameters = { cursor, events: false, limit: EVENTS_PER_STAMP_PAGE };
  const page = await fetchRetainedPage(endpoints, STAMPS_SHAPE, path, parameters);
  const rows = page?.blocks.filter(({ height, timeMs }) => height >= start && timeMs >= startMs) ?? [];
  const hasEarlierStamps = page?.nextCursor && page.nextCursor < cursor && rows.length === page.blocks.length;
  return { rows, coveredStart: hasEarlierStamps ? Number(page.nextCursor) + 1 : start };
}

/** An account's stamps can only be listed from the latest one, so each page of a download would read them again. */
export class StampCache {
  /** `rows` descend, and are all those from the height `start` to the exclusive `end`. */
  private range: { rows: Stamp[]; start: number; end: number } | undefined;

  /** Returns the stamps within `heights` from `startMs` on, ascending. The highest height must have a fill. */
  async listStamps(
    endpoints: Endpoints,
    path: string,
    [minHeight, end]: [number, number],
    startMs: number,
  ): Promise<Iterable<Stamp>> {
    const readRange = async (low: number, high: number) => {
      const pages: Stamp[][] = [];
      while (high > low && (pages.at(-1)?.at(-1)?.timeMs ?? Infinity) >= startMs) {
        const { rows, coveredStart } = await readStamps(endpoints, path, [low, high], 0);
        pages.push(rows);
        high = coveredStart;
      }
      return { rows: pages.flat(), start: high };
    };
    let range = this.range ?? { rows: [], start: end, end };
    if (end > range.end) {
      const later = await readRange(range.end, end);
      range = later.start > range.end ? { ...later, end } : { ...range, rows: later.rows.concat(range.rows), end };
    }
    if (range.start > minHeight && (range.rows.at(-1)?.timeMs ?? Infinity) >= startMs) {
      const earlier = await readRange(minHeight, range.start);
      range = { ...range, rows: range.rows.concat(earlier.rows), start: earlier.start };
    }
    this.range = range.rows.length <= MAX_CACHED_STAMP_COUNT ? range : undefined;
    return iterateFromTime(range.rows, startMs, end);
  }

  /** Follows a stamp that no node proves. */
  clearStamps(): void {
    this.range = undefined;
  }
}

function* iterateFromTime(descendingStamps: Stamp[], startMs: number, endHeight: number): Generator<Stamp, void> {
  let [low, high] = [0, descendingStamps.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if ((descendingStamps[middle]?.timeMs ?? 0n) >= startMs) low = middle + 1;
    else high = middle;
  }
  for (let stamp; (stamp = descendingStamps[--low]) && stamp.height < endHeight;) yield stamp;
}
