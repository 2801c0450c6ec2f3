// The machines: a page of them at a time, filtered by the host.

import { callOn } from "./identity.js";
import { Pages, fieldsOf, machineLink, minorCell, onSubmit } from "./lists.js";
import { byId, call, cell, element, read, state } from "./page.js";
import { button } from "./presses.js";
import { isSettled, redrawRows } from "./rows.js";

/** @typedef {{name: string, project?: string, state: string, host: ?string, epoch: number, image: string}} Machine */

const pages = new Pages("machines");
const filters = byId("filters");
/**
 * The machines that have been made here, which are listed whatever the page and the filter, until the user asks for the list afresh.
 * @type {Set<string>}
 */
const made = new Set();

export async function showMachines() {
  if (!isSettled(byId("machines"))) made.clear();
  const filter = fieldsOf(filters);
  const isCurrent = () => JSON.stringify(filter) === JSON.stringify(fieldsOf(filters));
  const searched = filter.search && pages.afters.length === 1 ? [filter] : [];
  const named = [...searched, ...Array.from(made, (search) => ({ search }))];
  try {
    const [page, ...exact] = await Promise.all([pages.read(filter), ...named.map(exactMatch)]);
    if (!page || !isCurrent()) return;
    const all = [...exact.splice(0, searched.length).flat(), ...page, ...exact.flat()];
    const machines = new Map(all.map((machine) => [machine.name, machine]));
    list([...machines.values()], Object.keys(filter).length ? "No machine matches." : "There are no machines yet.");
  } catch (/** @type {any} */ error) {
    // A filter may be half typed.
    if (error.status !== 400) throw error;
    if (isCurrent()) list([], error.message);
  }
}

/**
 * The machine whose whole name is searched for, which may be pages away in the order of names.
 * @param {Record<string, string>} filter
 * @returns {Promise<Machine[]>}
 */
async function exactMatch(filter) {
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
  pages.turnTo([""]);
};
onSubmit(byId("create"), async (fields) => made.add((await call("POST", "/v1/machines", fields)).name));
