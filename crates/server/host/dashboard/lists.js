// What every list has: pages, and a form that adds to it.

import { byId, call, element, read } from "./page.js";
import { button, submitOnce } from "./presses.js";
import { rearrange } from "./rows.js";

const PAGE_ROWS = 15;

/** The pages of `GET /v1/{kind}`, and the buttons that turn them. */
export class Pages {
  /** @param {string} kind */
  constructor(kind) {
    this.kind = kind;
    /** The `after` of each page up to the one that is shown. */
    this.afters = [""];
    this.turn = 0;
    this.previous = element("button", { className: "repeats" }, "Previous");
    this.next = element("button", { className: "repeats" }, "Next");
    byId(`${kind}-pages`).append(this.previous, this.next);
  }

  /** @param {string[]} afters */
  turnTo(afters) {
    this.afters = afters;
    rearrange();
    dispatchEvent(new Event("acted"));
  }

  /**
   * @param {Record<string, string>} [filter]
   * @returns {Promise<any[] | undefined>} the page's items, unless a later reading has begun
   */
  async read(filter) {
    const [turn, afters] = [++this.turn, this.afters];
    const query = new URLSearchParams({ limit: String(PAGE_ROWS), after: afters.at(-1) ?? "", ...filter });
    const page = await read(`/v1/${this.kind}?${query}`);
    if (turn !== this.turn) return undefined;
    if (afters.length > 1 && page[this.kind].length === 0 && page.next === null) {
      this.afters = afters.slice(0, -1);
      return this.read(filter);
    }
    Object.assign(this.previous, { disabled: afters.length === 1, onclick: () => this.turnTo(afters.slice(0, -1)) });
    Object.assign(this.next, { disabled: page.next === null, onclick: () => this.turnTo([...afters, page.next]) });
    byId(`${this.kind}-pages`).hidden = this.previous.disabled && this.next.disabled;
    return page[this.kind];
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
    rearrange();
  });
}

/**
 * What a path calls the very thing that was listed. A host of an earlier release gives no stamp, and every host refuses this then.
 * @param {{name: string, stamp?: string}} item
 */
export const stamped = ({ name, stamp = "" }) => `${name}@${stamp}`;

/** A button that deletes what its row shows. @param {string} path @param {string} label @param {string} question */
export const removal = (path, label, question) => button(label, () => call("DELETE", path).then(rearrange), question);

/** @param {string} name */
export const machineLink = (name) => element("a", { href: `#/machines/${name}` }, name);

/** A cell that a phone leaves out. @param {string} text @param {string} [className] */
export const minorCell = (text, className = "") => element("td", { className: `minor ${className}` }, text);
