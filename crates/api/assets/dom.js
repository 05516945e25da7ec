/** @file DOM construction. Strings become text nodes, and are never parsed as HTML. */

/** @typedef {Node | string} Content */

const SVG_TAGS = ["svg", "path", "title"];

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 * @returns {Element}
 */
export function createElement(tag, attributes, children = []) {
  const element = SVG_TAGS.includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {string} text
 * @returns {Element}
 */
export function createSpan(className, text) {
  return createElement("span", { class: className }, [text]);
}

/**
 * @param {string} title
 * @param {string} subtitle
 * @param {Content[]} children
 * @returns {Element}
 */
export function createGroup(title, subtitle, children) {
  const heading = createElement("h3", {}, [createSpan("", title), createSpan("muted", subtitle)]);
  return createElement("div", {}, [heading, ...children]);
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {string} emptyText Replaces a table without rows.
 * @returns {Element}
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createSpan("muted", emptyText);
  const elements = [headings, ...rows].map((row, index) => {
    const cells = row.map((cell) => createElement(index === 0 ? "th" : "td", {}, [cell]));
    return createElement("tr", {}, cells);
  });
  return createElement("table", {}, elements);
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the id ${id}`);
  return element;
}

/**
 * Replaces only the children that differ, which preserves text selection and tooltips elsewhere.
 * @param {string} id
 * @param {Element[]} children
 * @returns {void}
 */
export function updateChildren(id, children) {
  const parent = getElement(id);
  const focusedId = document.activeElement?.id;
  const oldChildren = [...parent.children];
  for (const [index, child] of children.entries()) {
    if (index >= oldChildren.length) parent.append(child);
    else if (!child.isEqualNode(oldChildren[index])) oldChildren[index].replaceWith(child);
  }
  for (const child of oldChildren.slice(children.length)) child.remove();
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}
