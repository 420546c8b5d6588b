import { hexToBytes } from "./encoding/bytes.js";
import { describeValue, InvalidInputError } from "./errors.js";

const MAX_DESTINATION_BYTES = 64;
const TEXT_PREFIX = "text:";

function parseHexadecimal(text: string): Uint8Array {
  if (!/^0x/i.test(text)) {
    throw new InvalidInputError(
      `a destination is 0x and hexadecimal digits, or "${TEXT_PREFIX}" and text, got ${describeValue(text)}`,
    );
  }
  const digits = text.slice(2);
  const invalid = /[^\da-f]/iu.exec(digits);
  if (invalid) {
    throw new InvalidInputError(
      `digit ${invalid.index + 1} of the destination is ${describeValue(invalid[0])}, which is not hexadecimal`,
    );
  }
  if (digits.length % 2 !== 0)
    throw new InvalidInputError(`a destination has an even number of hexadecimal digits, got ${digits.length}`);
  return hexToBytes(digits);
}

/**
 * Returns the `destination` of a withdrawal, from 0x and hexadecimal digits or from "text:" and text. One prefix is
 * required, because a mistyped address is also valid text.
 */
export function parseDestination(text: string): Uint8Array {
  if (typeof text !== "string") throw new InvalidInputError(`a destination is a string, got ${describeValue(text)}`);
  const bytes = text.startsWith(TEXT_PREFIX)
    ? new TextEncoder().encode(text.slice(TEXT_PREFIX.length))
    : parseHexadecimal(text);
  if (bytes.length === 0 || bytes.length > MAX_DESTINATION_BYTES)
    throw new InvalidInputError(`a destination has 1 to ${MAX_DESTINATION_BYTES} bytes, got ${bytes.length}`);
  return bytes;
}
