import { NotFound, RoostError } from "./errors.mjs";
import { BRIEF_MS, LONG_MS } from "./exchange.mjs";
import { History } from "./history.mjs";
import { type Answer, type Hosts, jsonOf, newKey } from "./hosts.mjs";
import { Identity } from "./identity.mjs";
import { Process, type Result, type WaitOptions } from "./process.mjs";
import type { components } from "./types.mjs";

/** The API's own objects, by name. */
export type Schemas = components["schemas"];

export type CommandOptions = Pick<Schemas["NewCommand"], "cwd" | "env" | "user" | "timeout_s" | "keep_awake"> & {
  /** All of its input. */
  stdin?: string | Uint8Array;
};

/**
 * One machine, and never a later one of its name. It follows that through moves, and throws `WentBack` once if that may
 * have lost what it was told.
 */
export class Machine {
  readonly name: string;
  /** How it stood when this object was made. `status` asks again. */
  readonly info: Schemas["Machine"];
  readonly #history: History;

  constructor(hosts: Hosts, status: Schemas["Machine"], answer?: Answer) {
    [this.name, this.info, this.#history] = [status.name, status, new History(hosts, status)];
    if (answer) this.#history.recognize(answer);
  }

  /**
   * Runs a script for bash, or a program with its arguments, once. Any exit code is a result. At `timeout_s`, which
   * is 60 by default and may be 0 or null for never, it is killed with all that it has started.
   */
  async exec(command: string | string[], options: CommandOptions & WaitOptions = {}): Promise<Result> {
    const { onOutput, max_bytes, ...rest } = options;
    return new Process(this.#history, bodyOf(command, rest)).wait({ onOutput, max_bytes });
  }

  /** Starts a command, and leaves it running. Without `keep_awake` it sleeps whenever its machine is idle. */
  async start(command: string | string[], options: CommandOptions = {}): Promise<Process> {
    const json = { ...bodyOf(command, options), detach: true };
    const answer = await this.#history.send("POST", "/exec", { json, headers: newKey(), silenceMs: BRIEF_MS });
    const identity = new Identity(this.#history, jsonOf<Schemas["Detached"]>(answer).pid);
    await identity.noteStart(Number(answer.headers.get("roost-epoch")));
    return new Process(this.#history, identity);
  }

  /** A command that was started earlier, whose output is wanted from `offset`. */
  process(pid: number, offset = 0): Process {
    return Object.assign(new Process(this.#history, new Identity(this.#history, pid)), { offset });
  }

  /** The commands that are running, and the last that have ended. */
  async processes(): Promise<Schemas["Process"][]> {
    return jsonOf<Schemas["Processes"]>(await this.#history.send("GET", "/processes")).processes;
  }

  /** A file's bytes. A relative path starts at the user's home. */
  async read(path: string): Promise<Buffer> {
    const answer = await this.#history.send("GET", "/files", { query: { path } });
    if (answer.headers.get("content-type") !== "application/json") return answer.body;
    throw new RoostError(`${path} is a directory`, "unprocessable");
  }

  /** Makes or replaces a file, all at once, and any directories that lead to it. */
  async write(path: string, data: string | Uint8Array, options: { mode?: number; user?: string } = {}): Promise<void> {
    const query = { path, user: options.user, mode: options.mode?.toString(8).padStart(3, "0") };
    const bytes = Buffer.from(data);
    await this.#history.changeFile("PUT", { query, bytes, silenceMs: bytes.length < 1 << 20 ? BRIEF_MS : LONG_MS });
  }

  /** What a directory holds, by name. */
  async listdir(path = "."): Promise<Schemas["DirectoryEntry"][]> {
    const answer = await this.#history.send("GET", "/files", { query: { path } });
    if (answer.headers.get("content-type") === "application/json") return jsonOf<Schemas["Directory"]>(answer).entries;
    throw new RoostError(`${path} is not a directory`, "unprocessable");
  }

  /** Removes a file, or a directory and all that it holds. What is not there is no error. */
  async remove(path: string): Promise<void> {
    await this.#history.changeFile("DELETE", { query: { path }, silenceMs: BRIEF_MS });
  }

  /** Saves its memory and its root disk, and gives the checkpoint's id. */
  async checkpoint(): Promise<string> {
    return jsonOf<Schemas["Checkpoint"]>(await this.#history.send("POST", "/checkpoints", { headers: newKey() })).id;
  }

  /** Takes it back to a checkpoint. */
  async restore(checkpoint: string): Promise<Schemas["Machine"]> {
    return this.#history.beginEpoch("/restore", { json: { checkpoint }, needsPast: false });
  }

  /** Ends its processes, and keeps its disks. With `force` it is like a power cut. */
  async reboot({ force = false } = {}): Promise<Schemas["Machine"]> {
    return this.#history.beginEpoch("/reboot", { query: { force } });
  }

  /** A new machine with its memory and root disk, as they are now or at `checkpoint`. */
  async fork(settings: Omit<Schemas["Fork"], "count"> = {}): Promise<Machine> {
    if ("count" in settings) throw new TypeError("for a count, call forkMany");
    return new Machine(this.#history.hosts, await this.#fork(settings));
  }

  /** Up to 1,000 forks, all from one moment. */
  async forkMany(count: number, settings: Omit<Schemas["Fork"], "count" | "name"> = {}): Promise<Machine[]> {
    const { machines } = await this.#fork<{ machines: Schemas["Machine"][] }>({ ...settings, count });
    return machines.map((it) => new Machine(this.#history.hosts, it));
  }

  /** Puts it to sleep. Any call on its commands or files wakes it. */
  async suspend(): Promise<void> {
    await this.#history.send("POST", "/suspend");
  }

  /** Makes its root disk durable. */
  async flush(): Promise<void> {
    await this.#history.send("POST", "/flush");
  }

  /** How it stands. This does not wake it. */
  async status(): Promise<Schemas["Machine"]> {
    return jsonOf(await this.#history.look());
  }

  /** Changes its settings. */
  async update(settings: Schemas["MachineUpdate"]): Promise<Schemas["Machine"]> {
    return jsonOf(await this.#history.send("PATCH", "", { json: settings, isRepeatable: false, needsPast: false }));
  }

  /** Deletes it, with its checkpoints. It is no error if it has gone already. */
  async delete({ force = false } = {}): Promise<void> {
    try {
      await this.#history.send("DELETE", "", { query: { force }, needsPast: false });
    } catch (error) {
      if (!(error instanceof NotFound)) throw error;
    }
  }

  async #fork<T>(json: Schemas["Fork"]): Promise<T> {
    // A checkpoint is the same whatever has become of its machine.
    const needsPast = !json.checkpoint || Boolean(json.volume);
    return jsonOf(await this.#history.send("POST", "/fork", { json, headers: newKey(), needsPast }));
  }
}

function bodyOf(command: string | string[], { stdin, ...rest }: CommandOptions): Schemas["NewCommand"] {
  const what = typeof command === "string" ? { script: command } : { argv: command };
  const input = stdin === undefined ? null : Buffer.from(stdin).toString("base64");
  // To the API, null means the default.
  return { ...rest, ...what, encoding: "base64", stdin: input, timeout_s: rest.timeout_s === null ? 0 : rest.timeout_s };
}
