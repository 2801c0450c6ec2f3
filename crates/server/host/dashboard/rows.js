// Tables whose rows change while somebody is about to click on one.

import { expectMove, releaseFocus } from "./presses.js";

/** A table that is under the pointer grows no longer than this. */
const MAX_HELD_ROWS = 100;

/**
 * The tables that have been drawn since the user last asked for a change.
 * @type {WeakSet<Element>}
 */
let settled = new WeakSet();
let usesMouse = false;

/** Lets each table put its rows in order once, even under the pointer, since the user expects a change. */
export function rearrange() {
  settled = new WeakSet();
  expectMove();
}

/**
 * Gives a table a row for each item. A row stays the same element, so it keeps the focus and a click that has begun.
 * Under the pointer it also keeps its place: new rows go last, and those that have left are only struck out.
 * @template Item
 * @param {HTMLTableSectionElement} table
 * @param {Item[]} items
 * @param {(item: Item) => string} keyOf
 * @param {(item: Item) => HTMLTableRowElement} draw
 */
export function redrawRows(table, items, keyOf, draw) {
  const isHeld = usesMouse && settled.has(table) && table.matches(":hover");
  const left = new Set(table.rows);
  const rows = items.map((item) => {
    const [key, drawn] = [keyOf(item), draw(item)];
    const row = [...left].find((it) => it.dataset.key === key);
    drawn.dataset.key = key;
    if (!row) return drawn;
    left.delete(row);
    patch(row, drawn);
    return row;
  });
  settled.add(table);
  if (isHeld) {
    left.forEach((row) => row.setAttribute("aria-disabled", "true"));
    table.append(...rows.filter((row) => !row.parentNode).slice(0, Math.max(MAX_HELD_ROWS - table.rows.length, 0)));
  } else {
    left.forEach((row) => row.remove());
    rows.forEach((row, index) => row === table.rows[index] || table.insertBefore(row, table.rows[index] ?? null));
  }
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

addEventListener("pointermove", (event) => (usesMouse = event.pointerType === "mouse"));
