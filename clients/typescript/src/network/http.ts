/** Sends only GET requests without custom headers, for which a browser needs no CORS preflight. */

import { ByteWriter } from "../encoding/bytes.js";
import { convertJson, type Parsed, parseJsonText, type Shape } from "../encoding/json.js";
import { describeValue, ProtocolError, UnavailableError } from "../errors.js";

const MAX_RESPONSE_BYTES = 64 << 20;
/** A parsed JSON value takes many times its text. Each one follows one of JSON_SEPARATORS. */
const MAX_JSON_VALUE_COUNT = 1 << 22;
const JSON_SEPARATORS = new TextEncoder().encode(",[{");

/** The requests that use one of these signals call its listener with the size of each part of a body. */
export const chunkListeners = new WeakMap<AbortSignal, (byteCount: number) => void>();

export type Parameters = Record<string, string | number | bigint | boolean | undefined>;

/** An endpoint's unverified refusal. `code` is an error code of docs/api.md. */
export class RefusalError extends UnavailableError {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`refused with ${describeValue(code)}: ${describeValue(message)}`);
  }
}

export function formatUrl(endpoint: string, path: string, parameters: Parameters): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined) query.set(name, String(value));
  }
  return `${endpoint}${path}?${query.toString()}`;
}

export async function fetchBytes(url: string, signal: AbortSignal): Promise<Uint8Array> {
  const response = await fetch(url, { signal, redirect: "error", credentials: "omit", cache: "no-store" });
  const body = await readBody(response, chunkListeners.get(signal));
  if (response.ok) return body;
  if (!response.headers.get("content-type")?.includes("json"))
    throw new ProtocolError(`HTTP status ${response.status}`);
  const { code, message } = parseBody({ code: "string", message: "string" } as const, body);
  throw new RefusalError(code, message);
}

export async function fetchJson<S extends Shape>(shape: S, url: string, signal: AbortSignal): Promise<Parsed<S>> {
  return parseBody(shape, await fetchBytes(url, signal));
}

function parseBody<S extends Shape>(shape: S, body: Uint8Array): Parsed<S> {
  if (body.length > MAX_JSON_VALUE_COUNT) {
    const valueCount = body.reduce((count, byte) => count + Number(JSON_SEPARATORS.includes(byte)), 0);
    if (valueCount > MAX_JSON_VALUE_COUNT)
      throw new ProtocolError(`the response has over ${MAX_JSON_VALUE_COUNT} JSON values`);
  }
  return convertJson(shape, parseJsonText(new TextDecoder().decode(body)));
}

async function readBody(response: Response, onChunk: ((byteCount: number) => void) | undefined): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const writer = new ByteWriter();
  let byteCount = 0;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    onChunk?.(chunk.value.length);
    byteCount += chunk.value.length;
    if (byteCount > MAX_RESPONSE_BYTES) throw new ProtocolError(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    writer.writeBytes(chunk.value);
  }
  return writer.getBytes();
}
