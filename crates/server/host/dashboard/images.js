// The images, and the log of one build.

import { Pages, minorCell, onSubmit, removal, stamped } from "./lists.js";
import { byId, call, cell, count, element, follow, numberCell, read, state } from "./page.js";
import { redrawRows } from "./rows.js";

/**
 * @typedef {object} Image
 * @property {string} name
 * @property {string} [stamp]
 * @property {?string} template
 * @property {string} [project]
 * @property {string} state
 * @property {?string} build
 * @property {number} memory_mib
 * @property {number} disk_mib
 * @property {number} stored_mib
 */

const pages = new Pages("images");
/** @type {{id: string, lines: string[], isWhole: boolean}} */
let build = { id: "", lines: [], isWhole: false };

/** @param {string} id the build whose log is shown, or "" */
export async function showImages(id) {
  byId("build").hidden = !id;
  const [images] = await Promise.all([pages.read({ stamps: "true" }), id && showBuild(id)]);
  // An image gets a new stamp when its build ends, and keeps its row.
  if (images) redrawRows(byId("images"), images, ({ name }) => name, row);
}

/** @param {string} id */
async function showBuild(id) {
  if (build.id !== id) build = { id, lines: [], isWhole: false };
  const [shown, offset] = [build, build.lines.length];
  if (shown.isWhole) return;
  const { image, state: word, error, log } = await read(`/v1/builds/${id}?offset=${offset}`);
  if (build !== shown || shown.lines.length !== offset) return;
  shown.lines.push(...log);
  shown.isWhole = word !== "building" && log.length === 0;
  byId("build-title").replaceChildren(`The build of ${image} `, state(word));
  follow(byId("build-log"), [...shown.lines, error ?? ""].join("\n"));
}

/** @param {Image} image */
function row({ name, stamp, template, project, state: word, build: id, memory_mib, disk_mib, stored_mib }) {
  const sizes = `${count(memory_mib)} MiB of memory, ${count(disk_mib)} of disk`;
  const log = id ? element("a", { href: `#/images/${id}` }, "Log") : "";
  const remove = removal(`/v1/images/${stamped({ name, stamp })}`, "Delete", `Delete the image ${name}?`);
  remove.value = stamp ?? "";
  const cells = [cell(template ?? name), cell(state(word)), minorCell(project ?? ""), minorCell(sizes)];
  const mayManage = sessionStorage.role === "operator" || Boolean(project);
  return element("tr", {}, ...cells, numberCell(stored_mib), mayManage ? cell(log, remove) : cell());
}

onSubmit(byId("images-form"), async (fields) => {
  const from = location.hash;
  const { build: id } = await call("POST", "/v1/images", fields);
  if (location.hash === from) location.hash = `/images/${id}`;
});
