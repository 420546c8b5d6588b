/** Converts the JSON form of docs/encoding.md to typed values. It ignores unknown members, which a release can add. */

import { hexToBytes } from "./bytes.js";
import { describeValue, ProtocolError } from "../errors.js";
import { type IntegerType, isObject, resolveType, type ValueOf } from "./types.js";

/** A type expression, an array with the shape of each element, or the shapes of an object's members in camel case. */
export type Shape = string | readonly [Shape] | { readonly [member: string]: Shape };

export type Parsed<S> = S extends string
  ? ValueOf<S>
  : S extends readonly [infer Element]
    ? Parsed<Element>[]
    : { -readonly [Member in keyof S]: Parsed<S[Member]> };

/** `JSON.parse`, which here accepts a byte order mark. Its error quotes nothing, because `text` can hold a key. */
export function parseJsonText(text: string): unknown {
  try {
    return JSON.parse(text.trimStart());
  } catch {
    throw new ProtocolError("expected JSON text");
  }
}

export function convertJson<S extends Shape>(shape: S, json: unknown): Parsed<S> {
  return convertShape(shape, json, "$") as Parsed<S>;
}

function checkJson(isValid: boolean, expected: string, json: unknown, path: string): asserts isValid {
  if (!isValid) throw new ProtocolError(`${path}: expected ${expected}, got ${describeValue(json)}`);
}

function convertShape(shape: Shape, json: unknown, path: string): unknown {
  if (typeof shape === "string") return convertType(shape, json, path);
  if (Array.isArray(shape)) {
    checkJson(Array.isArray(json), "an array", json, path);
    return json.map((element, index) => convertShape(shape[0] as Shape, element, `${path}[${index}]`));
  }
  checkJson(isObject(json), "an object", json, path);
  const result: Record<string, unknown> = {};
  for (const { member, name, memberShape } of listMembers(shape))
    result[member] = convertShape(memberShape, json[name], `${path}.${name}`);
  return result;
}

const membersByShape = new WeakMap<object, { member: string; name: string; memberShape: Shape }[]>();

/** `name` is the member's name in JSON. */
function listMembers(shape: Exclude<Shape, string>) {
  let members = membersByShape.get(shape);
  if (!members) {
    members = Object.entries(shape).map(([member, memberShape]) => {
      return { member, name: member.replace(/[A-Z]|\d+h$/g, "_$&").toLowerCase(), memberShape };
    });
    membersByShape.set(shape, members);
  }
  return members;
}

function convertType(name: string, json: unknown, path: string): unknown {
  const type = resolveType(name);
  switch (type.kind) {
    case "integer":
      return convertInteger(type, json, path);
    case "bool":
    case "string":
      checkJson(typeof json === (type.kind === "bool" ? "boolean" : "string"), name, json, path);
      return json;
    case "bytes":
      checkJson(typeof json === "string" && !/[^\da-f]/i.test(json), "hexadecimal digits", json, path);
      checkJson(type.length === null ? json.length % 2 === 0 : json.length === 2 * type.length, name, json, path);
      return hexToBytes(json);
    case "optional":
      return json === null || json === undefined ? null : convertType(type.inner, json, path);
    case "list":
      return convertShape([type.inner], json, path);
    case "enumeration":
      checkJson(typeof json === "string" && (type.isExtensible ?? type.values.includes(json)), name, json, path);
      return type.values.includes(json) ? json : "unknown";
    case "record":
      return Object.assign(type.tag ? { type: type.tag } : {}, convertShape(type.fields, json, path));
    case "variant": {
      const record = Object.entries(type.alternatives).find(([tag]) => isObject(json) && tag === json.type)?.[1];
      checkJson(record !== undefined, name, json, path);
      return convertType(record, json, path);
    }
  }
}

/** `JSON.parse` may have rounded a number beyond 2^53 - 1, so such an integer must be a string. */
function convertInteger(type: IntegerType, json: unknown, path: string): number | bigint {
  const isExact = Number.isSafeInteger(json) || (typeof json === "string" && /^-?\d{1,39}$/.test(json));
  checkJson(isExact, "a safe integer or a decimal string", json, path);
  const value = BigInt(json as number | string);
  checkJson(type.min <= value && value <= type.max, type.name, json, path);
  return type.isBigint ? value : Number(value);
}
