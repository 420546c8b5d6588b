import { hexToBytes } from "./encoding/bytes.js";
import { describeValue, InvalidInputError } from "./errors.js";

const MAX_DESTINATION_BYTES = 64;

/** Returns the `destination` of a withdrawal, from text or from 0x and hexadecimal digits. */
export function parseDestination(text: string): Uint8Array {
  if (typeof text !== "string") throw new InvalidInputError(`a destination is a string, got ${describeValue(text)}`);
  const isHexadecimal = /^0x/i.test(text);
  if (isHexadecimal && !/^0x([\da-f]{2})+$/i.test(text)) {
    throw new InvalidInputError("a destination that starts with 0x must continue with pairs of hexadecimal digits");
  }
  const bytes = isHexadecimal ? hexToBytes(text.slice(2)) : new TextEncoder().encode(text);
  if (bytes.length === 0 || bytes.length > MAX_DESTINATION_BYTES)
    throw new InvalidInputError(`a destination has 1 to ${MAX_DESTINATION_BYTES} bytes, got ${bytes.length}`);
  return bytes;
}
