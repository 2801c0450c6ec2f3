// Tables whose rows change while somebody is about to click on one.
//
// A row keeps its place until the user asks for its table afresh. New rows go last, and those that have left are only struck out.

import { element } from "./page.js";
import { releaseFocus } from "./presses.js";

/** A table has no more rows than this beyond those that belong in it. */
export const MAX_EXTRA_ROWS = 100;

/**
 * The tables that have been drawn since the user last asked for them.
 * @type {WeakSet<Element>}
 */
const settled = new WeakSet();

/** @param {Element} table */
export const isSettled = (table) => settled.has(table);

/** Has tables put in order, since the user has just asked for that. @param {...Element} tables */
export function rearrange(...tables) {
  tables.forEach((table) => settled.delete(table));
  dispatchEvent(new Event("acted"));
}

/**
 * Gives a table a row for each item. A row stays the same element, so it keeps the focus and a click that has begun.
 * @template Item
 * @param {HTMLTableSectionElement} table
 * @param {Item[]} items
 * @param {(item: Item) => string} keyOf
 * @param {(item: Item) => HTMLTableRowElement} draw
 */
export function redrawRows(table, items, keyOf, draw) {
  const left = new Map([...table.rows].map((row) => [row.dataset.key, row]));
  const rows = items.map((item) => {
    const [key, drawn] = [keyOf(item), draw(item)];
    const row = left.get(key);
    drawn.dataset.key = key;
    if (!row) return drawn;
    left.delete(key);
    patch(row, drawn);
    return row;
  });
  if (settled.has(table)) {
    left.forEach((row) => row.setAttribute("aria-disabled", "true"));
    const room = Math.max(rows.length + MAX_EXTRA_ROWS - table.rows.length, 0);
    table.append(...rows.filter((row) => !row.parentNode).slice(0, room));
  } else {
    left.forEach((row) => row.remove());
    rows.forEach((row, index) => row === table.rows[index] || table.insertBefore(row, table.rows[index] ?? null));
  }
  settled.add(table);
  const isInOrder = rows.length === table.rows.length && rows.every((row, index) => row === table.rows[index]);
  refreshButtonOf(table).classList.toggle("unneeded", isInOrder);
}

/** It always takes up its room in the table's head, so that its coming moves nothing. @param {HTMLTableSectionElement} table */
function refreshButtonOf(table) {
  const corner = /** @type {Element} */ (table.parentElement?.querySelector("th:last-child"));
  const title = "Put the rows in order, and remove those that have left";
  return corner.firstElementChild ?? corner.appendChild(element("button", { title, onclick: () => rearrange(table) }, "Refresh"));
}

/** A button's `value` says what it is for, where its label and its row do not. @param {ChildNode} node */
const meaningOf = (node) => (node instanceof HTMLButtonElement ? `${node.textContent} ${node.value}` : node.nodeName);

/**
 * Makes a node like another, and replaces as little as it can.
 * @param {ChildNode} shown
 * @param {ChildNode} drawn
 */
function patch(shown, drawn) {
  if (meaningOf(shown) !== meaningOf(drawn) || shown.childNodes.length !== drawn.childNodes.length) {
    releaseFocus(shown);
    shown.replaceWith(drawn);
  } else if (shown instanceof HTMLElement && drawn instanceof HTMLElement) {
    for (const name of new Set([...shown.getAttributeNames(), ...drawn.getAttributeNames()])) {
      const value = drawn.getAttribute(name);
      // These are left by presses, and not by drawing.
      if (name === "aria-busy" || name === "tabindex" || value === shown.getAttribute(name)) continue;
      if (value === null) shown.removeAttribute(name);
      else shown.setAttribute(name, value);
    }
    shown.onclick = drawn.onclick;
    Array.from(drawn.childNodes).forEach((child, index) => patch(shown.childNodes[index], child));
  } else if (shown.nodeValue !== drawn.nodeValue) {
    shown.nodeValue = drawn.nodeValue;
  }
}
