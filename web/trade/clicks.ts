/** Makes a click apply once, and to the control as it was at the press. */

import { getElement } from "../common/dom.js";

/** The default limit of desktop systems. Touch screens report no click count, so `detail` does not suffice. */
const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_DISTANCE_PX = 10;

function findAncestor({ target }: Event, selector: string): HTMLElement | null {
  return target instanceof Element ? target.closest<HTMLElement>(selector) : null;
}

/** The first click on a button can move another control, or a dialog's background, under the second. */
export function suppressRepeatedClicks(): void {
  let buttonClick: MouseEvent | null = null;
  let isRepeated = false;
  const suppressEvent = (event: MouseEvent) => {
    // A click without a count comes from the keyboard or from a script.
    if (event.detail === 0) return;
    if (event.type === "mousedown") {
      isRepeated =
        buttonClick !== null &&
        (event.detail > 1 || event.timeStamp - buttonClick.timeStamp < DOUBLE_CLICK_INTERVAL_MS) &&
        Math.hypot(event.pageX - buttonClick.pageX, event.pageY - buttonClick.pageY) < DOUBLE_CLICK_DISTANCE_PX;
    }
    if (isRepeated) {
      event.preventDefault();
      event.stopPropagation();
    } else if (event.type === "click") {
      buttonClick = findAncestor(event, "button") && event;
    }
  };
  for (const type of ["mousedown", "click"] as const) addEventListener(type, suppressEvent, { capture: true });
  addEventListener("input", () => (buttonClick = null));
}

/**
 * Calls `handleClick` with the `data-*` attributes of a clicked descendant of the element `id` that has `attribute`.
 * They are those of the press, because a redraw can change them before the release.
 */
export function handleClicks(id: string, attribute: string, handleClick: (data: DOMStringMap) => void): void {
  const selector = `[data-${attribute}]:not(:disabled)`;
  let press: { element: HTMLElement; data: DOMStringMap } | null = null;
  const readTarget = (event: Event) => {
    const element = findAncestor(event, selector);
    return element && { element, data: Object.fromEntries(Object.entries(element.dataset)) };
  };
  getElement(id).addEventListener("pointerdown", (event) => (press = readTarget(event)));
  getElement(id).addEventListener("click", (event) => {
    const target = readTarget(event);
    // A browser adjusts the target of a tap to a nearby control.
    const origin = event.detail === 0 || (event.pointerType === "touch" && !press) ? target : press;
    if (origin && origin.element === target?.element) handleClick(origin.data);
  });
}
