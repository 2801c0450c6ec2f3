import { randomInt } from "node:crypto";

import { RoostError, Suspended } from "./errors.mjs";
import type { History } from "./history.mjs";
import { type Answer, newKey, type Parts, Patience } from "./hosts.mjs";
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

/** A command in a machine. Its output comes once and in order, through moves and broken connections. */
export class Process {
  pid = 0;
  /** How many bytes of its output have been given. */
  offset = 0;
  readonly #history: History;
  readonly #reader = randomInt(2 ** 48 - 1);
  #epoch: number;
  #start: NewCommand | undefined;
  #end: Extract<Event, { type: "exit" }> | undefined;
  #hasGap = false;

  constructor(history: History, which: number | NewCommand, epoch = history.epoch) {
    [this.#history, this.#epoch] = [history, epoch];
    if (typeof which === "number") this.pid = which;
    else this.#start = which;
  }

  /** Waits for its end. The result has the rest of its output. */
  async wait({ onOutput, max_bytes = 64 << 20 }: WaitOptions = {}): Promise<Result> {
    const kept = { stdout: [] as Buffer[], stderr: [] as Buffer[] };
    const room = { stdout: max_bytes, stderr: max_bytes };
    for await (const piece of this.output()) {
      if (room[piece.stream] > 0) kept[piece.stream].push(piece.data.subarray(0, room[piece.stream]));
      room[piece.stream] -= piece.data.length;
      await onOutput?.(piece);
    }
    const { exit_code, timed_out, warning = null } = this.#end!;
    const [stdout_bytes, stderr_bytes] = [Buffer.concat(kept.stdout), Buffer.concat(kept.stderr)];
    const [stdout, stderr] = [stdout_bytes.toString(), stderr_bytes.toString()];
    const truncated = this.#hasGap || room.stdout < 0 || room.stderr < 0;
    return { pid: this.pid, exit_code, stdout, stderr, stdout_bytes, stderr_bytes, timed_out, truncated, warning };
  }

  /** Kills it, with all that it has started. */
  async kill(): Promise<void> {
    await this.#send("DELETE", `/processes/${this.pid}`, { isBrief: true });
  }

  /** Its output as it comes, until it has ended. The command waits for whoever reads this. */
  async *output(): AsyncGenerator<Output> {
    const [key, { hosts, path, name }] = [newKey(), this.#history];
    for (let patience = new Patience(hosts.retryS), mayHaveBegun = false; !this.#end; mayHaveBegun = true) {
      const answer = await this.#attach(key).catch((error) => {
        if (error instanceof RoostError) error.inDoubt ||= mayHaveBegun;
        throw error;
      });
      const [began, offset] = [performance.now(), this.offset];
      let [failure, isAbandoned] = ["it has broken off", false];
      try {
        for await (const event of eventsIn(answer.pieces)) {
          if (event.type === "stdout" || event.type === "stderr") {
            this.offset = event.offset;
            isAbandoned = true;
            yield { stream: event.type, data: Buffer.from(event.data, "base64") };
            isAbandoned = false;
          } else if (event.type === "error") failure = event.message;
          else await this.#note(event);
        }
      } catch (error) {
        failure = String(error);
      } finally {
        // Otherwise the command would wait for this reader to come back.
        if (isAbandoned) await this.#acknowledge(this.offset, true).catch(() => {});
      }
      if (this.#end) return;
      if (this.offset > offset || performance.now() > began + 10_000) patience = new Patience(hosts.retryS);
      // To attach again would undo a suspend.
      const isSuspended = (await hosts.send("GET", path)).headers.get("roost-suspended") === "true";
      if (isSuspended && !this.#start) throw new Suspended(name, this.pid);
      await patience.pauseAfter(new RoostError(`the command's output: ${failure}`, "interrupted", undefined, true));
    }
  }

  #attach(key: Record<string, string>): Promise<Answer> {
    const [headers, reader] = [{ Accept: "text/event-stream" }, this.#reader];
    if (this.#start) {
      const parts = { json: this.#start, headers: { ...headers, ...key }, query: { reader }, isStream: true };
      return this.#send("POST", "/exec", parts);
    }
    const query = { reader, offset: this.offset, encoding: "base64" };
    return this.#send("GET", `/processes/${this.pid}/output`, { headers, query, isStream: true });
  }

  async #note(event: Event): Promise<void> {
    if (event.type === "start") {
      this.#hasGap ||= event.offset > this.offset;
      [this.pid, this.offset, this.#start] = [event.pid, event.offset, undefined];
    } else if (event.type === "exit") {
      this.#end = event;
    } else if (event.type === "acknowledge") {
      // If this fails the stream is given up, and the next one asks again.
      await this.#acknowledge(event.offset, false);
    }
  }

  async #acknowledge(offset: number, leaving: boolean): Promise<void> {
    const [{ hosts, path }, json] = [this.#history, { reader: this.#reader, offset, leaving }];
    await hosts.send("POST", `${path}/processes/${this.pid}/acknowledge`, { json, isPatient: false, isBrief: true });
  }

  async #send(method: string, call: string, parts?: Parts): Promise<Answer> {
    const answer = await this.#history.send(method, call, parts, this.#epoch);
    this.#epoch = Number(answer.headers.get("roost-epoch"));
    return answer;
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
