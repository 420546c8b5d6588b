/** The account's figures, and the dialogs that need its owner key. */

import { type Child, getElement, setContent, setNotice } from "../common/dom.js";
import type { AccountData } from "./account-data.js";
import { trackRequest } from "./activity.js";
import {
  type Account,
  type Action,
  areBytesEqual,
  bytesToHex,
  checkResult,
  Client,
  type ClientOptions,
  hexToBytes,
  InvalidInputError,
  type Key,
  parseDestination,
  type Result,
} from "./client.js";
import { createFigures, createSigned, formatAmount, formatRoundedAmount } from "./figures.js";
import { Form } from "./forms.js";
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
  private readonly withdrawalForm = new Form("withdrawal");

  constructor(
    private readonly options: ClientOptions,
    private readonly client: Client,
    private readonly credentials: Credentials,
    private readonly data: AccountData | null,
  ) {
    const { accountForm, withdrawalForm } = this;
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
    getElement("open-withdrawal").onclick = () => withdrawalForm.openDialog();
    accountForm.handleSubmit(() => this.connectAccount());
    withdrawalForm.handleSubmit(() => this.withdrawCollateral());
  }

  /** Returns why the trade key cannot sign, or "". */
  describeBlocker(): string {
    const portfolio = this.data?.portfolio.value;
    if (!this.data) return "Connect an account to trade.";
    if (!portfolio) return "The account is being loaded.";
    if (!portfolio.account) return "This owner key has no account. Deposit collateral first.";
    return this.isAuthorized(portfolio.account) ? "" : "This browser's trade key is not authorized. See Keys.";
  }

  showAccount(): void {
    const account = this.data?.portfolio.value?.account;
    setNotice("account-notice", this.describeBlocker());
    setContent(
      "account",
      ...(account ? createFigures({ "Account id": String(account.id), ...describeAccount(this.client, account) }) : []),
    );
    getElement("open-withdrawal").hidden = !account;
  }

  private isAuthorized(account: Account): boolean {
    return account.tradeKeys.some((key) => areBytesEqual(key, this.credentials.tradeKey.publicKey));
  }

  private async executeAsOwner(key: Key, action: Action): Promise<Result> {
    const ownerClient = new Client({ ...this.options, key });
    try {
      return await ownerClient.executeActions(action);
    } finally {
      ownerClient.close();
    }
  }

  private async connectAccount(): Promise<void> {
    const ownerKey = await this.accountForm.takeKeyFile("ownerFile");
    const owner = ownerKey?.publicKey ?? parsePublicKey(this.accountForm.readText("owner"));
    const account = await this.client.fetchAccount(owner);
    if (!account) throw new InvalidInputError(`The key ${bytesToHex(owner)} has no account. Deposit collateral first.`);
    if (ownerKey && !this.isAuthorized(account)) {
      checkResult(
        await this.executeAsOwner(ownerKey, { type: "add_trade_key", tradeKey: this.credentials.tradeKey.publicKey }),
      );
    }
    saveOwner(this.options.genesis, owner);
    location.reload();
  }

  private async withdrawCollateral(): Promise<void> {
    const { client, withdrawalForm: form } = this;
    const amount = client.collateral.parseDecimal(form.readText("amount"));
    const destinationText = form.readText("destination");
    const action: Action = destinationText
      ? { type: "withdraw_to", amount, destination: parseDestination(destinationText) }
      : { type: "withdraw", amount };
    const ownerKey = await form.takeKeyFile("ownerFile");
    if (!ownerKey || !client.owner || !areBytesEqual(ownerKey.publicKey, client.owner)) {
      throw new InvalidInputError("select the key file of this account's owner");
    }
    void trackRequest(
      client,
      `Withdraw ${formatAmount(client, amount)} to ${destinationText || "the owner key"}`,
      this.executeAsOwner(ownerKey, action),
    );
    form.element.reset();
    form.dialog.close();
  }
}
