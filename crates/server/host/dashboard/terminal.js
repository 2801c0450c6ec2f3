// A shell in a Linux machine: its connection, its keyboard and its drawing.

import { Agent } from "./agent.js";
import { element } from "./page.js";
import { Screen } from "./screen.js";

const ROWS = 24;
const MAX_SCROLLED_LINES = 2000;
const BOOT_PATIENCE_MS = 120_000;
const RETRY_MS = 1000;
/** A call that outlives its page must be small. */
const MAX_INPUT_BYTES = 16 << 10;
/** @type {Record<string, string>} */
const CURSOR_KEYS = { ArrowUp: "A", ArrowDown: "B", ArrowRight: "C", ArrowLeft: "D", Home: "H", End: "F" };
/** @type {Record<string, string>} */
const KEYS = {
  Enter: "\r", Backspace: "\x7f", Tab: "\t", Escape: "\x1b",
  Insert: "\x1b[2~", Delete: "\x1b[3~", PageUp: "\x1b[5~", PageDown: "\x1b[6~",
  ...Object.fromEntries("OP OQ OR OS [15~ [17~ [18~ [19~ [20~ [21~".split(" ").map((it, n) => [`F${n + 1}`, `\x1b${it}`])),
};

/**
 * @param {string} machine
 * @param {() => Promise<unknown>} check fails if another machine has taken the name
 * @param {AbortSignal} leaving ends the shell
 * @returns {{parts: HTMLElement[], isOpen: () => boolean}}
 */
export function terminalPanel(machine, check, leaving) {
  const [status, place] = [element("span", { className: "quiet" }, "It keeps the machine awake."), element("div", {})];
  const open = element("button", {}, "Open a terminal");
  const offer = element("div", { className: "row" }, open, status);
  /** @type {Terminal | undefined} */
  let terminal;
  const isOpen = () => Boolean(terminal?.isConnected);

  /** Goes back to the shell if the machine still has it, and otherwise starts one. */
  async function run() {
    await check();
    try {
      if (terminal?.hasShell) return await terminal.run();
    } catch (/** @type {any} */ error) {
      if (error.code !== "not_found") throw error;
      await check();
    }
    terminal = new Terminal(new Agent(machine), place, leaving);
    return terminal.run();
  }

  /** A call is refused once it has waited some seconds for a boot, which may take much longer. */
  async function runWhenAwake() {
    const giveUpAt = performance.now() + BOOT_PATIENCE_MS;
    for (;;) {
      try {
        return await run();
      } catch (/** @type {any} */ error) {
        if (error.status !== 503 || performance.now() > giveUpAt) throw error;
        await new Promise((wake) => setTimeout(wake, RETRY_MS));
        if (leaving.aborted) throw error;
      }
    }
  }

  open.onclick = async () => {
    offer.hidden = true;
    status.textContent = await runWhenAwake().catch((error) => `The terminal has lost its machine: ${error.message}`);
    [offer.hidden, open.textContent] = [false, terminal?.hasShell ? "Connect again" : "Open a terminal"];
  };
  leaving.addEventListener("abort", () => terminal?.kill());
  addEventListener("beforeunload", (event) => isOpen() && event.preventDefault(), { signal: leaving });
  addEventListener("pagehide", () => terminal?.kill(), { signal: leaving });
  return { parts: [place, offer], isOpen };
}

class Terminal {
  /** @param {Agent} agent @param {HTMLElement} place @param {AbortSignal} leaving */
  constructor(agent, place, leaving) {
    this.agent = agent;
    this.leaving = leaving;
    // After a reboot or a restore, the shell's pid may be another command's.
    this.process = { tag: `terminal-${crypto.getRandomValues(new BigUint64Array(1))[0]}` };
    this.hasShell = false;
    this.isConnected = false;
    /** @type {Promise<unknown>} */
    this.sending = Promise.resolve();
    this.isDrawDue = false;
    this.scrolled = element("div", {});
    this.lines = element("div", {});
    // Only a text field brings up a phone's keyboard, and takes composed characters.
    this.keyboard = element("textarea", { ariaLabel: "Terminal", autocapitalize: "off", spellcheck: false });
    this.view = element("div", { id: "terminal" }, this.scrolled, this.lines, this.keyboard);
    place.replaceChildren(this.view);
    const sample = this.lines.appendChild(element("span", {}, "m".repeat(10)));
    const columns = Math.floor((10 * this.lines.clientWidth) / sample.getBoundingClientRect().width);
    this.screen = new Screen(Math.max(columns, 20), ROWS, (reply) => this.send(reply));
    this.listen();
  }

  /** @returns {Promise<string>} how the shell ended */
  async run() {
    const { process, screen } = this;
    const shell = { cmd: "/bin/bash", args: ["-il"], envs: { TERM: "xterm-256color", LANG: "C.UTF-8" } };
    const events = this.hasShell
      ? this.agent.stream("/process.Process/Connect", { process })
      : this.agent.stream("/process.Process/Start", { ...process, process: shell, pty: { size: { cols: screen.columns, rows: ROWS } } });
    const decoder = new TextDecoder();
    try {
      for await (const { event } of events) {
        if (event.end) break;
        if (event.start) this.begin();
        const bytes = Uint8Array.from(atob(event.data?.pty ?? ""), (byte) => byte.charCodeAt(0));
        screen.write(decoder.decode(bytes, { stream: true }));
        screen.scrolled.splice(0, screen.scrolled.length - MAX_SCROLLED_LINES);
        if (!this.isDrawDue) requestAnimationFrame(() => this.draw());
        this.isDrawDue = true;
      }
    } finally {
      this.isConnected = false;
    }
    this.hasShell = false;
    return "The shell has ended.";
  }

  begin() {
    [this.hasShell, this.isConnected] = [true, true];
    this.keyboard.focus();
    if (this.leaving.aborted) this.kill();
  }

  /** A shell that has lost its connection is left, since a call would wake a machine that was suspended. */
  kill() {
    const message = { process: this.process, signal: "SIGNAL_SIGKILL" };
    if (this.isConnected) this.agent.call("/process.Process/SendSignal", message).catch(() => {});
  }

  /** Sends input in order. If some is lost, so is all that waits behind it. @param {string} text */
  send(text) {
    const bytes = new TextEncoder().encode(text);
    for (let at = 0; this.isConnected && at < bytes.length; at += MAX_INPUT_BYTES) {
      const input = { pty: btoa(String.fromCharCode(...bytes.subarray(at, at + MAX_INPUT_BYTES))) };
      const sent = this.sending.then(() => this.agent.call("/process.Process/SendInput", { process: this.process, input }));
      this.sending = sent;
      sent.catch(() => {
        if (this.sending !== sent) return;
        this.sending = Promise.resolve();
        this.screen.write("\r\n[Some of what was typed may be lost.]\r\n");
        this.draw();
      });
    }
  }

  listen() {
    const { keyboard, screen } = this;
    const takeText = () => {
      this.send(keyboard.value.replaceAll("\n", "\r"));
      keyboard.value = "";
    };
    this.view.onclick = () => getSelection()?.toString() || keyboard.focus({ preventScroll: true });
    keyboard.oninput = (/** @type {InputEvent} */ event) => event.isComposing || takeText();
    keyboard.addEventListener("compositionend", takeText);
    keyboard.onpaste = (/** @type {ClipboardEvent} */ event) => {
      event.preventDefault();
      const text = (event.clipboardData?.getData("text") ?? "").replace(/\r?\n/g, "\r").replaceAll("\x1b", "");
      this.send(screen.marksPastes ? `\x1b[200~${text}\x1b[201~` : text);
    };
    keyboard.onkeydown = (/** @type {KeyboardEvent} */ event) => {
      const sequence = sequenceOf(event, screen);
      if (sequence === undefined) return;
      event.preventDefault();
      this.send(sequence);
    };
  }

  draw() {
    const { view, screen, scrolled } = this;
    const isAtEnd = view.scrollHeight - view.scrollTop - view.clientHeight < 20;
    scrolled.append(...screen.scrolled.splice(0).map((line) => drawLine(line, -1)));
    while (scrolled.childElementCount > MAX_SCROLLED_LINES) scrolled.firstChild.remove();
    const cursor = screen.showsCursor ? Math.min(screen.x, screen.columns - 1) : -1;
    this.lines.replaceChildren(...screen.lines.map((line, y) => drawLine(line, y === screen.y ? cursor : -1)));
    if (isAtEnd) view.scrollTop = view.scrollHeight;
    this.isDrawDue = false;
  }
}

/**
 * What a key sends, unless it is plain text or the browser's. Shift-Tab leaves the terminal.
 * @param {KeyboardEvent} event
 * @param {Screen} screen
 */
function sequenceOf({ key, ctrlKey, altKey, shiftKey, metaKey, isComposing }, screen) {
  if (metaKey || isComposing || (shiftKey && (ctrlKey || key === "Tab")) || (ctrlKey && key === "v")) return undefined;
  if (key in CURSOR_KEYS) return `\x1b${ctrlKey ? "[1;5" : screen.hasApplicationKeys ? "O" : "["}${CURSOR_KEYS[key]}`;
  if (ctrlKey && !altKey && /^[a-z[\\\] ]$/i.test(key)) return String.fromCharCode(key.charCodeAt(0) & 31);
  return altKey && !ctrlKey && /^[a-z.]$/.test(key) ? `\x1b${key}` : KEYS[key];
}

/** @param {import("./screen.js").Cell[]} line @param {number} cursor its column, or -1 */
function drawLine(line, cursor) {
  const drawn = element("div", {});
  for (let [start, end] = [0, 1]; start < line.length; end++) {
    if (line[end]?.style === line[start].style && end !== cursor && start !== cursor) continue;
    const { ink, paper, isBold, isUnderlined, isInverse } = line[start].style;
    const span = drawn.appendChild(element("span", {}, line.slice(start, end).map(({ text }) => text).join("")));
    const colours = [ink ?? "var(--terminal-ink)", paper ?? "var(--terminal-paper)"];
    const [color, backgroundColor] = Boolean(isInverse) === (start === cursor) ? colours : colours.toReversed();
    Object.assign(span.style, { color, backgroundColor, fontWeight: isBold ? "bold" : "", textDecoration: isUnderlined ? "underline" : "" });
    start = end;
  }
  return drawn;
}
