import { waitWhileVisible } from "../common/dom.js";
import { type Account, type Client, deriveSubaccountKey, FIRST_ISOLATED_SUBACCOUNT } from "./client.js";

const INTERVAL_MS = 1000;
/** A subaccount outlasts its position, so each round checks only this many of those without one. */
const EMPTY_SUBACCOUNTS_PER_ROUND = 8;

export interface IsolatedAccounts {
  /** Those with a position, by ascending index. */
  accounts: Account[];
  /** The indexes of those that have been fetched. */
  checkedIndexes: number[];
}

export function listIsolatedIndexes(account: Account | null | undefined): number[] {
  return account?.subaccounts.filter((index) => index >= FIRST_ISOLATED_SUBACCOUNT) ?? [];
}

/** Polls the isolated subaccounts of the account that `getParent` returns. */
export async function* followIsolatedAccounts(
  client: Client,
  getParent: () => Account | null | undefined,
): AsyncGenerator<IsolatedAccounts, never> {
  /** From the least recently fetched. */
  const subaccounts = new Map<number, Account | null>();
  const hasPosition = (index: number) => Boolean(subaccounts.get(index)?.positions.length);
  for (;;) {
    const parent = getParent();
    const indexes = listIsolatedIndexes(parent);
    const candidates = [...indexes.filter((index) => !subaccounts.has(index)), ...subaccounts.keys()];
    const emptyIndexes = candidates.filter((index) => !hasPosition(index)).slice(0, EMPTY_SUBACCOUNTS_PER_ROUND);
    await Promise.all(
      [...indexes.filter(hasPosition), ...emptyIndexes].map(async (index) => {
        const account = parent ? await client.fetchAccount(deriveSubaccountKey(parent.owner, index)) : null;
        subaccounts.delete(index);
        subaccounts.set(index, account);
      }),
    );
    yield {
      accounts: indexes.filter(hasPosition).flatMap((index) => subaccounts.get(index) ?? []),
      checkedIndexes: [...subaccounts.keys()],
    };
    await waitWhileVisible(INTERVAL_MS);
  }
}
