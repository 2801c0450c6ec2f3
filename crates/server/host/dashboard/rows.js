// Tables whose rows change while somebody is about to click on one.

import { byId } from "./page.js";

/** A table that is under the pointer grows no longer than this. */
const MAX_HELD_ROWS = 100;

/**
 * The tables that have been drawn since the user last asked for a change.
 * @type {WeakSet<Element>}
 */
let settled = new WeakSet();
let usesMouse = false;
/**
 * The row on which the pointer last moved.
 * @type {?Element}
 */
let aim = null;

/** @param {Event} event */
const rowOf = ({ target }) => (target instanceof Element ? target.closest("tr[data-key]") : null);

/** Lets each table put its rows in order once, even under the pointer, since the user expects a change. */
export function rearrange() {
  [settled, aim] = [new WeakSet(), null];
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

/**
 * Makes a node like another, and replaces as little as it can.
 * @param {ChildNode} shown
 * @param {ChildNode} drawn
 */
function patch(shown, drawn) {
  if (shown.nodeName !== drawn.nodeName || shown.childNodes.length !== drawn.childNodes.length) {
    shown.replaceWith(drawn);
  } else if (shown instanceof HTMLElement && drawn instanceof HTMLElement) {
    for (const name of new Set([...shown.getAttributeNames(), ...drawn.getAttributeNames()])) {
      const value = drawn.getAttribute(name);
      // A button is busy until its call ends.
      if (name === "aria-busy" || value === shown.getAttribute(name)) continue;
      if (value === null) shown.removeAttribute(name);
      else shown.setAttribute(name, value);
    }
    shown.onclick = drawn.onclick;
    Array.from(drawn.childNodes).forEach((child, index) => patch(shown.childNodes[index], child));
  } else if (shown.nodeValue !== drawn.nodeValue) {
    shown.nodeValue = drawn.nodeValue;
  }
}

addEventListener("pointermove", (event) => {
  usesMouse = event.pointerType === "mouse";
  aim = usesMouse ? rowOf(event) : null;
});

addEventListener("wheel", () => (aim = null), { passive: true });

/** @param {Event} event */
const labelOf = ({ target }) => (target instanceof HTMLButtonElement ? target.textContent : null);
/**
 * What the button said on which the last click began.
 * @type {?string}
 */
let pressed = null;
addEventListener("pointerdown", (event) => (pressed = labelOf(event)));

// A whole table moves when something above it grows, such as a warning.
addEventListener(
  "click",
  (event) => {
    const [meant, hit] = [aim, rowOf(event)];
    const [hasMoved, hasChanged] = [meant && meant !== hit, pressed && pressed !== labelOf(event)];
    if (!event.detail || !hit || !(hasMoved || hasChanged)) return;
    event.preventDefault();
    event.stopPropagation();
    aim = hit;
    byId("notice").textContent = `The list has ${hasMoved ? "moved" : "changed"} under the pointer. Nothing was done.`;
  },
  { capture: true },
);
