/** Builds and updates the document. Strings become text nodes, so no name from a user or a node is parsed as markup. */

export type Child = Node | string;

export function createElement(tag: string, className: string, ...children: Child[]): HTMLElement {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createRow(className: string, ...cells: Child[]): HTMLElement {
  return createElement("tr", className, ...cells.map((cell) => createElement("td", "", cell)));
}

export function getElement(id: string): HTMLElement;
export function getElement<E extends HTMLElement>(id: string, type: new () => E): E;
export function getElement(id: string, type = HTMLElement): HTMLElement {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`the document has no ${type.name} with id ${id}`);
  return element;
}

/** Changes `node` to equal `model`. The nodes that remain keep their tooltip, focus and selection. */
function updateNode(node: ChildNode, model: ChildNode): void {
  if (node.isEqualNode(model)) return;
  if (node instanceof Text && model instanceof Text) {
    node.replaceData(0, node.length, model.data);
    return;
  }
  if (node.nodeName !== model.nodeName || !(node instanceof Element && model instanceof Element)) {
    node.replaceWith(model);
    return;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    // The content security policy forbids setting a style as an attribute.
    if (name === "style" && node instanceof HTMLElement) node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateChildren(node, [...model.childNodes]);
}

function getKey(node: Node | undefined): string | undefined {
  return node instanceof HTMLElement ? node.dataset.key : undefined;
}

/** A node with the attribute `data-key` is reused only for a model with the same key, and any other by its index. */
function updateChildren(parent: Element, models: ChildNode[]): void {
  const modelKeys = new Set(models.map(getKey));
  const nodesByKey = new Map<string, ChildNode>();
  for (const node of [...parent.childNodes]) {
    const key = getKey(node);
    if (!modelKeys.has(key)) node.remove();
    else if (key !== undefined) nodesByKey.set(key, node);
  }
  let next = parent.firstChild;
  for (const model of models) {
    const key = getKey(model);
    const node = key === getKey(next ?? undefined) ? next : key === undefined ? null : nodesByKey.get(key);
    if (node && node === next) next = node.nextSibling;
    else parent.insertBefore(node ?? model, next);
    if (node) updateNode(node, model);
  }
  while (next?.nextSibling) next.nextSibling.remove();
  next?.remove();
}

function isSelected(node: Node): boolean {
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && selection.containsNode(node, true);
}

function changesSelectedText(node: Node, model: Node | undefined): boolean {
  if (!isSelected(node)) return false;
  if (node.nodeName !== model?.nodeName || node.nodeValue !== model.nodeValue) return true;
  return [...node.childNodes].some((child, index) => changesSelectedText(child, model.childNodes[index]));
}

/** If the update would change selected text, the content stays as it is and gets the attribute `data-frozen`. */
export function setContent(id: string, ...children: Child[]): void {
  const element = getElement(id);
  const models = [...createElement("div", "", ...children).childNodes];
  const isFrozen =
    isSelected(element) && [...element.childNodes].some((node, index) => changesSelectedText(node, models[index]));
  element.toggleAttribute("data-frozen", isFrozen);
  if (!isFrozen) updateChildren(element, models);
}

export function hasFrozenContent(): boolean {
  return document.querySelector("[data-frozen]") !== null;
}

/** A notice is current even while it is selected. An empty `text` hides it. */
export function setNotice(id: string, text: string): void {
  const notice = getElement(id);
  updateChildren(notice, [new Text(text)]);
  notice.hidden = !text;
}

/** A hidden tab gets no animation frames, so a loop that waits here stops while the tab is hidden. */
export function waitWhileVisible(delayMs: number): Promise<unknown> {
  return new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), delayMs));
}

export async function renderRepeatedly(renderPage: () => void, intervalMs: number): Promise<never> {
  for (;;) {
    try {
      renderPage();
    } catch (error) {
      reportError(error);
    }
    await waitWhileVisible(intervalMs);
  }
}
