/** Decodes the binary encoding of docs/encoding.md. Anything but a value's one encoding is a ProtocolError. */

import { ProtocolError } from "../errors.js";
import { ByteReader } from "./bytes.js";
import type { RecordLayout, VariantLayout } from "./layout.js";
import { countStampFields } from "./stamps.js";
import { type IntegerType, resolveType, type ValueOf } from "./types.js";

type Decoder = (reader: ByteReader) => unknown;

/** In all lists of one value. An element can take a hundred times its encoded size, before anything is verified. */
const MAX_ELEMENT_COUNT = 1 << 21;
let remainingElementCount = 0;

const decoders = new Map<string, Decoder>();
const textDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** The byte strings in the result are views of `bytes`. */
export function decodeValue<T extends string>(type: T, bytes: Uint8Array): ValueOf<T> {
  remainingElementCount = MAX_ELEMENT_COUNT;
  return decodeWholeValue(type, bytes) as ValueOf<T>;
}

function decodeWholeValue(type: string, bytes: Uint8Array): unknown {
  const reader = new ByteReader(bytes);
  const value = getDecoder(type)(reader);
  if (reader.remainingCount > 0) throw new ProtocolError(`${reader.remainingCount} bytes follow the ${type}`);
  return value;
}

/** Decodes one value, and leaves `reader` after it. */
export function readValue<T extends string>(type: T, reader: ByteReader): ValueOf<T> {
  remainingElementCount = MAX_ELEMENT_COUNT;
  return getDecoder(type)(reader) as ValueOf<T>;
}

/** Decodes a concatenation of values that has no count. */
export function decodeValues<T extends string>(type: T, bytes: Uint8Array): ValueOf<T>[] {
  const reader = new ByteReader(bytes);
  const values = [];
  while (reader.remainingCount > 0) values.push(readValue(type, reader));
  return values;
}

function getDecoder(type: string): Decoder {
  let decoder = decoders.get(type);
  if (!decoder) decoders.set(type, (decoder = createDecoder(type)));
  return decoder;
}

function createDecoder(name: string): Decoder {
  const type = resolveType(name);
  switch (type.kind) {
    case "integer":
      return (reader) => readInteger(reader, type);
    case "bool":
      return readBoolean;
    case "bytes":
      return (reader) => reader.readBytes(type.length ?? reader.readLength());
    case "string":
      return readString;
    case "optional": {
      const decoder = getDecoder(type.inner);
      return (reader) => (readBoolean(reader) ? decoder(reader) : null);
    }
    case "list": {
      const decoder = getDecoder(type.inner);
      return (reader) => readElements(reader, decoder, reader.readLength());
    }
    case "enumeration":
      return (reader) => {
        const index = Number(reader.readVarint());
        if (index >= type.values.length && !type.isExtensible) throw new ProtocolError(`${name} has no value ${index}`);
        return type.values[index] ?? "unknown";
      };
    case "record":
      return createRecordDecoder(type);
    case "variant":
      return createVariantDecoder(name, type);
  }
}

function readInteger(reader: ByteReader, type: IntegerType): number | bigint {
  let value = reader.readVarint();
  if (type.isSigned) value = (BigInt(value) >> 1n) ^ -(BigInt(value) & 1n);
  if (value < type.min || value > type.max) throw new ProtocolError(`${value} does not fit ${type.name}`);
  return type.isBigint ? BigInt(value) : Number(value);
}

function readBoolean(reader: ByteReader): boolean {
  const value = reader.readVarint();
  if (value > 1) throw new ProtocolError(`expected a flag of 0 or 1, got ${value}`);
  return value === 1;
}

function readString(reader: ByteReader): string {
  const bytes = reader.readBytes(reader.readLength());
  try {
    return textDecoder.decode(bytes);
  } catch {
    throw new ProtocolError(`a string of ${bytes.length} bytes is not valid UTF-8`);
  }
}

function readElements(reader: ByteReader, decoder: Decoder, count: number): unknown[] {
  remainingElementCount -= count;
  if (remainingElementCount < 0) throw new ProtocolError(`a value has more than ${MAX_ELEMENT_COUNT} list elements`);
  const elements = [];
  while (elements.length < count) elements.push(decoder(reader));
  return elements;
}

function createRecordDecoder({ fields, tag }: RecordLayout): Decoder {
  const members = Object.entries(fields).map(([name, type]) => ({ name, decoder: getDecoder(type) }));
  return (reader) => {
    const record: Record<string, unknown> = tag ? { type: tag } : {};
    for (const { name, decoder } of members) record[name] = decoder(reader);
    return record;
  };
}

function createVariantDecoder(name: string, { alternatives, firstDelimitedIndex = Infinity }: VariantLayout): Decoder {
  const records = Object.values(alternatives);
  return (reader) => {
    const index = Number(reader.readVarint());
    const record = records[index];
    if (index < firstDelimitedIndex) {
      if (!record) throw new ProtocolError(`${name} has no alternative ${index}`);
      return getDecoder(record)(reader);
    }
    const stampCount = reader.readLength();
    const encodedFields = reader.readBytes(reader.readLength());
    if (!record) {
      const accounts = readElements(new ByteReader(encodedFields), getDecoder("AccountStamp"), stampCount);
      return { type: "unknown", index, accounts, encodedFields };
    }
    if (stampCount !== countStampFields(record)) throw new ProtocolError(`${record} cannot have ${stampCount} stamps`);
    return decodeWholeValue(record, encodedFields);
  };
}
