import { getElement, setContent, setNotice } from "../common/dom.js";
import { createSummary, type Entry, mayHaveTakenEffect } from "./activity.js";
import { type Action, areBytesEqual, bytesToHex, type Client, InvalidInputError, parseDestination } from "./client.js";
import { formatAmount } from "./figures.js";
import { Form } from "./forms.js";
import type { Signer } from "./signer.js";

interface Withdrawal {
  action: Action;
  description: string;
}

/** A withdrawal is sent only as reviewed. The dialog then stays open, and shows its outcome. */
export class WithdrawalForm {
  private readonly form = new Form("withdrawal");
  private review: Withdrawal | null = null;
  private entry: Entry | null = null;

  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
  ) {
    const { form } = this;
    getElement("open-withdrawal").onclick = () => {
      this.review = null;
      form.openDialog();
    };
    form.element.oninput = ({ target }) => {
      if (target !== form.getField("ownerFile")) this.review = null;
    };
    form.handleSubmit(() => {
      this.review = this.readWithdrawal();
      if (this.entry?.status !== "outcome unknown") this.entry = null;
      this.showForm();
    });
    getElement("confirm-withdrawal").onclick = () => void form.runGuarded(() => this.sendWithdrawal());
  }

  showForm(): void {
    setNotice("withdrawal-review", this.review ? `${this.review.description}. This cannot be undone.` : "");
    getElement("review-withdrawal").hidden = this.review !== null;
    getElement("confirm-withdrawal").hidden = this.review === null;
    setContent("withdrawal-outcome", ...createSummary(this.entry));
  }

  private readWithdrawal(): Withdrawal {
    const { client, form } = this;
    const amount = client.collateral.parseDecimal(form.readDecimal("amount", client.collateral));
    const [text, isText] = [form.readText("destination"), form.readText("format") === "text"];
    const prefix = `Withdraw ${formatAmount(client, amount)} to`;
    if (!text) return { action: { type: "withdraw", amount }, description: `${prefix} the owner key` };
    const destination = parseDestination(isText ? `text:${text}` : `0x${text.replace(/^0x/i, "")}`);
    const isOwner = client.owner && areBytesEqual(destination, client.owner);
    const name = isText ? `the text "${text}"` : `${isOwner ? "the owner key " : ""}0x${bytesToHex(destination)}`;
    return {
      action: { type: "withdraw_to", amount, destination },
      description: `${prefix} ${name} (${destination.length} bytes)`,
    };
  }

  private async sendWithdrawal(): Promise<void> {
    const { client, form, review } = this;
    if (!review) return;
    const ownerKey = await form.takeKeyFile("ownerFile");
    if (!ownerKey || !client.owner || !areBytesEqual(ownerKey.publicKey, client.owner)) {
      throw new InvalidInputError("select the key file of this account's owner");
    }
    const { entry, completion } = this.signer.sendAction(review.description, review.action, ownerKey);
    [this.entry, this.review] = [entry, null];
    await completion;
    if (mayHaveTakenEffect(entry)) form.element.reset();
  }
}
