// Keeps a process's calls to one command, and gives each process a `WentBack` of its own.
//
// An id names one command only while the machine's history is unbroken. After a restore the command may run on, and after a
// boot another may have its id. So the machine's list of commands is asked whether the one with this id began when this did.

import { NotFound, RoostError, WentBack } from "./errors.mjs";
import type { Call, History } from "./history.mjs";
import { type Answer, jsonOf } from "./hosts.mjs";
import type { components } from "./types.mjs";

export class Identity {
  readonly pid: number;
  readonly #history: History;
  #usedSince: number;
  /** The last epoch in which the id was known to be this command's. Until its first call, it stands for any. */
  #foundIn: number | undefined;
  /** When the command began, and with which arguments. */
  #start: string | undefined;

  constructor(history: History, pid: number) {
    [this.#history, this.pid, this.#usedSince] = [history, pid, history.untoldSince()];
  }

  /** The command runs whether or not this succeeds, so a failure only means that no break can be followed. */
  async noteStart(epoch: number): Promise<void> {
    this.#usedSince = this.#foundIn = epoch;
    try {
      [this.#start] = await this.#lookUp(epoch);
    } catch (error) {
      if (!(error instanceof RoostError)) throw error;
    }
  }

  /** Throws `WentBack` once for a loss that was not asked for, or for any loss since the epoch `since`. */
  async send(method: string, path: string, { since = Infinity, ...rest }: Call): Promise<Answer> {
    const history = this.#history;
    for (let inDoubt = false; ; ) {
      if (history.hasBroken(since) || history.hasBrokenUnasked(this.#usedSince)) {
        this.#usedSince = history.toldIn = history.epoch;
        throw history.wentBack(inDoubt);
      }
      try {
        const epoch = await this.#find();
        if (this.#usedSince === Infinity) this.#usedSince = epoch;
        return await history.send(method, path, { ...rest, since: Math.min(since, epoch), isApart: true });
      } catch (error) {
        if (error instanceof RoostError) inDoubt = error.inDoubt ||= inDoubt;
        if (!(error instanceof WentBack)) throw error;
      }
    }
  }

  /** An epoch of the present history in which the id was this command's. */
  async #find(): Promise<number> {
    if (this.#foundIn !== undefined && !this.#history.hasBroken(this.#foundIn)) return this.#foundIn;
    const [start, epoch] = await this.#lookUp(this.#history.epoch);
    if (this.#foundIn !== undefined && (start === undefined || start !== this.#start)) {
      throw new NotFound(`${this.#history.name} has gone back, and lacks the command that was process ${this.pid}`, "not_found", 404);
    }
    [this.#start, this.#foundIn] = [start, epoch];
    return epoch;
  }

  async #lookUp(since: number): Promise<[string | undefined, number]> {
    const answer = await this.#history.send("GET", "/processes", { since, isApart: true });
    const found = jsonOf<components["schemas"]["Processes"]>(answer).processes.findLast((it) => it.pid === this.pid);
    return [found && JSON.stringify([found.started_unix_ms, found.argv]), Number(answer.headers.get("roost-epoch"))];
  }
}
