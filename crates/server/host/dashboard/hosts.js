// The hosts as this one sees them, and what has happened to them since the page was opened.

import { button, byId, call, cell, count, element, numberCell, redraw, state } from "./page.js";

const MAX_EVENTS = 200;
const WORST_FIRST = ["dead", "suspect", "draining", "alive"];

/** By name: the host as last seen, and the line that follows its machines leaving. */
let known;

export async function showHosts() {
  const [{ self, hosts }, replica] = await Promise.all([
    call("GET", "/v1/hosts"),
    call("GET", "/v1/replica"),
  ]);
  byId("viewpoint").textContent = `as ${self} sees it`;
  const live = hosts.filter((host) => host.status !== "dead");
  const sum = (some, field) => some.reduce((total, host) => total + host[field], 0);
  const totals = [
    ["hosts up", `${count(live.length)} of ${count(hosts.length)}`],
    ["machines", count(replica.machines)],
    ["awake", count(sum(live, "running"))],
    ["waiting for rescue", count(sum(hosts, "machines") - sum(live, "machines"))],
    ["free slots", count(sum(live, "slots") - sum(live, "machines"))],
  ];
  redraw(byId("totals"), totals, ([label, value]) =>
    element("div", {}, element("strong", {}, value), element("span", { className: "quiet" }, label)),
  );
  noteChanges(hosts);
  const rank = (host) => WORST_FIRST.indexOf(host.status);
  redraw(byId("hosts"), hosts.toSorted((a, b) => rank(a) - rank(b)), row);
}

function row({ name, status, slots, machines, running }) {
  const path = `/v1/hosts/${name}/drain`;
  const actions = {
    alive: () => button("Drain", () => call("POST", path), `Move every machine off ${name}?`),
    draining: () => button("Undrain", () => call("DELETE", path)),
  };
  const used = element("meter", { max: slots, value: machines });
  const cells = [cell(name), cell(state(status)), cell(used, count(machines)), numberCell(running)];
  return element("tr", {}, ...cells, cell(actions[status]?.() ?? ""));
}

function noteChanges(hosts) {
  const now = hosts.map((host) => {
    const before = known?.get(host.name);
    let follow = before?.follow;
    if (host.status !== before?.status && (known || host.status !== "alive")) {
      follow = note(host, Math.max(host.machines, before?.machines ?? 0));
    }
    follow?.(host.machines);
    return [host.name, { ...host, follow }];
  });
  known = new Map(now);
}

/** Adds a line. If the host `had` machines that are now leaving it, returns what updates that. */
function note({ name, status }, had) {
  const time = element("time", {}, new Date().toLocaleTimeString("en-GB"));
  const line = element("li", {}, time, `${name} is ${status}`);
  byId("events").prepend(line);
  byId("events").children[MAX_EVENTS]?.remove();
  const verb = { dead: "rescued", draining: "moved" }[status];
  if (!verb || had === 0) return undefined;
  const [bar, words] = [element("progress", { max: had }), element("span", {})];
  line.append(bar, words);
  return (left) => {
    bar.value = Math.max(had - left, 0);
    words.textContent = `${count(bar.value)} of ${count(had)} ${verb}`;
  };
}
