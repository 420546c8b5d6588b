/** Applies a committed change to the members of the genesis that the client reads. The validators have validated it. */

import { areBytesEqual } from "../encoding/bytes.js";
import type { ChangeOperation, UpdateExchange, UpdateValidator } from "../encoding/records.js";
import type { Genesis, MarketConfig } from "./genesis.js";

/** Returns `target` with each of its members that `update` has and does not leave null. */
function mergeMembers<T extends object>(target: T, update: { [Name in keyof T]?: T[Name] | null }): T {
  const names = Object.keys(target) as (keyof T)[];
  return Object.fromEntries(names.map((name) => [name, update[name] ?? target[name]])) as T;
}

function updateValidator(config: Genesis, update: UpdateValidator): Genesis {
  const validators = config.validators.map((validator, index) =>
    index === update.index ? mergeMembers(validator, update) : validator,
  );
  return { ...config, validators };
}

function updateExchange(config: Genesis, update: UpdateExchange): Genesis {
  const markets = [...config.exchange.markets, ...update.addMarkets].map((market) =>
    update.updateMarkets.filter(({ symbol }) => symbol === market.symbol).reduce<MarketConfig>(mergeMembers, market),
  );
  const oracleKeys = [...config.exchange.oracleKeys, ...update.addOracleKeys].filter(
    (key) => !update.removeOracleKeys.some((removedKey) => areBytesEqual(key, removedKey)),
  );
  return { ...config, exchange: { ...config.exchange, markets, oracleKeys } };
}

function applyOperation(config: Genesis, operation: ChangeOperation): Genesis {
  if (operation.type === "update_validator") return updateValidator(config, operation);
  return operation.type === "update_exchange" ? updateExchange(config, operation) : config;
}

export function applyOperations(config: Genesis, operations: ChangeOperation[]): Genesis {
  return operations.reduce(applyOperation, config);
}
