/** A subaccount is an ordinary account whose owner key is derived from its parent's, which signs for it. */

import { areBytesEqual, decodeLittleEndian } from "./encoding/bytes.js";
import { describeValue, InvalidInputError } from "./errors.js";

/** This plus a market's index is the subaccount of an isolated position in that market. */
export const FIRST_ISOLATED_SUBACCOUNT = 1000;
export const MAX_SUBACCOUNT_COUNT = FIRST_ISOLATED_SUBACCOUNT + 4096;
const KEY_BYTES = 32;
const INDEX_BYTES = 2;
const TAG = new TextEncoder().encode("subacc");

/** Returns the owner key of a subaccount. The parent's first `transfer` to it creates the subaccount. */
export function deriveSubaccountKey(parentKey: Uint8Array, index: number): Uint8Array {
  if (!(parentKey instanceof Uint8Array) || parentKey.length !== KEY_BYTES || isSubaccountKey(parentKey)) {
    throw new InvalidInputError(`parentKey must be a Uint8Array of ${KEY_BYTES} bytes, and not a subaccount's key`);
  }
  if (!Number.isInteger(index) || index < 0 || index >= MAX_SUBACCOUNT_COUNT) {
    throw new InvalidInputError(
      `index must be an integer from 0 to ${MAX_SUBACCOUNT_COUNT - 1}, got ${describeValue(index)}`,
    );
  }
  const key = Uint8Array.from(parentKey);
  new DataView(key.buffer).setUint16(0, index, true);
  key.set(TAG, KEY_BYTES - TAG.length);
  return key;
}

export function isSubaccountKey(key: Uint8Array): boolean {
  return areBytesEqual(key.subarray(-TAG.length), TAG);
}

export function getSubaccountIndex(key: Uint8Array): number {
  return Number(decodeLittleEndian(key.subarray(0, INDEX_BYTES)));
}
