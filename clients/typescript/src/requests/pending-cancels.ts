import type { Action } from "../encoding/records.js";
import type { Submission } from "./submission.js";

interface PendingCancel {
  scope: string;
  cancel: Action;
  number: number;
}

/** The latest pending cancel of each scope, in ascending order of their numbers. */
export class PendingCancels {
  private readonly entriesByScope = new Map<string, PendingCancel>();
  /** It also has replaced and removed entries, up to as many as current ones. */
  private entries: PendingCancel[] = [];

  /** Requires a number above all earlier ones. */
  addRequest({ payload, cancels, number }: Submission): void {
    const remaining = cancels === payload.cancels ? undefined : new Set(cancels);
    for (const [scope, cancel] of payload.cancelsByScope) {
      if (remaining && !remaining.has(cancel)) continue;
      const entry = { scope, cancel, number };
      this.entriesByScope.set(scope, entry);
      this.entries.push(entry);
    }
    this.compactEntries();
  }

  removeRequest({ payload, number }: Submission): void {
    for (const scope of payload.cancelsByScope.keys()) {
      if (this.entriesByScope.get(scope)?.number === number) this.entriesByScope.delete(scope);
    }
    this.compactEntries();
  }

  /** Returns the highest number with a cancel that is not repeated, or 0. */
  findLastNumber(isRepeated: (scope: string, cancel: Action) => boolean): number {
    return (
      this.entries.findLast((entry) => this.isCurrent(entry) && !isRepeated(entry.scope, entry.cancel))?.number ?? 0
    );
  }

  private isCurrent(entry: PendingCancel): boolean {
    return this.entriesByScope.get(entry.scope) === entry;
  }

  private compactEntries(): void {
    if (this.entries.length > 2 * this.entriesByScope.size)
      this.entries = this.entries.filter((entry) => this.isCurrent(entry));
  }
}
