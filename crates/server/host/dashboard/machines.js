// The machines: a page of them at a time, searched by the host, and one in detail.

import { act, button, byId, call, cell, element, numberCell, read, redraw, state } from "./page.js";

const PAGE_ROWS = 15;
const WILL_BOOT = "Its memory was not kept, so it will boot without the processes that were running.";

/** The `after` of each page up to the one that is shown. */
let pages = [""];
let next = null;
let latest = 0;

export async function showMachines() {
  const turn = ++latest;
  const search = byId("search").value.trim().toLowerCase();
  const query = new URLSearchParams({ limit: PAGE_ROWS, after: pages.at(-1), search });
  const page = await read(`/v1/machines?${query}`);
  if (turn !== latest) return;
  next = page.next;
  byId("previous").disabled = pages.length === 1;
  byId("next").disabled = next === null;
  redraw(byId("machines"), page.machines, row);
}

function turnTo(newPages) {
  pages = newPages;
  act(showMachines);
}

byId("search").oninput = () => turnTo([""]);
byId("previous").onclick = () => turnTo(pages.slice(0, -1));
byId("next").onclick = () => turnTo([...pages, next]);
byId("create").onsubmit = (event) => {
  event.preventDefault();
  const given = [...new FormData(event.target)].filter(([, value]) => value);
  act(async () => {
    const made = await call("POST", "/v1/machines", Object.fromEntries(given));
    event.target.reset();
    [byId("search").value, pages] = [made.name, [""]];
  });
};

function row({ name, state: word, host, epoch, image }) {
  const open = Object.assign(button(name, () => showDetail(name)), { className: "link" });
  const [label, verb] = word === "running" ? ["Suspend", "suspend"] : ["Wake", "wake"];
  const toggle = button(label, () => call("POST", `/v1/machines/${name}/${verb}`));
  const cells = [cell(open), cell(state(word)), cell(host ?? ""), numberCell(epoch), cell(image)];
  return element("tr", {}, ...cells, cell(toggle));
}

/**
 * @param {string} name
 * @param {{memory_kept?: boolean}} [answer] of the call that has just changed or made the machine
 */
async function showDetail(name, answer) {
  const [dialog, path] = [byId("detail"), `/v1/machines/${name}`];
  const machine = await call("GET", path);
  const { checkpoints } = await call("GET", `${path}/checkpoints`);
  const order = (method, what, body) => async () => {
    await showDetail(name, await call(method, `${path}/${what}`, body));
  };
  const fork = (checkpoint) => async () => {
    const child = await call("POST", `${path}/fork`, { checkpoint });
    await showDetail(child.name, child);
  };
  const remove = async () => {
    await call("DELETE", path);
    dialog.close();
  };
  const checkpointRow = ({ id, created_unix_ms }) =>
    element(
      "tr",
      {},
      cell(id),
      cell(new Date(created_unix_ms).toLocaleString()),
      cell(
        button("Restore", order("POST", "restore", { checkpoint: id }), `Take ${name} back to ${id}?`),
        button("Fork", fork(id)),
        button("Drop", order("DELETE", `checkpoints/${id}`), `Drop checkpoint ${id}?`),
      ),
    );
  const facts = Object.entries(machine).flatMap(([field, value]) => [
    element("dt", {}, field),
    element("dd", {}, String(value ?? "none")),
  ]);
  dialog.replaceChildren(
    element("h2", {}, name),
    element("dl", {}, ...facts),
    element("h2", {}, "Checkpoints"),
    checkpoints.length ? element("table", {}, ...checkpoints.map(checkpointRow)) : "None.",
    element("p", { role: "alert", className: "dead" }, answer?.memory_kept === false ? WILL_BOOT : ""),
    element(
      "div",
      { className: "tools" },
      button("Wake", order("POST", "wake")),
      button("Suspend", order("POST", "suspend")),
      button("Checkpoint", order("POST", "checkpoints")),
      button("Fork", fork(undefined)),
      button("Delete", remove, `Delete ${name} for good?`),
      button("Close", () => dialog.close()),
    ),
  );
  if (!dialog.open) dialog.showModal();
}
