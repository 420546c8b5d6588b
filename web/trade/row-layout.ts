import { getElement } from "../common/dom.js";
import type { Cells } from "./portfolio-tables.js";

/** Rows keep their positions for this long after a pointer event over them. */
const HOLD_DURATION_MS = 1000;
/** A finger causes no event before a tap, so its hold must last until the next tap. */
const TOUCH_HOLD_DURATION_MS = 3000;
/** A press within this time after a row has moved was aimed at the previous row in that position. */
const REACTION_TIME_MS = 500;

/** Keeps one row's buttons from moving under a pointer that is aimed at another's. */
export class RowLayout {
  private rows = new Map<string, Cells>();
  private offsetPx: number | undefined;
  /** By key. */
  private moveTimesMs = new Map<string, number>();
  /** When a row last left each position, by index. */
  private vacancyTimesMs: number[] = [];
  private holdEndTimeMs = -Infinity;
  private isPressed = false;

  constructor(private readonly tableId: string) {
    const table = getElement(tableId);
    const holdRows = ({ pointerType }: PointerEvent) =>
      (this.holdEndTimeMs = performance.now() + (pointerType === "touch" ? TOUCH_HOLD_DURATION_MS : HOLD_DURATION_MS));
    for (const type of ["pointermove", "pointerdown", "pointerup"] as const) table.addEventListener(type, holdRows);
    table.addEventListener("pointerdown", () => (this.isPressed = true));
    for (const type of ["pointerup", "pointercancel", "contextmenu"])
      addEventListener(type, () => (this.isPressed = false));
  }

  hasMovedRecently(key: string): boolean {
    return performance.now() - (this.moveTimesMs.get(key) ?? -Infinity) < REACTION_TIME_MS;
  }

  clearRows(): void {
    [this.rows, this.offsetPx] = [new Map<string, Cells>(), undefined];
    this.moveTimesMs.clear();
    this.vacancyTimesMs = [];
  }

  /** Returns the rows to show, by key. During a hold, removed rows remain and new ones are appended. */
  arrangeRows(currentRows: Map<string, Cells>): Map<string, Cells> {
    const isHeld = this.isPressed || performance.now() < this.holdEndTimeMs;
    const rows = isHeld ? new Map([...this.rows, ...currentRows]) : currentRows;
    const previousKeys = [...this.rows.keys()];
    // A notice above the table moves all of it.
    const offsetPx = getElement(this.tableId).parentElement?.offsetTop;
    const getMoveTime = (key: string, index: number) => {
      const isAppended = index >= previousKeys.length && !this.rows.has(key);
      const hasMoved =
        (!isAppended && key !== previousKeys[index]) || (previousKeys.length > 0 && offsetPx !== this.offsetPx);
      if (hasMoved) return performance.now();
      return (isAppended ? this.vacancyTimesMs[index] : this.moveTimesMs.get(key)) ?? -Infinity;
    };
    for (let index = rows.size; index < previousKeys.length; ++index) this.vacancyTimesMs[index] = performance.now();
    this.moveTimesMs = new Map([...rows.keys()].map((key, index) => [key, getMoveTime(key, index)]));
    [this.rows, this.offsetPx] = [rows, offsetPx];
    return rows;
  }
}
