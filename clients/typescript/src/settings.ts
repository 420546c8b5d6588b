import type { Genesis } from "./chain/genesis.js";
import { describeValue, InvalidInputError } from "./errors.js";

export interface Settings {
  /** How long a request with an order can execute. */
  orderLifetimeMs: number;
  /** How long any other request, or one signed version of a cancel, can execute. */
  requestLifetimeMs: number;
  /** The longest wait for one endpoint. Measured latency shortens it for requests. */
  failoverTimeoutMs: number;
  /** From a request's expiry until its OutcomeUnknownError. */
  outcomeTimeoutMs: number;
  /** From the start of a query until its UnavailableError. */
  queryTimeoutMs: number;
  /** The age, by the local clock, up to which a proof is current. It can be Infinity. */
  maxProofAgeMs: number;
  /** The limit on undecided requests. Requests of only cancels can use twice as many. */
  maxInFlightRequests: number;
}

/** The longest delay of `setTimeout`. */
const MAX_SETTING = 2 ** 31 - 1;

export function resolveSettings(genesis: Genesis, overrides: Partial<Settings>): Settings {
  const commitLatencyMs = 4 * genesis.blockIntervalMs;
  const settings: Settings = {
    orderLifetimeMs: Math.max(3000, commitLatencyMs),
    requestLifetimeMs: 20_000,
    failoverTimeoutMs: Math.max(3000, 2 * commitLatencyMs),
    outcomeTimeoutMs: 30_000,
    queryTimeoutMs: 30_000,
    maxProofAgeMs: 2000 + commitLatencyMs,
    maxInFlightRequests: 10_000,
  };
  for (const [name, value] of Object.entries<number | undefined>(overrides)) {
    if (!Object.hasOwn(settings, name)) throw new InvalidInputError(`unknown option ${describeValue(name)}`);
    if (value === undefined) continue;
    const isUnlimited = name === "maxProofAgeMs" && value === Infinity;
    if (!isUnlimited && !(Number.isInteger(value) && value > 0 && value <= MAX_SETTING)) {
      throw new InvalidInputError(`${name} must be an integer from 1 to ${MAX_SETTING}, got ${describeValue(value)}`);
    }
    settings[name as keyof Settings] = value;
  }
  // A node that lags still accepts this lifetime.
  const maxLifetimeMs = Math.floor(genesis.maxRequestLifetimeMs / 2);
  settings.orderLifetimeMs = Math.min(settings.orderLifetimeMs, maxLifetimeMs);
  settings.requestLifetimeMs = Math.min(settings.requestLifetimeMs, maxLifetimeMs);
  return settings;
}
