// What the dashboard's parts share: calling the API, and making elements.

export const byId = (id) => document.getElementById(id);
export const count = (number) => number.toLocaleString("en");

/** An element. Children are nodes or plain text, so nothing from the API is ever read as HTML. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const cell = (...children) => element("td", {}, ...children);
export const numberCell = (number) => element("td", { className: "number" }, count(number));
export const state = (word) => element("span", { className: `state ${word}` }, word);

/** Redraws a list only if its data has changed, so that a click or the focus is not lost. */
export function redraw(parent, items, draw) {
  const shown = JSON.stringify(items);
  if (parent.shown !== shown) parent.replaceChildren(...items.map(draw));
  parent.shown = shown;
}

/** How long a reading may take before the page says that its host is not answering. */
const PATIENCE_MS = 3000;

/**
 * Reads what the page keeps up to date. A host that hangs leaves its connections open, so this gives up.
 * @param {string} path
 * @returns {Promise<any>}
 */
export const read = (path) => call("GET", path, undefined, AbortSignal.timeout(PATIENCE_MS));

export async function call(method, path, body, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const answer = await fetch(path, { method, headers, signal, body: body && JSON.stringify(body) });
  const text = await answer.text();
  if (answer.ok) return answer.headers.get("Content-Type")?.includes("json") ? JSON.parse(text) : text;
  const message = answer.headers.has("Roost-Error") ? JSON.parse(text).error.message : text;
  throw Object.assign(new Error(message), { status: answer.status });
}

/** Does what the operator asked for, shows any refusal, and has the page brought up to date. */
export async function act(work) {
  const notice = document.querySelector("dialog[open] [role=alert]") ?? byId("notice");
  try {
    notice.textContent = "";
    await work();
    dispatchEvent(new Event("acted"));
  } catch (error) {
    notice.textContent = error.message;
  }
}

/** A button for `work`. If there is a `question`, it is asked first. */
export function button(label, work, question) {
  const onclick = async ({ target }) => {
    if (question && !confirm(question)) return;
    target.disabled = true;
    await act(work);
    target.disabled = false;
  };
  return element("button", { onclick }, label);
}
