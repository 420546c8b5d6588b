/** What the page's forms and dialogs share. */

import { getElement, setNotice } from "../common/dom.js";
import { describeError, InvalidInputError, Key } from "./client.js";

const MAX_KEY_FILE_BYTES = 4096;

/** `name` names a form `<name>-form`, its notice `<name>-error` and any dialog `<name>-dialog`. */
export class Form {
  readonly element: HTMLFormElement;

  constructor(private readonly name: string) {
    this.element = getElement(`${name}-form`, HTMLFormElement);
    this.element.querySelector("[data-close]")?.addEventListener("click", () => this.dialog.close());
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

  /** Shows an error of `runAction` in the form, whose buttons are disabled until it ends. */
  async runGuarded(runAction: () => Promise<void> | void): Promise<void> {
    const buttons = [...this.element.querySelectorAll<HTMLButtonElement>("button:enabled:not([data-close])")];
    this.showError("");
    try {
      const completion = runAction();
      if (completion) for (const button of buttons) button.disabled = true;
      await completion;
    } catch (error) {
      this.showError(describeError(error));
    }
    for (const button of buttons) button.disabled = false;
  }

  handleSubmit(runAction: () => Promise<void> | void): void {
    this.element.onsubmit = (event) => {
      event.preventDefault();
      void this.runGuarded(runAction);
    };
  }
}

/** Calls `handleClick` with the `data-*` attributes of a clicked descendant of the element `id` that has `attribute`. */
export function handleClicks(id: string, attribute: string, handleClick: (data: DOMStringMap) => void): void {
  getElement(id).addEventListener("click", ({ target }) => {
    const element = target instanceof Element ? target.closest<HTMLElement>(`[data-${attribute}]`) : null;
    if (element) handleClick(element.dataset);
  });
}

export function createButton(text: string, data: Record<string, string>, isPressed?: boolean): HTMLElement {
  const button = Object.assign(document.createElement("button"), { type: "button", textContent: text });
  Object.assign(button.dataset, data);
  if (isPressed !== undefined) button.setAttribute("aria-pressed", String(isPressed));
  return button;
}
