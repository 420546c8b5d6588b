/** The API writes an integer beyond 2^53 as a decimal string. */
export type Integer = number | bigint | string;

export const PPM_DECIMALS_OF_PERCENT = 4;

const PAUSE_CAUSES: Record<string, string> = {
  stale: "its oracle price is stale",
  mark_lagging: "its mark price is moving to the oracle price",
  disputed: "one oracle reports a price gap that the others have not answered",
  halted: "the operators have halted it",
};

/** Returns why the market with this `state` is paused, or "". A delisted market does not count as paused. */
export function describePause(state: { status: string } | null | undefined): string {
  if (!state || state.status === "active" || state.status === "delisted") return "";
  return PAUSE_CAUSES[state.status] ?? `its status is ${state.status}`;
}

/** Returns what restricts trading in a market, or "". `delistingTimeMs` is 0 without a delisting. */
export function describeRestrictions(status: string, delistingTimeMs: Integer): string {
  const cause = describePause({ status });
  if (status === "delisted") return "Delisted: the market takes no orders, and its positions are closed.";
  const rule =
    status === "halted"
      ? "Orders can only be cancelled."
      : "Orders can rest and be cancelled, but one that would trade gets market_stale.";
  const delisting =
    Number(delistingTimeMs) > 0 &&
    `Only reduce-only orders are accepted, and all positions are closed at ${formatDateTime(Number(delistingTimeMs))}.`;
  return [cause && `Paused: ${cause}. ${rule}`, delisting].filter(Boolean).join(" ");
}

export function formatDecimal(value: Integer, decimalCount = 0): string {
  const integer = BigInt(value);
  const magnitude = integer < 0n ? -integer : integer;
  const scale = 10n ** BigInt(decimalCount);
  const fraction = decimalCount > 0 ? `.${String(magnitude % scale).padStart(decimalCount, "0")}` : "";
  return `${integer < 0n ? "−" : ""}${(magnitude / scale).toLocaleString("en-US")}${fraction}`;
}

export function formatMicroseconds(microseconds: number): string {
  if (microseconds >= 10_000_000) return formatDuration(microseconds / 1000);
  return `${(microseconds / 1000).toFixed(microseconds < 10_000 ? 1 : 0)} ms`;
}

export function formatDuration(milliseconds: number): string {
  const seconds = milliseconds / 1000;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-CA", { dateStyle: "short" });

/** The local time of day, or the date if that is not today. */
export function formatTime(unixMs: number | bigint): string {
  const date = DATE_FORMAT.format(Number(unixMs));
  return date === DATE_FORMAT.format(Date.now()) ? TIME_FORMAT.format(Number(unixMs)) : date;
}

export function formatDateTime(unixMs: number | bigint): string {
  return `${DATE_FORMAT.format(Number(unixMs))} ${TIME_FORMAT.format(Number(unixMs))}`;
}
