import { randomInt } from "node:crypto";

import { RoostError, Suspended, WentBack } from "./errors.mjs";
import { BRIEF_MS } from "./exchange.mjs";
import type { History } from "./history.mjs";
import { type Answer, newKey, Patience } from "./hosts.mjs";
import { Identity } from "./identity.mjs";
import type { components } from "./types.mjs";

type Event = components["schemas"]["CommandEvent"];
type NewCommand = components["schemas"]["NewCommand"];

/** A piece of a command's output. */
export interface Output {
  stream: "stdout" | "stderr";
  data: Buffer;
}

export interface WaitOptions {
  /** Gets each piece of output as it comes. */
  onOutput?: (piece: Output) => unknown;
  /** How much of each of the two outputs the result may have. By default 64 MiB. */
  max_bytes?: number;
}

/** How a command has ended, and what it wrote. */
export interface Result extends Required<Omit<components["schemas"]["CommandResult"], "truncated">> {
  stdout_bytes: Buffer;
  stderr_bytes: Buffer;
  /** Whether some output is missing: there was over `max_bytes`, or it was written while nobody read it. */
  truncated: boolean;
}

// Whoever stops reading is not held up for longer.
const LEAVING_MS = 2000;

/** What the waits have read of one output. */
class Kept {
  pieces: Buffer[] = [];
  bytes = 0;
  isCut = false;

  add(data: Buffer, maxBytes: number): void {
    const part = data.subarray(0, Math.max(maxBytes - this.bytes, 0));
    if (part.length) this.pieces.push(part);
    this.bytes += part.length;
    this.isCut ||= part.length < data.length;
  }
}

/** A command in a machine. Its output comes once and in order, through moves and broken connections. */
export class Process {
  pid = 0;
  /** How many bytes of its output have been given. */
  offset = 0;
  /** Whether some output was skipped, since it was written while nobody read it. */
  truncated = false;
  readonly #history: History;
  /** An `exec` is one call of its machine, and ends at any break. */
  readonly #calls: History | Identity;
  readonly #reader = randomInt(2 ** 48 - 1);
  readonly #key = newKey();
  #start: NewCommand | undefined;
  #end: Extract<Event, { type: "exit" }> | undefined;
  #kept = { stdout: new Kept(), stderr: new Kept() };
  /** The epoch in which the first of its output was read. */
  #since: number | undefined;

  constructor(history: History, which: Identity | NewCommand) {
    [this.#history, this.#calls] = [history, which instanceof Identity ? which : history];
    if (which instanceof Identity) this.pid = which.pid;
    else this.#start = which;
  }

  /** Waits for its end. The result has what this and earlier waits have read. */
  async wait({ onOutput, max_bytes = 64 << 20 }: WaitOptions = {}): Promise<Result> {
    for await (const piece of this.#read(max_bytes)) await onOutput?.(piece);
    const [{ exit_code, timed_out, warning = null }, kept] = [this.#end!, [this.#kept.stdout, this.#kept.stderr]];
    const [stdout_bytes, stderr_bytes] = kept.map((it) => Buffer.concat(it.pieces, Math.min(it.bytes, max_bytes)));
    const [stdout, stderr] = [stdout_bytes.toString(), stderr_bytes.toString()];
    const truncated = this.truncated || kept.some((it) => it.isCut || it.bytes > max_bytes);
    return { pid: this.pid, exit_code, stdout, stderr, stdout_bytes, stderr_bytes, timed_out, truncated, warning };
  }

  /** Its output as it comes, until it has ended. The command waits for whoever reads this. */
  output(): AsyncGenerator<Output> {
    return this.#read();
  }

  /** Kills it, with all that it has started. */
  async kill(): Promise<void> {
    await this.#calls.send("DELETE", `/processes/${this.pid}`, { silenceMs: BRIEF_MS });
  }

  /** With `maxBytes` the output is kept for the result too, which tells of a gap. Otherwise an error does. */
  async *#read(maxBytes?: number): AsyncGenerator<Output> {
    const { hosts, name } = this.#history;
    let [since, hasAttached, mustLeave] = [this.#since, false, true];
    try {
      for (let patience = new Patience(hosts.retryS); !this.#end; ) {
        const [answer, isFirst] = [await this.#attach(since), !hasAttached];
        [since, hasAttached] = [since ?? Number(answer.headers.get("roost-epoch")), true];
        const [began, offset] = [performance.now(), this.offset];
        let [failure, lost] = ["it has broken off", 0];
        try {
          for await (const event of eventsIn(answer.pieces)) {
            if (event.type === "stdout" || event.type === "stderr") {
              this.#since = since;
              const piece = this.#take(event, maxBytes);
              if (piece) yield piece;
            } else if (event.type === "start") {
              const gap = this.#begin(event);
              if ((lost = isFirst || maxBytes !== undefined ? 0 : gap)) break;
            } else if (event.type === "acknowledge") {
              // If this fails the stream is given up, and the next one asks again.
              await this.#acknowledge(event.offset, false);
            } else if (event.type === "exit") this.#end = event;
            else failure = event.message;
          }
        } catch (error) {
          if (!(error instanceof RoostError)) throw error;
          failure = error.message;
        }
        if (lost) throw new RoostError(`${lost} bytes of the command's output are no longer kept`, "output_lost");
        if (this.#end) return;
        if (this.offset > offset || performance.now() > began + 10_000) patience = new Patience(hosts.retryS);
        // To attach again would undo a suspend.
        const isSuspended = (await this.#history.look()).headers.get("roost-suspended") === "true";
        if (isSuspended && !this.#start) throw new Suspended(name, this.pid);
        await patience.pauseAfter(new RoostError(`the command's output: ${failure}`, "interrupted"));
      }
    } catch (error) {
      if (error instanceof RoostError) error.inDoubt ||= hasAttached;
      // The machine's output may now differ from what was read of it.
      if (error instanceof WentBack && this.#since !== undefined) {
        [this.offset, this.truncated, this.#since] = [0, false, undefined];
        this.#kept = { stdout: new Kept(), stderr: new Kept() };
      }
      mustLeave = !(error instanceof WentBack || error instanceof Suspended);
      throw error;
    } finally {
      // Otherwise the command would wait for this reader to come back.
      if (mustLeave && this.pid && !this.#end) await this.#acknowledge(this.offset, true).catch(() => {});
    }
  }

  #attach(since: number | undefined): Promise<Answer> {
    const [headers, reader] = [{ Accept: "text/event-stream" }, this.#reader];
    if (this.#start) {
      const call = { json: this.#start, headers: { ...headers, ...this.#key }, query: { reader }, since, isStream: true };
      return this.#calls.send("POST", "/exec", call);
    }
    const query = { reader, offset: this.offset, encoding: "base64" };
    return this.#calls.send("GET", `/processes/${this.pid}/output`, { headers, query, since, isStream: true });
  }

  /** How many bytes the stream has skipped. */
  #begin({ pid, offset }: Extract<Event, { type: "start" }>): number {
    const gap = Math.max(offset - this.offset, 0);
    [this.pid, this.offset, this.#start] = [pid, this.offset + gap, undefined];
    this.truncated ||= gap > 0;
    return gap;
  }

  /** The part of a piece that no other reader of this object has had. */
  #take(event: Extract<Event, { type: Output["stream"] }>, maxBytes: number | undefined): Output | undefined {
    if (event.offset <= this.offset) return undefined;
    const data = Buffer.from(event.data, "base64").subarray(this.offset - event.offset);
    this.offset = event.offset;
    if (maxBytes !== undefined) this.#kept[event.type].add(data, maxBytes);
    return { stream: event.type, data };
  }

  async #acknowledge(offset: number, leaving: boolean): Promise<void> {
    await this.#history.acknowledge(this.pid, { reader: this.#reader, offset, leaving }, leaving ? LEAVING_MS : BRIEF_MS);
  }
}

/** A host puts each event's data on one line. */
async function* eventsIn(pieces: AsyncIterable<Uint8Array>): AsyncGenerator<Event> {
  const decoder = new TextDecoder();
  let rest = "";
  for await (const piece of pieces) {
    const lines = (rest + decoder.decode(piece, { stream: true })).split("\n");
    rest = lines.pop()!;
    yield* lines.filter((it) => it.startsWith("data: ")).map((it): Event => JSON.parse(it.slice("data: ".length)));
  }
}
