/** The stamps with which events number the history of each account that they name. */

import type { AccountStamp, Event } from "./records.js";
import { isObject, resolveType } from "./types.js";

export function countStampFields(record: string): number {
  const type = resolveType(record);
  return type.kind === "record" ? Object.values(type.fields).filter((field) => field === "AccountStamp").length : 0;
}

/** Returns the sequence number of `accountId` in `event`, or undefined if `event` does not name that account. */
export function findSequence(event: Event, accountId: number): bigint | undefined {
  return listStamps(event).find((stamp) => stamp.id === accountId)?.sequence;
}

function listStamps(event: Event): AccountStamp[] {
  if (event.type === "fill") return [event.maker.account, event.taker.account];
  if (event.type === "unknown") return event.accounts;
  return Object.values(event).filter((field): field is AccountStamp => isObject(field) && "sequence" in field);
}
