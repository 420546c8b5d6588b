/** The account's figures, and the dialog that connects it. */

import { type Child, getElement, setContent, setNotice } from "../common/dom.js";
import type { AccountData } from "./account-data.js";
import {
  type Account,
  bytesToHex,
  checkResult,
  type Client,
  type ClientOptions,
  hexToBytes,
  InvalidInputError,
} from "./client.js";
import { createFigures, createSigned, formatRoundedAmount } from "./figures.js";
import { Form } from "./forms.js";
import { executeAsOwner, hasTradeKey, type Signer } from "./signer.js";
import { type Credentials, deleteCredentials, IS_SERVED, saveOwner } from "./storage.js";

const UNLIMITED_LOSS_PPM = 1_000_000;

export function parsePublicKey(text: string): Uint8Array {
  if (!/^[\da-f]{64}$/i.test(text)) throw new InvalidInputError("a public key has 64 hexadecimal digits");
  return hexToBytes(text);
}

export function describeAccount(client: Client, account: Account): Record<string, Child> {
  const profit = account.equity - account.collateral;
  return {
    Equity: formatRoundedAmount(client, account.equity),
    Collateral: formatRoundedAmount(client, account.collateral),
    "Unrealized profit": createSigned(profit, formatRoundedAmount(client, profit)),
    "Margin in use": formatRoundedAmount(client, account.initialMargin + account.orderMargin),
    "Maintenance margin": formatRoundedAmount(client, account.maintenanceMargin),
    Withdrawable: formatRoundedAmount(client, account.withdrawableAmount),
    "Trade keys' loss budget":
      account.tradeKeyLossLimitPpm >= UNLIMITED_LOSS_PPM
        ? "no limit"
        : formatRoundedAmount(client, account.tradeKeyLossBudget),
  };
}

export class AccountView {
  private readonly accountForm = new Form("account");

  constructor(
    private readonly options: ClientOptions,
    private readonly client: Client,
    private readonly credentials: Credentials,
    private readonly data: AccountData | null,
    private readonly signer: Signer,
  ) {
    const { accountForm } = this;
    for (const warning of document.querySelectorAll<HTMLElement>("[data-served]")) warning.hidden = !IS_SERVED;
    setContent(
      "authorize-command",
      `furrow order add-trade-key --key OWNER_KEY_FILE --trade-key ${bytesToHex(credentials.tradeKey.publicKey)}`,
    );
    setContent("open-account", credentials.owner ? "Keys" : "Connect");
    accountForm.getField("owner").value = credentials.owner ? bytesToHex(credentials.owner) : "";
    getElement("forget-account").hidden = !credentials.owner;
    getElement("forget-account").onclick = () => {
      deleteCredentials(options.genesis);
      location.reload();
    };
    getElement("open-account").onclick = () => accountForm.openDialog();
    accountForm.handleSubmit((signal) => this.connectAccount(signal));
  }

  showAccount(): void {
    const account = this.data?.portfolio.value?.account;
    setNotice("account-notice", this.signer.describeBlocker());
    setContent(
      "account",
      ...(account ? createFigures({ "Account id": String(account.id), ...describeAccount(this.client, account) }) : []),
    );
    getElement("open-withdrawal").hidden = !account;
  }

  private async connectAccount(signal: AbortSignal): Promise<void> {
    const ownerKey = await this.accountForm.takeKeyFile("ownerFile");
    const owner = ownerKey?.publicKey ?? parsePublicKey(this.accountForm.readText("owner"));
    const account = await this.client.fetchAccount(owner);
    if (!account) throw new InvalidInputError(`The key ${bytesToHex(owner)} has no account. Deposit collateral first.`);
    signal.throwIfAborted();
    if (ownerKey && !hasTradeKey(account, this.credentials)) {
      const action = { type: "add_trade_key", tradeKey: this.credentials.tradeKey.publicKey } as const;
      checkResult(await executeAsOwner(this.options, ownerKey, action));
      signal.throwIfAborted();
    }
    saveOwner(this.options.genesis, owner);
    location.reload();
  }
}
