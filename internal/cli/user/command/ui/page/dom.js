// Builds and updates elements. Text only ever becomes a text node or an attribute's value.

export const getElement = id => document.getElementById(id);

/** Returns an element. It omits attributes and children that are false, null or undefined. */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const CONTROLS = "a, button, input";

/** Makes children those of container. It keeps each equal element, so an update takes neither the focus nor a click in progress. */
export function updateChildren(container, children) {
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  const focusedKey = focused?.closest("[data-key]")?.dataset.key;
  const currentByKey = new Map([...container.children].map(child => [child.dataset.key ?? child.outerHTML, child]));
  children = children.flat().filter(Boolean).map(child => {
    const current = currentByKey.get(child.dataset.key ?? child.outerHTML);
    return current?.isEqualNode(child) ? current : child;
  });
  const kept = new Set(children);
  for (const child of [...container.children]) if (!kept.has(child)) child.remove();
  children.forEach((child, index) => container.children[index] === child || container.insertBefore(child, container.children[index] ?? null));
  if (focused && focused !== document.activeElement) {
    const row = children.find(child => focusedKey && child.dataset.key === focusedKey);
    (row?.querySelector(focused.tagName) ?? row?.querySelector(CONTROLS) ?? container).focus({preventScroll: true});
  }
}

/** Moves the focus from a control in list to the next or previous row that has one. */
export function focusAdjacentRow(list, isDown) {
  const controls = [...list.children].map(row => row.querySelector(CONTROLS)).filter(Boolean);
  const index = controls.findIndex(control => control.closest("li").contains(document.activeElement));
  controls[index + (isDown ? 1 : -1)]?.focus();
}
