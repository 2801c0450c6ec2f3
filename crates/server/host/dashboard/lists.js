// What every list has: pages, and a form that adds to it.

import { byId, call, element, read } from "./page.js";
import { button, submitOnce } from "./presses.js";
import { MAX_EXTRA_ROWS, isSettled, rearrange } from "./rows.js";

const PAGE_ROWS = 15;

/** The pages of `GET /v1/{kind}`, and the buttons that turn them. */
export class Pages {
  /** @param {string} kind */
  constructor(kind) {
    this.kind = kind;
    /** The `after` of each page up to the one that is shown. */
    this.afters = [""];
    this.turn = 0;
    /** The names or ids that the page last had. */
    this.keys = /** @type {string[]} */ ([]);
    this.previous = element("button", { className: "repeats", disabled: true }, "Previous");
    this.next = element("button", { className: "repeats", disabled: true }, "Next");
    byId(`${kind}-pages`).append(this.previous, this.next);
  }

  /** @param {string[]} afters */
  turnTo(afters) {
    this.afters = afters;
    rearrange(byId(this.kind));
  }

  /**
   * A page that is being shown grows, so that a new item pushes no other off its end.
   * @param {Record<string, string>} [filter]
   * @returns {Promise<any[] | undefined>} the page's items, unless a later reading has begun
   */
  async read(filter) {
    const [turn, afters, isShown] = [++this.turn, this.afters, isSettled(byId(this.kind))];
    const before = isShown ? this.keys : [];
    const limit = String(PAGE_ROWS + Math.min(before.length, MAX_EXTRA_ROWS));
    const page = await read(`/v1/${this.kind}?${new URLSearchParams({ limit, after: afters.at(-1) ?? "", ...filter })}`);
    if (turn !== this.turn) return undefined;
    /** @type {{name?: string, id: string}[]} */
    const items = page[this.kind];
    if (!isShown && afters.length > 1 && items.length === 0 && page.next === null) {
      this.afters = afters.slice(0, -1);
      return this.read(filter);
    }
    const end = before.at(-1) ?? "";
    this.keys = items.map((it) => it.name ?? it.id).filter((key, index) => index < PAGE_ROWS || key <= end);
    const next = this.keys.length < items.length ? this.keys.at(-1) : page.next;
    Object.assign(this.previous, { disabled: afters.length === 1, onclick: () => this.turnTo(afters.slice(0, -1)) });
    Object.assign(this.next, { disabled: next === null, onclick: () => this.turnTo([...afters, next]) });
    return items.slice(0, this.keys.length);
  }
}

/**
 * @param {HTMLFormElement} form
 * @returns {Record<string, any>} the fields that are filled in
 */
export function fieldsOf(form) {
  const inputs = /** @type {HTMLInputElement[]} */ ([...form.elements]).filter((it) => it.name && it.value.trim());
  return Object.fromEntries(inputs.map((it) => [it.name, it.type === "number" ? it.valueAsNumber : it.value.trim()]));
}

/**
 * Has a form do `work` with its fields.
 * @param {HTMLFormElement} form
 * @param {(fields: Record<string, any>) => Promise<unknown>} work
 */
export function onSubmit(form, work) {
  submitOnce(form, async () => {
    await work(fieldsOf(form));
    form.reset();
  });
}

/**
 * What a path calls the very thing that was listed. A host of an earlier release gives no stamp, and every host refuses this then.
 * @param {{name: string, stamp?: string}} item
 */
export const stamped = ({ name, stamp = "" }) => `${name}@${stamp}`;

/** A button that deletes what its row shows. @param {string} path @param {string} label @param {string} question */
export const removal = (path, label, question) => button(label, () => call("DELETE", path), question);

/** @param {string} name */
export const machineLink = (name) => element("a", { href: `#/machines/${name}` }, name);

/** A cell that a phone leaves out. @param {string} text @param {string} [className] */
export const minorCell = (text, className = "") => element("td", { className: `minor ${className}` }, text);
