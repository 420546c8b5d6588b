// Strings become text nodes, so a name from the genesis file is never parsed as markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

// `value` is a number, a BigInt, or the decimal string that the API uses beyond 2^53.
export function formatDecimal(value, decimalCount = 0) {
  const integer = BigInt(value);
  const magnitude = integer < 0n ? -integer : integer;
  const scale = 10n ** BigInt(decimalCount);
  const fraction = decimalCount > 0 ? `.${String(magnitude % scale).padStart(decimalCount, "0")}` : "";
  return `${integer < 0n ? "−" : ""}${(magnitude / scale).toLocaleString("en-US")}${fraction}`;
}

export function formatMicroseconds(microseconds) {
  if (microseconds >= 10_000_000) return formatDuration(microseconds / 1000);
  return `${(microseconds / 1000).toFixed(microseconds < 10_000 ? 1 : 0)} ms`;
}

export function formatDuration(milliseconds) {
  const seconds = milliseconds / 1000;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-CA", { dateStyle: "short" });

// The local time of day, or the date if that is not today.
export function formatTime(unixMs) {
  const date = DATE_FORMAT.format(unixMs);
  return date === DATE_FORMAT.format(Date.now()) ? TIME_FORMAT.format(unixMs) : date;
}

// A visible notice dims the content after it. An empty `text` hides the notice.
export function setNotice(id, text) {
  setContent(id, text);
  document.getElementById(id).hidden = !text;
}
