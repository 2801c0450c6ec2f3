// Keeps a client's calls to one history of a machine.

import { RoostError, WentBack } from "./errors.mjs";
import { type Answer, type Hosts, jsonOf, type Parts, Patience } from "./hosts.mjs";
import type { components } from "./types.mjs";

type Status = components["schemas"]["Machine"];

export class History {
  readonly hosts: Hosts;
  readonly name: string;
  readonly path: string;
  /** The latest that this client knows of. */
  epoch: number;
  #isUsed = false;

  constructor(hosts: Hosts, { name, epoch }: Status) {
    [this.hosts, this.name, this.path, this.epoch] = [hosts, name, `/v1/machines/${name}`, epoch];
  }

  /** Makes a call that is safe to repeat, in `epoch` or in one to which moves alone have led from there. */
  async send(method: string, call: string, parts: Parts = {}, epoch = this.epoch): Promise<Answer> {
    const patience = new Patience(Math.max(this.hosts.retryS, 10));
    for (let inDoubt = false; ; ) {
      const headers = { ...parts.headers, "Roost-If-Epoch": String(epoch) };
      try {
        const answer = await this.hosts.send(method, this.path + call, { ...parts, headers, isRepeatable: true });
        this.#isUsed = true;
        return answer;
      } catch (error) {
        if (!(error instanceof RoostError)) throw error;
        error.inDoubt = inDoubt ||= error.inDoubt;
        this.#isUsed ||= inDoubt;
        if (error.code !== "epoch_mismatch") throw error;
        const status = jsonOf<Status>(await this.hosts.send("GET", this.path));
        if (status.epoch <= epoch) {
          await patience.pauseAfter(error);
          continue;
        }
        this.epoch = Math.max(this.epoch, status.epoch);
        // Until this client has used the machine, that has nothing of its to lose.
        if (this.#isUsed && (status.unbroken_since_epoch ?? status.epoch) > epoch) {
          throw new WentBack(`${this.name} may have gone back to saved state`, "went_back", 409, inDoubt);
        }
        epoch = status.epoch;
      }
    }
  }
}
