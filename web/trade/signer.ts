/** Sends the account's requests, and finds their outcomes. */

import type { AccountData } from "./account-data.js";
import { type Entry, logRequest, type Receipt } from "./activity.js";
import {
  type Account,
  type Action,
  areBytesEqual,
  Client,
  type ClientOptions,
  InvalidInputError,
  type Key,
  OutcomeUnknownError,
  type Result,
  UnavailableError,
} from "./client.js";
import { areCredentialsStored, type Credentials } from "./storage.js";

const RETRY_INTERVAL_MS = 1000;
/** In a request id (docs/encoding.md). */
const EXPIRY_OFFSET = 16;
const CANCEL_TYPES: Action["type"][] = ["cancel_order", "cancel_trigger_order", "cancel_all"];

function readExpiryMs(requestId: Uint8Array): number {
  return Number(new DataView(requestId.buffer, requestId.byteOffset).getBigUint64(EXPIRY_OFFSET));
}

export async function executeAsOwner(options: ClientOptions, key: Key, action: Action): Promise<Result> {
  const ownerClient = new Client({ ...options, key });
  try {
    return await ownerClient.executeActions(action);
  } finally {
    ownerClient.close();
  }
}

export function hasTradeKey(account: Account, { tradeKey }: Credentials): boolean {
  return account.tradeKeys.some((key) => areBytesEqual(key, tradeKey.publicKey));
}

/**
 * Searches the blocks with events of `account`, which is a state before the request, up to the time `deadlineMs`.
 * The account's stream has no gaps, so null proves that the request had no effect.
 */
async function findReceipt(
  client: Client,
  account: Account,
  requestIds: Uint8Array[],
  deadlineMs: number,
): Promise<Receipt | null> {
  for (let cursor = { height: account.height + 1n, lastSequence: account.lastSequence }; ;) {
    try {
      for await (const update of await client.openAccountStream({ cursor })) {
        if (update.timeMs > deadlineMs) return null;
        if (update.events.length > 0) {
          const block = await client.fetchBlock(update.height);
          if (!block) throw new UnavailableError(`the node lacks the block at height ${update.height}`);
          const receipt = block.receipts.find(
            ({ requestId }) => requestId && requestIds.some((id) => areBytesEqual(id, requestId)),
          );
          if (receipt) return { height: block.height, events: receipt.events };
        }
        cursor = update.cursor;
      }
    } catch {
      // The outcome stays unknown until a node answers.
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}

export class Signer {
  /** It is open only while the trade key is authorized, so that no retry executes after a later authorization. */
  private tradeClient: Client | undefined;

  /** `client` only reads. `data` is null without an account. */
  constructor(
    private readonly options: ClientOptions,
    private readonly client: Client,
    private readonly credentials: Credentials,
    private readonly data: AccountData | null,
  ) {}

  /** Takes each proven state of the account. */
  updateAuthorization(account: Account | null): void {
    if (!account || !hasTradeKey(account, this.credentials)) {
      this.tradeClient?.close();
      this.tradeClient = undefined;
    } else if (!this.tradeClient) {
      this.tradeClient = new Client({ ...this.options, key: this.credentials.tradeKey, owner: account.owner });
      // This downloads the epochs, which would otherwise use up the first order's lifetime.
      this.tradeClient.fetchMarket(0).catch(() => undefined);
    }
  }

  /** Returns why the trade key cannot sign, or "". */
  describeBlocker(): string {
    const portfolio = this.data?.portfolio.value;
    if (!this.data) return "Connect an account to trade.";
    if (!portfolio) return "The account is being loaded.";
    if (!portfolio.account) return "This owner key has no account. Deposit collateral first.";
    if (!areCredentialsStored(this.options.genesis, this.credentials)) return "Another tab has changed the keys.";
    return this.tradeClient ? "" : "This browser's trade key is not authorized. See Keys.";
  }

  /** Logs the request. `completion` resolves with its first outcome, which can be unknown. */
  sendAction(
    description: string,
    action: Action | Promise<Action>,
    ownerKey?: Key,
  ): { entry: Entry; completion: Promise<void> } {
    const request = logRequest(this.client, description);
    const account = this.data?.portfolio.value?.account;
    const execute = async () => {
      let renewalDeadlineMs = 0;
      try {
        const readyAction = await action;
        const execution = this.executeAction(readyAction, ownerKey);
        if (CANCEL_TYPES.includes(readyAction.type))
          renewalDeadlineMs = Date.now() + this.options.genesis.maxRequestLifetimeMs;
        request.reportReceipt(await execution);
      } catch (error) {
        request.reportError(error);
        if (!(error instanceof OutcomeUnknownError) || !account) return;
        const deadlineMs = Math.max(renewalDeadlineMs, ...error.requestIds.map(readExpiryMs));
        void findReceipt(this.client, account, error.requestIds, deadlineMs).then(request.reportReceipt);
      }
    };
    return { entry: request.entry, completion: execute() };
  }

  private executeAction(action: Action, ownerKey: Key | undefined): Promise<Result> {
    if (ownerKey) return executeAsOwner(this.options, ownerKey, action);
    const blocker = this.describeBlocker();
    if (blocker || !this.tradeClient) throw new InvalidInputError(`nothing was sent. ${blocker}`);
    return this.tradeClient.executeActions(action);
  }
}
