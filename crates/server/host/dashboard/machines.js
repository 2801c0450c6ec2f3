// The machines: a page of them at a time, filtered by the host.

import { callOn } from "./identity.js";
import { Pages, fieldsOf, machineLink, minorCell, onSubmit } from "./lists.js";
import { byId, call, cell, element, read, state } from "./page.js";
import { button } from "./presses.js";
import { redrawRows } from "./rows.js";

/** @typedef {{name: string, project?: string, state: string, host: ?string, epoch: number, image: string}} Machine */

const pages = new Pages("machines");
const filters = byId("filters");
/** The machine that has just been made, which leads the list until the user looks for another. */
let made = "";

export async function showMachines() {
  const filter = fieldsOf(filters);
  const first = made ? { search: made } : filter;
  try {
    const [exact, page] = await Promise.all([exactMatch(first), pages.read(filter)]);
    if (!page || JSON.stringify(filter) !== JSON.stringify(fieldsOf(filters))) return;
    const others = page.filter((machine) => machine.name !== first.search);
    list([...exact, ...others], Object.keys(filter).length ? "No machine matches." : "There are no machines yet.");
  } catch (/** @type {any} */ error) {
    // A filter may be half typed.
    if (error.status !== 400) throw error;
    list([], error.message);
  }
}

/**
 * The machine whose whole name is searched for, which may be pages away in the order of names.
 * @param {Record<string, string>} filter
 * @returns {Promise<Machine[]>}
 */
async function exactMatch(filter) {
  if (!filter.search || pages.afters.length > 1) return [];
  const name = filter.search;
  const justBefore = `${name.slice(0, -1)}${String.fromCharCode(name.charCodeAt(name.length - 1) - 1)}~`;
  const { machines } = await read(`/v1/machines?${new URLSearchParams({ ...filter, limit: "1", after: justBefore })}`);
  return machines[0]?.name === name ? machines : [];
}

/** @param {Machine[]} machines @param {string} whyNone */
function list(machines, whyNone) {
  redrawRows(byId("machines"), machines, ({ project = "", name }) => `${project}/${name}`, row);
  byId("machines-hint").textContent = machines.length ? "" : whyNone;
}

/** @param {Machine} machine */
function row({ name, state: word, host, epoch, image }) {
  const [label, verb] = word === "running" ? ["Suspend", "suspend"] : ["Wake", "wake"];
  const toggle = button(label, () => callOn({ name, epoch }, "POST", `/${verb}`));
  // A list has no lives, and in another epoch the name may be another machine's.
  toggle.value = String(epoch);
  const minor = [minorCell(host ?? ""), minorCell(String(epoch), "number"), minorCell(image)];
  return element("tr", {}, cell(machineLink(name)), cell(state(word)), ...minor, cell(toggle));
}

filters.onsubmit = () => false;
filters.oninput = () => {
  if (/[A-Z]/.test(filters.search.value)) filters.search.value = filters.search.value.toLowerCase();
  made = "";
  pages.turnTo([""]);
};
onSubmit(byId("create"), async (fields) => {
  const { name } = await call("POST", "/v1/machines", fields);
  filters.reset();
  [made, pages.afters] = [name, [""]];
});
addEventListener("hashchange", () => (made = ""));
