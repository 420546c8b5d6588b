/** The genesis file: the only input that the client trusts. */

import { bytesToHex } from "../encoding/bytes.js";
import { convertJson, type Parsed, parseJsonText } from "../encoding/json.js";
import { isObject } from "../encoding/types.js";
import { describeError, InvalidInputError, ProtocolError } from "../errors.js";
import { computeDigest } from "./digests.js";

const FORMAT_VERSIONS = [2, 3, 4, 5];

const MARKET_SHAPE = {
  symbol: "string",
  priceDecimals: "u8",
  quantityDecimals: "u8",
  initialPrice: "u32",
  initialMarginPpm: "i32",
  maintenanceMarginPpm: "i32",
  makerFeePpm: "i32",
  takerFeePpm: "i32",
} as const;

/** The parameters that the client needs. Every supported format version has those that are not optional. */
const GENESIS_SHAPE = {
  chainName: "string",
  validators: [{ name: "string", publicKey: "bytes32" }],
  blockIntervalMs: "u32",
  maxClockSkewMs: "u32",
  maxRequestLifetimeMs: "u32",
  exchange: {
    collateralDecimals: "u8",
    markets: [MARKET_SHAPE],
    oracleKeys: "bytes32[]",
    isInitialPriceTradable: "bool",
    limits: { maxActionsPerSecond: "u32" },
    resourcePrices: {
      entryFeeMicros: "u64",
      equityPerOrderMicros: "u64",
      minPositionMarginMicros: "u64",
      collateralPerActionRateMicros: "u64",
      minNotionalMicros: "u64?",
      dustNotionalMicros: "u64?",
    },
  },
} as const;

export type MarketConfig = Parsed<typeof MARKET_SHAPE>;
export type Genesis = Parsed<typeof GENESIS_SHAPE> & { chainId: Uint8Array };

/** Parses the text of genesis.json. Pass `expectedChainId`, in hexadecimal, if its source is not trusted. */
export function parseGenesis(text: string, expectedChainId?: string): Genesis {
  try {
    const json = parseJsonText(text);
    const stated = convertJson({ formatVersion: "u32", chainId: "string?" } as const, json);
    if (!FORMAT_VERSIONS.includes(stated.formatVersion)) {
      throw new ProtocolError(`format_version ${stated.formatVersion} is not one of ${FORMAT_VERSIONS.join(", ")}`);
    }
    const canonicalText = JSON.stringify({ ...(json as object), chain_id: undefined }, canonicalizeMember);
    const chainId = computeDigest(
      "genesis",
      Uint8Array.of(stated.formatVersion),
      new TextEncoder().encode(canonicalText),
    );
    for (const expected of [stated.chainId ?? undefined, expectedChainId]) {
      if (expected !== undefined && expected.toLowerCase() !== bytesToHex(chainId)) {
        throw new ProtocolError(`its content has chain_id ${bytesToHex(chainId)}, expected ${expected}`);
      }
    }
    return { ...convertJson(GENESIS_SHAPE, json), chainId };
  } catch (error) {
    throw new InvalidInputError(`invalid genesis file: ${describeError(error)}`);
  }
}

function canonicalizeMember(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new ProtocolError(`${name}: expected a safe integer or a decimal string, got ${value}`);
  }
  if (!isObject(value)) return value;
  return Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1)));
}
