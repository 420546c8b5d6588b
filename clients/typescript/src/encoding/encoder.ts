/** Writes the binary encoding of docs/encoding.md. It checks every value, because JavaScript callers have no types. */

import { describeError, describeValue, InvalidInputError } from "../errors.js";
import { ByteWriter } from "./bytes.js";
import type { RecordLayout, VariantLayout } from "./layout.js";
import { countStampFields } from "./stamps.js";
import { type IntegerType, isObject, resolveType, type ValueOf } from "./types.js";

/** Throws an InvalidInputError that names the invalid field. */
export function encodeValue<T extends string>(type: T, value: ValueOf<T>): Uint8Array {
  const writer = new ByteWriter();
  writeValue(writer, type, value);
  return writer.getBytes();
}

function checkValue(isValid: boolean, expected: string, value: unknown): asserts isValid {
  if (!isValid) throw new InvalidInputError(`expected ${expected}, got ${describeValue(value)}`);
}

function writeValue(writer: ByteWriter, name: string, value: unknown): void {
  const type = resolveType(name);
  switch (type.kind) {
    case "integer":
      writeInteger(writer, type, value);
      break;
    case "bool":
      checkValue(typeof value === "boolean", "a boolean", value);
      writer.writeVarint(Number(value));
      break;
    case "bytes":
      checkValue(value instanceof Uint8Array, "a Uint8Array", value);
      if (type.length === null) writer.writeVarint(value.length);
      else checkValue(value.length === type.length, name, value);
      writer.writeBytes(value);
      break;
    case "string":
      checkValue(typeof value === "string", "a string", value);
      writeValue(writer, "bytes", new TextEncoder().encode(value));
      break;
    case "optional":
      writer.writeVarint(Number(value !== null));
      if (value !== null) writeValue(writer, type.inner, value);
      break;
    case "list":
      checkValue(Array.isArray(value), "an array", value);
      writer.writeVarint(value.length);
      for (const element of value) writeValue(writer, type.inner, element);
      break;
    case "enumeration":
      checkValue(typeof value === "string" && type.values.includes(value), type.values.join(" | "), value);
      writer.writeVarint(type.values.indexOf(value));
      break;
    case "record":
      checkValue(isObject(value), name, value);
      writeRecord(writer, name, type, value);
      break;
    case "variant":
      checkValue(isObject(value), name, value);
      writeVariant(writer, name, type, value);
  }
}

function writeInteger(writer: ByteWriter, type: IntegerType, value: unknown): void {
  if (type.isBigint) checkValue(typeof value === "bigint", "a bigint", value);
  else checkValue(typeof value === "number" && Number.isInteger(value), "an integer number", value);
  const integer = BigInt(value);
  checkValue(type.min <= integer && integer <= type.max, type.name, value);
  writer.writeVarint(type.isSigned ? (integer << 1n) ^ (integer >> 63n) : value);
}

function writeRecord(writer: ByteWriter, name: string, layout: RecordLayout, value: Record<string, unknown>): void {
  const unknownField = Object.keys(value).find((field) => field !== "type" && !Object.hasOwn(layout.fields, field));
  if (unknownField !== undefined) throw new InvalidInputError(`${name} has no field ${describeValue(unknownField)}`);
  for (const [field, type] of Object.entries(layout.fields)) {
    try {
      writeValue(writer, type, value[field]);
    } catch (error) {
      throw new InvalidInputError(`${name}.${field}: ${describeError(error)}`);
    }
  }
}

function writeVariant(writer: ByteWriter, name: string, layout: VariantLayout, value: Record<string, unknown>): void {
  const index = Object.keys(layout.alternatives).indexOf(String(value.type));
  const record = Object.values(layout.alternatives)[index];
  if (!record) throw new InvalidInputError(`${name} has no type ${describeValue(value.type)}`);
  writer.writeVarint(index);
  if (index < (layout.firstDelimitedIndex ?? Infinity)) {
    writeValue(writer, record, value);
  } else {
    writer.writeVarint(countStampFields(record));
    writeValue(writer, "bytes", encodeValue(record, value));
  }
}
