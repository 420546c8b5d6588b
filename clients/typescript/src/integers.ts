/** The chain's integers, and operations on bigints that the language lacks. */

import { decodeLittleEndian, generateRandomBytes } from "./encoding/bytes.js";

/** In ticks. */
export const MAX_PRICE = 1_000_000_000;

export function getMin(first: bigint, second: bigint): bigint {
  return first < second ? first : second;
}

export function getMax(first: bigint, second: bigint): bigint {
  return first > second ? first : second;
}

export function getMagnitude(value: bigint): bigint {
  return getMax(value, -value);
}

/** Returns 63 random bits, because nodes refuse some nonces with the 64th. */
export function generateRandomId(): bigint {
  return decodeLittleEndian(generateRandomBytes(8)) >> 1n;
}
