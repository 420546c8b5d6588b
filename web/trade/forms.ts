/** What the page's forms and dialogs share. */

import { getElement, setNotice } from "../common/dom.js";
import { describeError, InvalidInputError, Key, type Scale } from "./client.js";

const MAX_KEY_FILE_BYTES = 4096;

/** `name` names a form `<name>-form`, its notice `<name>-error` and any dialog `<name>-dialog`. */
export class Form {
  readonly element: HTMLFormElement;
  private controller = new AbortController();

  constructor(private readonly name: string) {
    this.element = getElement(`${name}-form`, HTMLFormElement);
    this.element.querySelector("[data-close]")?.addEventListener("click", () => this.dialog.close());
    this.element.closest("dialog")?.addEventListener("close", () => this.controller.abort());
  }

  get dialog(): HTMLDialogElement {
    return getElement(`${this.name}-dialog`, HTMLDialogElement);
  }

  /** For a text area, a list or a radio group, only `value` is valid. */
  getField(name: string): HTMLInputElement {
    return this.element.elements.namedItem(name) as HTMLInputElement;
  }

  readText(name: string): string {
    return this.getField(name).value.trim();
  }

  /** Returns the text of a field, or throws an error that names the field unless `scale` accepts it. */
  readDecimal(name: string, scale: Scale): string {
    const [text, label] = [this.readText(name), this.getField(name).labels?.[0]?.textContent.trim() ?? name];
    if (!text) throw new InvalidInputError(`${label}: enter a number`);
    if (text.includes(","))
      throw new InvalidInputError(`${label}: write ${text} without a comma, and with a point before any decimals`);
    try {
      scale.parseDecimal(text);
    } catch (error) {
      throw new InvalidInputError(label, { cause: error });
    }
    return text;
  }

  /** Like `readDecimal`, but returns undefined for an empty field. */
  readOptionalDecimal(name: string, scale: Scale): string | undefined {
    return this.readText(name) ? this.readDecimal(name, scale) : undefined;
  }

  /** Returns null if no file is selected. The field is cleared, so that the page cannot read the file again. */
  async takeKeyFile(name: string): Promise<Key | null> {
    const file = this.getField(name).files?.[0];
    if (!file) return null;
    this.getField(name).value = "";
    if (file.size > MAX_KEY_FILE_BYTES) {
      throw new InvalidInputError(
        `a key file has at most ${MAX_KEY_FILE_BYTES} bytes, and ${file.name} has ${file.size}`,
      );
    }
    return Key.parseFile(await file.text());
  }

  showError(message: string): void {
    setNotice(`${this.name}-error`, message);
  }

  openDialog(): void {
    this.showError("");
    if (!this.dialog.open) this.dialog.showModal();
  }

  /** Shows an error of `runAction` in the form, whose buttons are disabled until it ends or `signal` is aborted. */
  async runGuarded(runAction: () => Promise<void> | void, signal?: AbortSignal): Promise<void> {
    const buttons = [...this.element.querySelectorAll<HTMLButtonElement>("button:enabled:not([data-close])")];
    const enableButtons = () => buttons.splice(0).forEach((button) => (button.disabled = false));
    signal?.addEventListener("abort", enableButtons);
    this.showError("");
    try {
      const completion = runAction();
      if (completion) for (const button of buttons) button.disabled = true;
      await completion;
    } catch (error) {
      if (!signal?.aborted) this.showError(describeError(error));
    }
    enableButtons();
  }

  /** `signal` is aborted when the form's dialog closes. */
  handleSubmit(runAction: (signal: AbortSignal) => Promise<void> | void): void {
    this.element.onsubmit = (event) => {
      event.preventDefault();
      const { signal } = (this.controller = new AbortController());
      void this.runGuarded(() => runAction(signal), signal);
    };
  }
}

export function createButton(text: string, data: Record<string, string>, isPressed?: boolean): HTMLElement {
  const button = Object.assign(document.createElement("button"), { type: "button", textContent: text });
  Object.assign(button.dataset, data);
  if (isPressed !== undefined) button.setAttribute("aria-pressed", String(isPressed));
  return button;
}
