// Machines, commands, files, checkpoints and forks on a fleet of Roost.

import { BRIEF_MS } from "./exchange.mjs";
import { Hosts, jsonOf, newKey, type Options } from "./hosts.mjs";
import { Machine, type Schemas } from "./machine.mjs";

export { NotFound, RoostError, Suspended, WentBack } from "./errors.mjs";
export type { Options } from "./hosts.mjs";
export { type CommandOptions, Machine, type Schemas } from "./machine.mjs";
export { type Output, Process, type Result, type WaitOptions } from "./process.mjs";

/** A fleet, as one token may use it. */
export class Roost {
  readonly #hosts: Hosts;

  constructor(options: Options = {}) {
    this.#hosts = new Hosts(options);
  }

  /** Makes a machine, by default of the image `base`. */
  async create(settings: Schemas["NewMachine"] = {}): Promise<Machine> {
    const parts = { json: { ...settings, image: settings.image ?? "base" }, headers: newKey() };
    const answer = await this.#hosts.send("POST", "/v1/machines", { ...parts, isRepeatable: true, silenceMs: BRIEF_MS });
    return new Machine(this.#hosts, jsonOf(answer));
  }

  /** The machine that has this name. This does not wake it. */
  async machine(name: string): Promise<Machine> {
    const answer = await this.#hosts.send("GET", `/v1/machines/${encodeURIComponent(name)}`);
    return new Machine(this.#hosts, jsonOf(answer), answer);
  }

  /** The machines that have all of `labels`, by name. The list may lag by a moment. */
  async *machines(labels: Record<string, string> = {}): AsyncGenerator<Machine> {
    const label = Object.entries(labels).map(([key, value]) => `${key}=${value}`);
    for (let after: string | null = ""; after !== null; ) {
      const answer = await this.#hosts.send("GET", "/v1/machines", { query: { label, after } });
      const page: { machines: Schemas["Machine"][]; next: string | null } = jsonOf(answer);
      yield* page.machines.map((it) => new Machine(this.#hosts, it));
      after = page.next;
    }
  }

  /** Makes any other call of the API, and gives its JSON. It is repeated only while it has had no effect. */
  async call<T = unknown>(method: string, path: string, body?: unknown): Promise<T> {
    const answer = await this.#hosts.send(method.toUpperCase(), path, { json: body });
    return answer.body.length ? jsonOf(answer) : (undefined as T);
  }
}
