// What the dashboard's parts share: calling the API, and making elements.

/** @type {(id: string) => any} */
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

/** @param {[string, string, boolean?]} figure its label, its value, and whether that is bad */
export function figure([label, value, isBad]) {
  const number = element("strong", { className: isBad ? "dead" : "" }, value);
  return element("div", {}, number, element("span", { className: "quiet" }, label));
}

/**
 * Shows a log's `text`, and keeps its end in view unless the reader has scrolled away.
 * @param {HTMLElement} log
 * @param {string} text
 */
export function follow(log, text) {
  const isAtEnd = log.scrollHeight - log.scrollTop - log.clientHeight < 20;
  if (log.textContent === text) return;
  log.textContent = text;
  if (isAtEnd) log.scrollTop = log.scrollHeight;
}

/** Redraws text only if its data has changed, so that a selection is not lost. */
export function redraw(parent, items, draw) {
  const shown = JSON.stringify(items);
  if (parent.shown !== shown) parent.replaceChildren(...items.map(draw));
  parent.shown = shown;
}

/** How long a reading may take before the page says that its host is not answering. */
const PATIENCE_S = 3;

/**
 * A host that hangs leaves its connections open, so what the page keeps up to date is read with this.
 * An open question stops the page, with answers waiting. So the seconds are counted singly, and that costs only one.
 */
export function patience() {
  const controller = new AbortController();
  /** @param {number} left */
  const wait = (left) => (left ? setTimeout(wait, 1000, left - 1) : controller.abort(new DOMException("It is late.", "TimeoutError")));
  wait(PATIENCE_S);
  return controller.signal;
}

/** @type {(path: string) => Promise<any>} */
export const read = (path) => request("GET", path, { signal: patience() }).then(resultOf);

/** @type {(method: string, path: string, body?: object) => Promise<any>} */
export const call = (method, path, body) => request(method, path, { body }).then(resultOf);

/** @type {(method: string, path: string, more: {headers?: object, body?: object, signal?: AbortSignal}) => Promise<Response>} */
export async function request(method, path, { headers: own, body, signal }) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}`, ...own };
  const answer = await fetch(path, { method, headers, signal, body: body && JSON.stringify(body) });
  if (!answer.ok) throw await refusalOf(answer);
  return answer;
}

/** @type {(answer: Response) => Promise<any>} */
export const resultOf = (answer) => (answer.headers.get("Content-Type")?.includes("json") ? answer.json() : answer.text());

/** @param {Response} answer a host's, an agent's or a proxy's */
export async function refusalOf(answer) {
  const body = await answer.json().catch(() => ({}));
  const { message, code } = body.error ?? body;
  return Object.assign(new Error(message ?? `The answer was ${answer.status}.`), { status: answer.status, code });
}
