// The hosts as this one sees them, and what has happened to them since the page was opened.

import { minorCell } from "./lists.js";
import { byId, call, cell, count, element, figure, read, redraw, state } from "./page.js";
import { button } from "./presses.js";
import { rearrange, redrawRows } from "./rows.js";

const MAX_EVENTS = 200;
const WORST_FIRST = ["dead", "suspect", "draining", "alive"];

/** By name: the host as last seen, and the line that follows its machines leaving. */
let known;

/** Says why this host is not fit to serve, if it is not, and shows the operator the hosts. */
export async function showHealth() {
  const operators = sessionStorage.role === "operator" ? ["/v1/hosts", "/v1/replica"] : [];
  const [unready, fleet, replica] = await Promise.all([whyUnready(), ...operators.map(read)]);
  const alarm = !fleet || fleet.bucket_answers ? unready : `The bucket is not answering ${fleet.self} in time.`;
  byId("alarm").textContent = alarm;
  // Hosts go on gossiping that they are alive, though none of them may be able to serve.
  document.querySelector("main").classList.toggle("doubtful", Boolean(alarm));
  if (fleet) showHosts(fleet, replica);
}

function showHosts(fleet, replica) {
  const { self, hosts, orphans } = fleet;
  byId("viewpoint").textContent = `as ${self} sees it`;
  const gone = fleet.gone.filter((host) => !sessionStorage[dismissal(host)]);
  const live = hosts.filter((host) => host.status !== "dead");
  const taking = hosts.filter((host) => host.status === "alive");
  const sum = (some, part) => some.reduce((total, host) => total + part(host), 0);
  const all = hosts.length + gone.length;
  const free = sum(taking, (host) => Math.max(host.slots - host.machines, 0));
  const totals = [
    ["hosts up", `${count(live.length)} of ${count(all)}`, live.length < all],
    ["machines", count(replica.machines)],
    ["awake", count(sum(live, (host) => host.running))],
    ["waiting for rescue", count(orphans), orphans > 0],
    ["free slots", count(free), free === 0],
  ];
  redraw(byId("totals"), totals, figure);
  noteChanges(hosts);
  const noRoom = taking.length ? "No other host has a free slot." : "No other host is taking machines.";
  const obstacle = fleet.bucket_answers ? (free ? "" : noRoom) : "It is waiting for the bucket.";
  const rank = (host) => WORST_FIRST.indexOf(host.status);
  const listed = [...gone, ...hosts.toSorted((a, b) => rank(a) - rank(b)).map((host) => ({ ...host, obstacle }))];
  redrawRows(byId("hosts"), listed, ({ name }) => name, (host) => (host.status ? row(host) : goneRow(host)));
}

/** @returns {Promise<string>} why this host is not fit to serve, or "" if it is */
async function whyUnready() {
  try {
    await read("/healthz");
    return "";
  } catch (error) {
    if (error.status !== 503) throw error;
    return `Not serving: ${error.message}.`;
  }
}

/** @typedef {{name: string, last_seen_unix_ms: number}} GoneHost */

/**
 * @param {GoneHost} host
 * @returns {string} the key that says that the operator has seen this departure
 */
const dismissal = (host) => `dismissed ${host.name} ${host.last_seen_unix_ms}`;

/**
 * @param {GoneHost} host
 * @returns {HTMLElement}
 */
function goneRow(host) {
  const since = `since ${new Date(host.last_seen_unix_ms).toLocaleTimeString("en-GB")}`;
  const dismiss = button("Dismiss", () => {
    sessionStorage.setItem(dismissal(host), "yes");
    rearrange(byId("hosts"));
  });
  return element("tr", {}, cell(host.name), cell(state("gone")), cell(since), minorCell(""), cell(dismiss));
}

function row({ name, zone, status, slots, machines, running, obstacle }) {
  const path = `/v1/hosts/${name}/drain`;
  const actions = {
    alive: () => button("Drain", () => call("POST", path), `Move every machine off ${name}?`),
    draining: () => button("Undrain", () => call("DELETE", path)),
  };
  const used = element("meter", { max: slots, value: machines });
  const why = status === "draining" && machines > 0 ? element("div", { className: "dead" }, obstacle) : "";
  const named = cell(name, element("span", { className: "quiet" }, zone ? ` ${zone}` : ""));
  const cells = [named, cell(state(status), why), cell(used, count(machines)), minorCell(count(running), "number")];
  return element("tr", {}, ...cells, cell(actions[status]?.() ?? ""));
}

function noteChanges(hosts) {
  const now = hosts.map((host) => {
    const before = known?.get(host.name);
    let follow = before?.follow;
    if (host.status !== before?.status && (known || host.status !== "alive")) {
      follow?.(before.machines, host.status);
      follow = note(host, Math.max(host.machines, before?.machines ?? 0));
    }
    follow?.(host.machines);
    return [host.name, { ...host, follow }];
  });
  known = new Map(now);
}

/** Adds a line. If the host `had` machines that are now leaving it, returns what updates that, up to its `next` status. */
function note({ name, status }, had) {
  const time = element("time", {}, new Date().toLocaleTimeString("en-GB"));
  const line = element("li", {}, time, `${name} is ${status}`);
  byId("events").prepend(line);
  byId("events").children[MAX_EVENTS]?.remove();
  const verb = { dead: "rescued", draining: "moved" }[status];
  if (!verb || had === 0) return undefined;
  const [bar, words] = [element("progress", { max: had }), element("span", {})];
  line.append(bar, words);
  return (left, next) => {
    bar.value = Math.max(had - left, 0);
    words.textContent = `${count(bar.value)} of ${count(had)} ${verb}${next ? ` before it was ${next}` : ""}`;
    if (next) bar.replaceWith(": ");
  };
}
