/** Reads and writes byte strings and LEB128 integers. */

import { InvalidInputError, ProtocolError } from "../errors.js";

const MAX_VARINT_BYTES = 10;
/** This many groups of 7 bits fit a number exactly. */
const NUMBER_VARINT_BYTES = 7;
const INITIAL_CAPACITY_BYTES = 64;

const HEX_PAIRS = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function bytesToHex(bytes: Uint8Array): string {
  return bytes.reduce((text, byte) => text + (HEX_PAIRS[byte] as string), "");
}

/** Its error quotes nothing, because `text` can hold a key. */
export function hexToBytes(text: string): Uint8Array {
  if (typeof text !== "string" || text.length % 2 !== 0 || /[^\da-f]/i.test(text)) {
    throw new InvalidInputError("text must have an even number of hexadecimal digits");
  }
  return new Uint8Array(text.length / 2).map((_, index) => parseInt(text.slice(2 * index, 2 * index + 2), 16));
}

export function concatBytes(first: Uint8Array, second: Uint8Array): Uint8Array {
  const bytes = new Uint8Array(first.length + second.length);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}

export function generateRandomBytes(length: number): Uint8Array {
  return crypto.getRandomValues(new Uint8Array(length));
}

export function areBytesEqual(first: Uint8Array, second: Uint8Array): boolean {
  return first.length === second.length && compareBytes(first, second) === 0;
}

/** Compares two byte strings of equal length lexicographically. */
export function compareBytes(first: Uint8Array, second: Uint8Array): number {
  for (let index = 0; index < first.length; index++) {
    if (first[index] !== second[index]) return (first[index] ?? 0) - (second[index] ?? 0);
  }
  return 0;
}

export function decodeLittleEndian(bytes: Uint8Array): bigint {
  return bytes.reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
}

export class ByteReader {
  private offset = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get remainingCount(): number {
    return this.bytes.length - this.offset;
  }

  /** Returns a view of the input. */
  readBytes(length: number): Uint8Array {
    if (length > this.remainingCount) throw new ProtocolError(`expected ${length} bytes, got ${this.remainingCount}`);
    return this.bytes.subarray(this.offset, (this.offset += length));
  }

  /** Reads a length or an element count. Each element has at least one byte, which bounds the allocation. */
  readLength(): number {
    const length = this.readVarint();
    if (length > this.remainingCount) {
      throw new ProtocolError(`the length ${length} exceeds the remaining ${this.remainingCount} bytes`);
    }
    return Number(length);
  }

  readVarint(): number | bigint {
    let low = 0;
    let high = 0;
    for (let index = 0, weight = 1; index < MAX_VARINT_BYTES; index++, weight *= 0x80) {
      const byte = this.bytes[this.offset++];
      if (byte === undefined) throw new ProtocolError("the input ends inside an integer");
      if (byte === 0 && index > 0) throw new ProtocolError("an integer is not in its shortest form");
      if (index < NUMBER_VARINT_BYTES) low += (byte & 0x7f) * weight;
      else high |= (byte & 0x7f) << (7 * (index - NUMBER_VARINT_BYTES));
      if (byte < 0x80) return high === 0 ? low : (BigInt(high) << BigInt(7 * NUMBER_VARINT_BYTES)) | BigInt(low);
    }
    throw new ProtocolError(`an integer has more than ${MAX_VARINT_BYTES} bytes`);
  }
}

export class ByteWriter {
  private buffer = new Uint8Array(INITIAL_CAPACITY_BYTES);
  private length = 0;

  getBytes(): Uint8Array {
    return this.buffer.slice(0, this.length);
  }

  writeBytes(bytes: Uint8Array): void {
    this.reserveBytes(bytes.length);
    this.buffer.set(bytes, this.length);
    this.length += bytes.length;
  }

  /** `value` is an unsigned integer of at most 64 bits. */
  writeVarint(value: number | bigint): void {
    this.reserveBytes(MAX_VARINT_BYTES);
    while (typeof value === "bigint" && value > Number.MAX_SAFE_INTEGER) {
      this.buffer[this.length++] = Number(value & 0x7fn) | 0x80;
      value >>= 7n;
    }
    let remainder = Number(value);
    for (; remainder >= 0x80; remainder = Math.floor(remainder / 0x80)) {
      this.buffer[this.length++] = (remainder & 0x7f) | 0x80;
    }
    this.buffer[this.length++] = remainder;
  }

  private reserveBytes(count: number): void {
    if (this.length + count <= this.buffer.length) return;
    const buffer = new Uint8Array(2 * (this.length + count));
    buffer.set(this.buffer);
    this.buffer = buffer;
  }
}
