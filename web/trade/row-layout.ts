import { getElement } from "../common/dom.js";
import type { Cells } from "./portfolio-tables.js";

/** Rows keep their positions for this long after a pointer event over them. */
const HOLD_DURATION_MS = 1000;
/** A press within this time after rows have moved was aimed at their earlier positions. */
const REACTION_TIME_MS = 500;

/** Keeps one row's buttons from moving under a pointer that is aimed at another's. */
export class RowLayout {
  private rows = new Map<string, Cells>();
  private offsetPx: number | undefined;
  private moveTimeMs = -Infinity;
  private pointerTimeMs = -Infinity;
  private isPressed = false;

  constructor(private readonly tableId: string) {
    const table = getElement(tableId);
    for (const type of ["pointermove", "pointerdown", "pointerup"])
      table.addEventListener(type, () => (this.pointerTimeMs = performance.now()));
    table.addEventListener("pointerdown", () => (this.isPressed = true));
    for (const type of ["pointerup", "pointercancel", "contextmenu"])
      addEventListener(type, () => (this.isPressed = false));
  }

  get hasMovedRecently(): boolean {
    return performance.now() - this.moveTimeMs < REACTION_TIME_MS;
  }

  clearRows(): void {
    [this.rows, this.offsetPx, this.moveTimeMs] = [new Map<string, Cells>(), undefined, -Infinity];
  }

  /** Returns the rows to show, by key. During a hold, removed rows remain and new ones are appended. */
  arrangeRows(currentRows: Map<string, Cells>): Map<string, Cells> {
    const isHeld = this.isPressed || performance.now() - this.pointerTimeMs < HOLD_DURATION_MS;
    const rows = isHeld ? new Map([...this.rows, ...currentRows]) : currentRows;
    const keys = [...rows.keys()];
    // A notice above the table moves all of it.
    const offsetPx = getElement(this.tableId).parentElement?.offsetTop;
    if ([...this.rows.keys()].some((key, index) => key !== keys[index] || offsetPx !== this.offsetPx))
      this.moveTimeMs = performance.now();
    [this.rows, this.offsetPx] = [rows, offsetPx];
    return rows;
  }
}
