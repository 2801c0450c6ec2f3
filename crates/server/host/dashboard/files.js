// Browsing, downloading and uploading a Linux machine's files.

import { Agent } from "./agent.js";
import { minorCell } from "./lists.js";
import { cell, count, element } from "./page.js";
import { act, button } from "./presses.js";

/** @typedef {{name: string, type: string, path: string, size: number, permissions: string, owner: string}} Entry */

const MAX_ROWS = 1000;
const MAX_PREVIEW_BYTES = 1 << 20;

/** @param {Entry} entry */
const isDirectory = (entry) => entry.type === "FILE_TYPE_DIRECTORY";

/** @param {string} path */
const urlOf = (path) => `/files?${new URLSearchParams({ path })}`;

/**
 * @param {string} machine
 * @param {() => Promise<unknown>} check fails if another machine has taken the name
 * @returns {{view: HTMLElement, clear: () => void, reload: () => Promise<void>}}
 */
export function filesPanel(machine, check) {
  const agent = new Agent(machine);
  const typed = element("input", { placeholder: "~", ariaLabel: "Directory", className: "grows" });
  const chooser = element("input", { type: "file", multiple: true, hidden: true });
  const upload = element("button", { type: "button", hidden: true, onclick: () => chooser.click() }, "Upload");
  const form = element("form", {}, typed, element("button", {}, "Browse"), upload, chooser);
  const [rows, preview] = [element("tbody", { id: "files", hidden: true }), element("pre", { id: "preview", className: "log", hidden: true })];
  /** The paths of what was last listed and previewed. */
  const last = { directory: "", file: "" };
  /** Counts what has been asked for, so that a slow answer does not replace a later one. */
  let turns = 0;

  /** @type {(path: string) => Promise<Entry>} */
  const stat = async (path) => (await agent.call("/filesystem.Filesystem/Stat", { path })).entry;
  /** All that is known of what is at `path`, or "" if nothing is. @param {string} path */
  const versionAt = (path) => stat(path).then(JSON.stringify, (error) => (error.code === "not_found" ? "" : Promise.reject(error)));
  const inBox = () => typed.value.trim() || "~";

  /** @param {string} asked @param {string} [file] one to preview, if it is there */
  async function browse(asked, file) {
    const turn = ++turns;
    await check();
    const entry = await stat(asked);
    /** @type {{entries: Entry[]}} */
    const { entries } = await agent.call("/filesystem.Filesystem/ListDir", { path: entry.path, depth: 1 });
    if (turn !== turns) return;
    const path = entry.path.replace(/\/+$/, "");
    const sorted = entries.toSorted((a, b) => +isDirectory(b) - +isDirectory(a) || a.name.localeCompare(b.name));
    const parent = { ...entry, name: "..", path: path.replace(/[^/]*$/, ""), permissions: "", owner: "" };
    rows.replaceChildren(...[...(path ? [parent] : []), ...sorted.slice(0, MAX_ROWS)].map(row));
    if (sorted.length > MAX_ROWS) rows.append(element("tr", {}, cell(`and ${count(sorted.length - MAX_ROWS)} more`)));
    [last.directory, last.file] = [path || "/", ""];
    [typed.value, rows.hidden, upload.hidden, preview.hidden] = [last.directory, false, false, true];
    const previewed = entries.find((it) => it.path === file);
    if (previewed) await show(previewed);
  }

  function clear() {
    turns++;
    [rows.hidden, preview.hidden] = [true, true];
  }

  /** Lists the open directory again, or the nearest one above it that is still there. */
  async function reload(path = last.directory) {
    if (!path) return;
    const turn = turns + 1;
    try {
      await browse(path, last.file);
    } catch (/** @type {any} */ error) {
      if (!["not_found", "invalid_argument"].includes(error.code) || path === "/") throw error;
      if (turn === turns) await reload(path.replace(/\/[^/]*$/, "") || "/");
    }
  }

  /**
   * The type is not the guest's to choose, since a browser would run a page with this page's rights.
   * @param {Entry} entry
   */
  async function contentsOf({ path }) {
    await check();
    const answer = await agent.send(urlOf(path), "text/plain", { method: "GET" });
    return new Blob([await answer.blob()], { type: "application/octet-stream" });
  }

  /** @param {Entry} entry */
  async function show(entry) {
    const turn = ++turns;
    [last.file, preview.hidden] = [entry.path, true];
    if (entry.size > MAX_PREVIEW_BYTES) throw new Error("That file is too large to show. Download it.");
    const text = await (await contentsOf(entry)).slice(0, MAX_PREVIEW_BYTES).text();
    if (turn !== turns) return;
    [preview.textContent, preview.hidden] = [text.includes("\0") ? "It is not text." : text, false];
  }

  /** @param {Entry} entry */
  async function download(entry) {
    const href = URL.createObjectURL(await contentsOf(entry));
    element("a", { href, download: entry.name }).click();
    URL.revokeObjectURL(href);
  }

  /** @param {Entry} entry */
  function row(entry) {
    const open = isDirectory(entry) ? button(`${entry.name}/`, () => browse(entry.path)) : button(entry.name, () => show(entry));
    open.className = "link";
    const size = minorCell(isDirectory(entry) ? "" : count(Number(entry.size)), "number");
    const save = isDirectory(entry) ? "" : button("Download", () => download(entry));
    return element("tr", {}, cell(open), minorCell(`${entry.permissions} ${entry.owner}`), size, cell(save));
  }

  /** Asks before a file is replaced, and fails if another has come while the question was open. @param {string} path */
  async function mayWrite(path) {
    const asked = await versionAt(path);
    if (asked && !confirm(`Replace ${path}?`)) return false;
    await check();
    if (asked && ![asked, ""].includes(await versionAt(path))) throw new Error(`${path} has changed meanwhile, and was not replaced.`);
    return true;
  }

  /** @param {File[]} files */
  async function uploadAll(files) {
    await check();
    const directory = await stat(inBox());
    for (const file of files) {
      const path = `${directory.path.replace(/\/+$/, "")}/${file.name}`;
      if (await mayWrite(path)) await agent.send(urlOf(path), "application/octet-stream", { body: file });
    }
    await browse(directory.path);
  }

  chooser.onchange = () => act(() => uploadAll([...chooser.files]).finally(() => (chooser.value = "")));
  form.onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    act(() => browse(inBox()));
  };
  const view = element("div", {}, form, element("div", { className: "scroll" }, element("table", {}, rows)), preview);
  return { view, clear, reload };
}
