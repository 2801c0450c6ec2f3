// One machine's page. Looking at it wakes nothing; opening its terminal or its files does.

import { filesPanel } from "./files.js";
import { callOn, deleteDamaged, findAgain, lookAt, replaced } from "./identity.js";
import { onSubmit } from "./lists.js";
import { byId, cell, count, element, figure, follow, patience, read, redraw, state } from "./page.js";
import { act, button } from "./presses.js";
import { redrawRows } from "./rows.js";
import { plainText } from "./screen.js";
import { terminalPanel } from "./terminal.js";

const WILL_BOOT = "Its memory was not kept, so it will boot without the processes that were running.";

/** @type {MachinePage | undefined} */
let shown;

/** @param {string} name */
export async function showMachine(name) {
  shown ??= new MachinePage(name);
  await shown.refresh();
}

export const mayLeaveMachine = () => !shown?.terminal.isOpen() || confirm("Leave, and end the terminal and what runs in it?");

export function leaveMachine() {
  shown?.leaving.abort();
  shown = undefined;
}

/** @param {string} className @param {string} title @param {...Node} contents */
const section = (className, title, ...contents) => element("section", { className }, element("h2", {}, title), ...contents);

/** @param {unknown} value */
const describe = (value) => (typeof value === "object" ? JSON.stringify(value) : String(value));

/** @param {{memory_kept: boolean}} answer of a restore or a fork */
const warnIfItBoots = ({ memory_kept }) => memory_kept || alert(WILL_BOOT);

class MachinePage {
  /** @param {string} name */
  constructor(name) {
    this.name = name;
    this.path = `/v1/machines/${name}`;
    this.leaving = new AbortController();
    /** @type {(import("./identity.js").Seen & {project?: string}) | undefined} */
    this.seen = undefined;
    this.isDamaged = false;
    const check = () => findAgain(this.machine());
    this.terminal = terminalPanel(name, check, this.leaving.signal);
    this.files = filesPanel(name, check);
    this.state = element("span", {});
    this.use = element("div", { className: "figures" });
    this.facts = element("dl", {});
    this.checkpoints = element("tbody", { id: "checkpoints" });
    this.console = element("pre", { id: "console", className: "log" });
    this.guest = element("div", { className: "wide column" }, section("", "Console", this.console));
    this.actions = this.buttons();
    const title = element("h2", { className: "title" }, `${name} `, this.state);
    const head = element("thead", {}, element("tr", {}, element("th", {}, "id"), element("th", {})));
    const about = [
      section("", "Link", ...this.linkForm()),
      section("", "Checkpoints", element("table", {}, head, this.checkpoints)),
      section("", "Settings", this.facts),
    ];
    byId("machines-view").replaceChildren(
      element("section", {}, element("div", { className: "tools" }, title, this.actions), this.use),
      this.guest,
      element("div", { className: "narrow column" }, ...about),
    );
  }

  /** The machine that this page shows, which is the first that it found under its name. */
  machine() {
    if (!this.seen) throw new Error(`This page has not found ${this.name}. Nothing was done.`);
    return this.seen;
  }

  /**
   * In a new epoch the files may be others.
   * @param {number} epoch
   * @returns {boolean} whether it is new
   */
  noteEpoch(epoch) {
    if (epoch <= this.machine().epoch) return false;
    this.seen = { ...this.machine(), epoch };
    this.files.clear();
    return true;
  }

  showReplaced() {
    this.leaving.abort();
    const words = element("p", {}, replaced(this.name));
    byId("machines-view").replaceChildren(section("", this.name, words, button("Show the new one", leaveMachine)));
  }

  async refresh() {
    const { name, life, ...machine } = await lookAt(this.name, patience()).catch((error) => {
      if (error.code === "damaged") [this.isDamaged, this.actions.hidden] = [true, false];
      throw error;
    });
    const { state: word, ...facts } = machine;
    if (this.leaving.signal.aborted) return;
    this.seen ??= { name, epoch: facts.epoch, project: facts.project };
    this.seen.life ??= life;
    if ((life && life !== this.seen.life) || facts.project !== this.seen.project) return this.showReplaced();
    [this.isDamaged, this.actions.hidden] = [false, false];
    // To list the files would wake a machine that is asleep.
    if (this.noteEpoch(facts.epoch) && word === "running") act(this.files.reload);
    redraw(this.state, [word], state);
    const given = Object.entries(facts).filter(([, value]) => !["null", "[]", "{}"].includes(describe(value)));
    /** @param {[string, unknown]} fact */
    const fact = ([field, value]) => element("div", {}, element("dt", {}, field), element("dd", {}, describe(value)));
    redraw(this.facts, given, fact);
    if (facts.image !== "probe" && this.guest.children.length === 1) {
      this.guest.prepend(section("", "Terminal", ...this.terminal.parts), section("", "Files", this.files.view));
    }
    // To ask for the checkpoints of a machine whose host is silent would take it from that host.
    if (word === "unknown") return;
    // A machine that is starting or being saved is slow to give these, though its host is well.
    await this.refreshDetails().catch((error) => error.name === "TimeoutError" || Promise.reject(error));
  }

  async refreshDetails() {
    const [use, { checkpoints }, { text }] = await Promise.all(
      ["metrics", "checkpoints", "console"].map((part) => read(`${this.path}/${part}`)),
    );
    /** @param {number} bytes */
    const mib = (bytes) => count(Math.round(bytes / 2 ** 20));
    const amounts = [["seconds of CPU", use.cpu_seconds.toFixed(1)], ["MiB of memory", mib(use.memory_bytes)]];
    redraw(this.use, [...amounts, ["MiB of disk", mib(use.disk_bytes)]], figure);
    redrawRows(this.checkpoints, checkpoints, (it) => `${it.id} ${it.created_unix_ms}`, this.checkpointRow.bind(this));
    follow(this.console, plainText(text));
  }

  /** @param {string} what @param {object} [body] */
  post(what, body) {
    return callOn(this.machine(), "POST", `/${what}`, body);
  }

  /** @param {string} [checkpoint] */
  async fork(checkpoint) {
    const child = await this.post("fork", { checkpoint });
    warnIfItBoots(child);
    if (shown === this) location.hash = `/machines/${child.name}`;
  }

  /** @param {string} checkpoint */
  async restore(checkpoint) {
    const restored = await this.post("restore", { checkpoint });
    this.noteEpoch(restored.epoch);
    warnIfItBoots(restored);
    await this.files.reload();
  }

  async remove() {
    await (this.isDamaged ? deleteDamaged(this.name) : callOn(this.machine(), "DELETE", ""));
    if (shown !== this) return;
    leaveMachine();
    location.hash = "/";
  }

  buttons() {
    return element(
      "div",
      { className: "row", hidden: true },
      button("Wake", () => this.post("wake")),
      button("Suspend", () => this.post("suspend")),
      button("Checkpoint", () => this.post("checkpoints")),
      button("Fork", () => this.fork()),
      button("Reboot", () => this.post("reboot"), `End every process in ${this.name}?`),
      button("Delete", () => this.remove(), `Delete ${this.name} for good?`),
    );
  }

  /** @param {{id: string, created_unix_ms: number}} checkpoint */
  checkpointRow({ id, created_unix_ms }) {
    // An idempotency key gives its id to a new checkpoint once the last has been dropped.
    /** @param {() => Promise<unknown>} work */
    const ifSame = (work) => async () => {
      /** @type {{checkpoints: {id: string, created_unix_ms: number}[]}} */
      const { checkpoints } = await callOn(this.machine(), "GET", "/checkpoints");
      if (checkpoints.some((it) => it.id === id && it.created_unix_ms === created_unix_ms)) return work();
      throw new Error(`That checkpoint ${id} is gone. Nothing was done.`);
    };
    const drop = () => callOn(this.machine(), "DELETE", `/checkpoints/${id}`);
    const buttons = cell(
      button("Restore", ifSame(() => this.restore(id)), `Take ${this.name} back to ${id}?`),
      button("Fork", ifSame(() => this.fork(id))),
      button("Drop", ifSame(drop), `Drop checkpoint ${id}?`),
    );
    const made = element("div", { className: "quiet" }, new Date(created_unix_ms).toLocaleString());
    return element("tr", {}, cell(id, made), buttons);
  }

  linkForm() {
    const port = element("input", { name: "port", type: "number", min: 1, max: 65535, placeholder: "Port", ariaLabel: "Port" });
    const [form, made] = [element("form", {}, port, element("button", {}, "Make a link")), element("p", { id: "link" })];
    onSubmit(form, async (fields) => {
      const { url, expires_unix_ms } = await this.post("links", fields);
      const link = element("a", { href: url, target: "_blank", rel: "noreferrer" }, new URL(url).host);
      made.replaceChildren(link, ` opens for whoever has this link, until ${new Date(expires_unix_ms).toLocaleString()}.`);
    });
    return [form, made];
  }
}
