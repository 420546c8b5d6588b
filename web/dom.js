// Strings become text nodes, so a name from the genesis file is never parsed as markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Changes `node` to equal `model`. The nodes that remain keep their tooltip and a selection that is being started.
function updateNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (node.nodeName !== model.nodeName) return node.replaceWith(model);
  if (node instanceof Text) return node.replaceData(0, node.length, model.data);
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    // The content security policy forbids setting a style as an attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, [...model.childNodes]);
}

function updateChildren(parent, models) {
  const nodes = [...parent.childNodes];
  nodes.forEach((node, index) => (index < models.length ? updateNode(node, models[index]) : node.remove()));
  parent.append(...models.slice(nodes.length));
}

export function hasSelectedText(element) {
  return !getSelection().isCollapsed && getSelection().containsNode(element, true);
}

// Content stays as it is while some of it is selected.
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  if (!hasSelectedText(element)) updateChildren(element, [...createElement("div", "", ...children).childNodes]);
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

// A notice is current even while it is selected. An empty `text` hides it.
export function setNotice(id, text) {
  const notice = document.getElementById(id);
  updateChildren(notice, [new Text(text)]);
  notice.hidden = !text;
}
