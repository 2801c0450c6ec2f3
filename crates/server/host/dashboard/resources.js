// Volumes, tokens and projects.

import { Pages, machineLink, minorCell, onSubmit, removal, stamped } from "./lists.js";
import { byId, call, cell, count, element, numberCell, read } from "./page.js";
import { redrawRows } from "./rows.js";

/** @typedef {{name: string, stamp?: string, size_mib: number, machine: ?string}} Volume */
/** @typedef {{id: string, machines?: string[], deleted_machines?: string[], project?: string, expires_unix_ms: number}} Token */
/** @typedef {{name: string, stamp?: string, max_machines: ?number, max_memory_mib: ?number, max_stored_mib: ?number}} Project */
/** @typedef {{project: string, machines: number, memory_mib: number, stored_bytes: number, awake_seconds: number}} Use */

/** Reading it asks every host. */
const USAGE_REFRESH_MS = 30_000;
/** Reading one asks the bucket about each of its machines. */
const TOKEN_REFRESH_MS = 5000;

const [volumes, tokens, projects] = ["volumes", "tokens", "projects"].map((kind) => new Pages(kind));
/** @type {{readAt: number, projects: Use[]}} */
let usage = { readAt: -Infinity, projects: [] };
/**
 * The tokens that are shown, by id. A list leaves out their machines, so each is read by itself.
 * @type {Map<string, Token & {readAt: number}>}
 */
const wholeTokens = new Map();

export async function showVolumes() {
  /** @param {Volume} volume */
  const row = ({ name, stamp, size_mib, machine }) => {
    const remove = removal(`/v1/volumes/${stamped({ name, stamp })}`, "Delete", `Delete the volume ${name} and all its data?`);
    return element("tr", {}, cell(name), numberCell(size_mib), cell(machine ? machineLink(machine) : "none"), cell(remove));
  };
  const page = await volumes.read({ stamps: "true" });
  if (page) redrawRows(byId("volumes"), page, stamped, row);
}

export async function showTokens() {
  /** @param {Token} token */
  const row = ({ id, machines, deleted_machines: deleted = [], project, expires_unix_ms }) => {
    const names = machines?.map((name) => (deleted.includes(name) ? `an earlier ${name} (deleted)` : name));
    const scope = wholeTokens.has(id) ? (names?.join(", ") ?? `the project ${project}`) : "not known yet";
    const revoke = removal(`/v1/tokens/${id}`, "Revoke", `Revoke the token ${id}?`);
    return element("tr", {}, cell(id), cell(scope), cell(new Date(expires_unix_ms).toLocaleString()), cell(revoke));
  };
  const page = await tokens.read();
  if (!page) return;
  for (const id of wholeTokens.keys()) if (!page.some((it) => it.id === id)) wholeTokens.delete(id);
  const [turn, readAt] = [tokens.turn, performance.now()];
  const unread = page.filter(({ id }) => {
    const known = wholeTokens.get(id);
    return !known || (known.machines && readAt - known.readAt > TOKEN_REFRESH_MS);
  });
  // A token that cannot be read is still listed, so that it can be revoked.
  await Promise.allSettled(unread.map(async ({ id }) => wholeTokens.set(id, { ...(await read(`/v1/tokens/${id}`)), readAt })));
  if (turn === tokens.turn) redrawRows(byId("tokens"), page.map((it) => wholeTokens.get(it.id) ?? it), ({ id }) => id, row);
}

export async function showProjects() {
  /** @param {number} used @param {?number} quota */
  const share = (used, quota) => cell(count(Math.ceil(used)) + (quota == null ? "" : ` of ${count(quota)}`));
  /** @param {Project & Partial<Use>} project */
  const row = ({ name, stamp, machines = 0, memory_mib = 0, stored_bytes = 0, awake_seconds = 0, ...quotas }) =>
    element(
      "tr",
      {},
      cell(name),
      share(machines, quotas.max_machines),
      share(memory_mib, quotas.max_memory_mib),
      share(stored_bytes / 2 ** 20, quotas.max_stored_mib),
      minorCell((awake_seconds / 3600).toFixed(1)),
      cell(removal(`/v1/projects/${stamped({ name, stamp })}`, "Delete", `Delete the project ${name}?`)),
    );
  if (performance.now() - usage.readAt > USAGE_REFRESH_MS) {
    usage = { readAt: performance.now(), projects: (await call("GET", "/v1/usage")).projects };
  }
  const page = await projects.read({ stamps: "true" });
  const withUse = page?.map((project) => ({ ...project, ...usage.projects.find((it) => it.project === project.name) }));
  if (withUse) redrawRows(byId("projects"), withUse, stamped, row);
}

onSubmit(byId("volumes-form"), (fields) => call("POST", "/v1/volumes", fields));
onSubmit(byId("projects-form"), (fields) => call("POST", "/v1/projects", fields));
onSubmit(byId("tokens-form"), async ({ machines, project, hours }) => {
  const body = { machines: machines?.match(/[^\s,]+/g), project, expires_in_s: hours && hours * 3600 };
  const { token } = await call("POST", "/v1/tokens", body);
  byId("new-token").replaceChildren("Copy it now, since it is not shown again: ", element("code", {}, token));
});
addEventListener("hashchange", () => {
  byId("new-token").replaceChildren();
  wholeTokens.clear();
});
