// A press does what its label said, once.
//
// 1. A button has one meaning for as long as it is on the page. For another, `rows.js` puts a new button in its place.
// 2. A press counts only on the element that it was aimed at. The keyboard aims with the focus, and the pointer by moving.
// 3. Acting uses the aim up. So a second Enter, a held key or the rest of a double click finds nothing to press.

import { byId, element } from "./page.js";

/**
 * The row on which the pointer last moved, which is null if that was on none, and the button on which it last went down.
 * A mouse that has not moved since the page was loaded is `"resting"`, and one whose wheel has turned may be on `"any"` row.
 * @type {{row: Element | null | "resting" | "any", button: ?Element}}
 */
const aim = { row: "resting", button: null };

/** @param {Event} event @param {string} selector */
const around = ({ target }, selector) => (target instanceof Element ? target.closest(selector) : null);

/** @param {Event} event */
const rowOf = (event) => around(event, "tr[data-key]");

addEventListener("pointermove", (event) => (aim.row = rowOf(event)));
addEventListener("pointerover", (event) => aim.row === "resting" && (aim.row = rowOf(event) ?? "resting"));
addEventListener("wheel", () => (aim.row = "any"), { passive: true });
addEventListener("pointerdown", (event) => {
  aim.button = around(event, "button");
  if (event.pointerType !== "mouse" || typeof aim.row === "string") aim.row = rowOf(event);
});

/**
 * @param {MouseEvent} click one that a pointer has made
 * @returns {?string} null if it counts, and otherwise what to tell the user
 */
function objectionTo(click) {
  const [row, meant] = [rowOf(click), aim.row];
  aim.row = row;
  if (click.detail > 1 && around(click, "button:not(.repeats)")) return "";
  // A whole table moves when something above it grows, such as a warning.
  if (row && row !== meant) return "The list has moved under the pointer. Nothing was done.";
  const hit = around(click, "button");
  return hit && hit !== aim.button ? "The button has changed under the pointer. Nothing was done." : null;
}

addEventListener(
  "click",
  (event) => {
    const objection = event.detail ? objectionTo(event) : null;
    if (objection === null) return;
    event.preventDefault();
    event.stopPropagation();
    if (objection) byId("notice").textContent = objection;
  },
  { capture: true },
);

/**
 * Moves the focus, if `control` has it, to what is around that. Enter does nothing there, and Tab leads back.
 * @param {Node} control
 */
export function releaseFocus(control) {
  const place = control instanceof HTMLFormElement ? control : control.parentElement;
  if (!place || !control.contains(document.activeElement)) return;
  place.tabIndex = -1;
  place.focus({ preventScroll: true });
}

/**
 * Does what the user asked for, shows any refusal, and has the page brought up to date.
 * @param {() => unknown} work
 * @returns {Promise<boolean>} whether it may have had an effect
 */
export async function act(work) {
  try {
    byId("notice").textContent = "";
    await work();
    dispatchEvent(new Event("acted"));
    return true;
  } catch (/** @type {any} */ error) {
    byId("notice").textContent = error.message;
    return !(error.status < 500);
  }
}

/** @param {HTMLElement} control a button or a form @param {() => unknown} work */
async function actOnce(control, work) {
  if (control.ariaBusy) return;
  control.ariaBusy = "true";
  if (await act(work)) releaseFocus(control);
  control.ariaBusy = null;
}

/**
 * A button for `work`. If there is a `question`, it is asked first.
 * @type {(label: string, work: () => unknown, question?: string) => HTMLButtonElement}
 */
export function button(label, work, question) {
  // A redraw gives this handler to the button that is already on the page, so it must not name its own.
  /** @param {{currentTarget: HTMLElement}} click */
  const onclick = ({ currentTarget: pressed }) => {
    if (pressed.ariaBusy || pressed.closest("[aria-disabled]")) return;
    if (!question || confirm(question)) actOnce(pressed, work);
  };
  return element("button", { onclick }, label);
}

/**
 * @param {HTMLFormElement} form
 * @param {() => unknown} work
 */
export function submitOnce(form, work) {
  form.onsubmit = (event) => {
    event.preventDefault();
    actOnce(form, work);
  };
}
