import { readFileSync } from "node:fs";
import { parseGenesis } from "../dist/index.js";

export const vectors = JSON.parse(readFileSync(new URL("../../../docs/test-vectors.json", import.meta.url), "utf8"));
export const genesis = parseGenesis(JSON.stringify(vectors.genesis.json), vectors.genesis.digest);

/** Returns the JSON form of docs/encoding.md. */
export function convertToJson(value) {
  if (typeof value === "bigint") return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
  if (value instanceof Uint8Array) return Buffer.from(value).toString("hex");
  if (Array.isArray(value)) return value.map(convertToJson);
  if (value === null || typeof value !== "object") return value;
  return Object.fromEntries(
    Object.entries(value).map(([name, member]) => [name.replace(/[A-Z]/g, "_$&").toLowerCase(), convertToJson(member)]),
  );
}
