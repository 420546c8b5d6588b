/** Resolves type expressions, at compile time and at run time. */

import { InvalidInputError } from "../errors.js";
import type { TypeLayout } from "./layout.js";
import { type NamedTypes, TYPE_LAYOUTS } from "./records.js";

/** The value of the type expression `T`. An integer of more than 32 bits is a bigint. */
export type ValueOf<T> = T extends keyof NamedTypes
  ? NamedTypes[T]
  : T extends keyof PrimitiveTypes
    ? PrimitiveTypes[T]
    : T extends `${infer Inner}?`
      ? ValueOf<Inner> | null
      : T extends `${infer Inner}[]`
        ? ValueOf<Inner>[]
        : unknown;

type PrimitiveTypes = Record<"u8" | "u16" | "u32" | "i32", number> &
  Record<"u64" | "i64", bigint> &
  Record<"bytes" | "bytes32", Uint8Array> & { bool: boolean; string: string };

export interface IntegerType {
  kind: "integer";
  name: string;
  bitCount: number;
  isSigned: boolean;
  isBigint: boolean;
  min: bigint;
  max: bigint;
}

export type ResolvedType =
  | TypeLayout
  | IntegerType
  | { kind: "optional" | "list"; inner: string }
  | { kind: "bytes"; length: number | null }
  | { kind: "bool" | "string" };

const resolvedTypes = new Map<string, ResolvedType>(Object.entries(TYPE_LAYOUTS));

export function resolveType(name: string): ResolvedType {
  let type = resolvedTypes.get(name);
  if (!type) resolvedTypes.set(name, (type = parseTypeExpression(name)));
  return type;
}

function parseTypeExpression(name: string): ResolvedType {
  if (name.endsWith("?")) return { kind: "optional", inner: name.slice(0, -1) };
  if (name.endsWith("[]")) return { kind: "list", inner: name.slice(0, -2) };
  if (name.startsWith("bytes")) return { kind: "bytes", length: Number(name.slice("bytes".length)) || null };
  if (name === "bool" || name === "string") return { kind: name };
  if (!/^[ui]\d+$/.test(name)) throw new InvalidInputError(`unknown type ${name}`);
  const bitCount = Number(name.slice(1));
  const isSigned = name.startsWith("i");
  const min = isSigned ? -(1n << BigInt(bitCount - 1)) : 0n;
  const max = min + (1n << BigInt(bitCount)) - 1n;
  return { kind: "integer", name, bitCount, isSigned, isBigint: bitCount > 32, min, max };
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
