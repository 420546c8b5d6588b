import assert from "node:assert/strict";
import { furrow } from "furrow-client/ccxt";
import { Key } from "../../dist/index.js";
import { endpoints, openFundedClient, readLocalnetFile } from "./support.js";

export const options = {
  endpoints,
  chainId: JSON.parse(readLocalnetFile("genesis.json")).chain_id,
  settings: { orderLifetimeMs: 30_000 },
};

export function openExchange(context, config) {
  const exchange = new furrow({ options, ...config });
  context.after(() => exchange.close());
  return exchange;
}

/** Returns a ccxt instance and a client of one new account. */
export async function openFundedAccount(context) {
  const key = await Key.generateRandom();
  const client = await openFundedClient(context, { key });
  return { client, exchange: openExchange(context, { privateKey: JSON.parse(key.formatFile()).private_key }) };
}

export async function openFundedExchange(context) {
  return (await openFundedAccount(context)).exchange;
}

export function assertMembers(actual, expected) {
  assert.deepEqual(Object.fromEntries(Object.keys(expected).map((name) => [name, actual[name]])), expected);
  assert.doesNotThrow(() => JSON.stringify(actual));
}
