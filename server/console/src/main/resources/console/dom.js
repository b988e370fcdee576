/** @typedef {Node | string} Content A string always becomes a text node. */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} [attributes]
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Like `replaceChildren`, but keeps the nodes that are unchanged, and with them the focus, the selection and a click
 * in progress. It ignores event listeners, so register those on `parent`.
 *
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(child);
    else if (current.isEqualNode(child)) return;
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, ...child.childNodes);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}
