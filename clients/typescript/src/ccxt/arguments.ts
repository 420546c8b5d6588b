/** Checks the arguments of ccxt's methods. As in the base class, null is equivalent to undefined. */

import * as ccxt from "ccxt";
import { describeValue } from "../errors.js";

/** Both times are inclusive. */
export interface Range {
  since: number | undefined;
  until: number;
  limit: number;
}

export interface RangeParameters {
  until?: number;
}

export interface OrderIdParameters {
  clientOrderId?: string | number | bigint;
}

export function isAbsent(value: unknown): value is null | undefined {
  return value === undefined || value === null;
}

/** Returns the members of `parameters` that have a value. */
export function parseParameters<T extends object>(parameters: T | null | undefined): Partial<T> {
  if (isAbsent(parameters)) return {};
  if (typeof parameters !== "object")
    throw new ccxt.BadRequest(`furrow: params must be an object, got ${describeValue(parameters)}`);
  return Object.fromEntries(Object.entries(parameters).filter(([, value]) => !isAbsent(value))) as Partial<T>;
}

/** An ignored parameter could leave an order without its protection or a list unfiltered, so any unknown one is an error. */
export function rejectParameters(parameters: object | undefined): void {
  const names = Object.keys(parseParameters(parameters));
  if (names.length > 0)
    throw new ccxt.NotSupported(`furrow: this call does not support the parameters ${names.join(", ")}`);
}

/** Returns `value`, which ccxt's rounding accepts only as a finite number or its text. */
export function checkNumber<T>(name: string, value: T): NonNullable<T> {
  const isNumeric = typeof value === "number" || (typeof value === "string" && value.trim() !== "");
  if (isNumeric && Number.isFinite(Number(value))) return value;
  throw new ccxt.BadRequest(`furrow: ${name} must be a number, got ${describeValue(value)}`);
}

export function checkBoolean(name: string, value: unknown): void {
  if (value !== undefined && typeof value !== "boolean")
    throw new ccxt.BadRequest(`furrow: ${name} must be true or false, got ${describeValue(value)}`);
}

export function parseMilliseconds(name: string, value: unknown): number {
  const milliseconds = Number(checkNumber(name, value));
  if (milliseconds >= 0 && milliseconds <= Number.MAX_SAFE_INTEGER) return milliseconds;
  throw new ccxt.BadRequest(`furrow: ${name} must be from 0 to 2^53 - 1 ms, got ${describeValue(value)}`);
}

export function parseLimit(limit: unknown, defaultLimit: number): number {
  if (isAbsent(limit)) return defaultLimit;
  const count = Number(checkNumber("limit", limit));
  if (Number.isSafeInteger(count) && count > 0) return count;
  throw new ccxt.BadRequest(`furrow: limit must be a positive integer, got ${describeValue(limit)}`);
}

export function parseRange(since: ccxt.Int, limit: number, params: RangeParameters | undefined): Range {
  const { until = Infinity, ...unknownParameters } = parseParameters(params);
  rejectParameters(unknownParameters);
  return {
    since: isAbsent(since) ? undefined : Math.ceil(parseMilliseconds("since", since)),
    until: until >= Number.MAX_SAFE_INTEGER ? Infinity : Math.floor(parseMilliseconds("until", until)),
    limit,
  };
}

export function parseOrderId(id: string | number | bigint): bigint {
  const isInexact = typeof id === "number" && !Number.isSafeInteger(id);
  if (isInexact || !/^\d{1,20}$/.test(String(id)) || BigInt(id) >= 2n ** 64n) {
    throw new ccxt.InvalidOrder(`furrow: an order id is a decimal integer below 2^64, got ${describeValue(id)}`);
  }
  return BigInt(id);
}

/** The base class's `...WithClientOrderId` methods pass an empty `id` and `params.clientOrderId`. */
export function selectOrderId(id: ccxt.Str, params: OrderIdParameters | undefined): bigint {
  const { clientOrderId, ...unknownParameters } = parseParameters(params);
  rejectParameters(unknownParameters);
  const orderId = parseOrderId(clientOrderId ?? id ?? "");
  if (!isAbsent(id) && id !== "" && parseOrderId(id) !== orderId)
    throw new ccxt.InvalidOrder(`furrow: an order's id is its clientOrderId, got ${id} and ${orderId}`);
  return orderId;
}
