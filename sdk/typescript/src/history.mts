// Keeps an object's calls to one machine, and to one history of it.
//
// Every call names the epoch that it is meant for. Epochs go on rising when a name is used again, so no call reaches a later
// machine of the name. When one is refused, the status tells whether the machine has moved, gone back or been replaced.
// A fleet that is restored from an export may give an epoch out again, so a call also names the life, once a status has shown it.

import { randomInt } from "node:crypto";

import { NotFound, RoostError, WentBack } from "./errors.mjs";
import { LONG_MS, PIECE_BYTES } from "./exchange.mjs";
import { type Answer, encoded, type Hosts, jsonOf, type Parts, Patience, Tries } from "./hosts.mjs";
import type { components } from "./types.mjs";

type Status = components["schemas"]["Machine"];

export interface Call extends Parts {
  /** Whether it throws `WentBack` if the machine may have lost this object's calls. By default it does. */
  needsPast?: boolean;
  /** It does so too if the machine may have lost anything from this epoch. */
  since?: number;
  /** Whether it goes by `since` alone, and leaves the machine its `WentBack`. */
  isApart?: boolean;
  /** The call's own number, and then those of abandoned calls. */
  change?: number[];
}

// The most abandoned calls that one call may name, and that a client remembers.
const MAX_NAMED = 100;
const MAX_ABANDONED = 10_000;
const FIRST_EPOCH_MASK = 0xffff_ffffn;

export class History {
  readonly hosts: Hosts;
  readonly name: string;
  readonly #path: string;
  readonly #firstSeen: number;
  epoch: number;
  /** Its `Roost-Life`, if that is known. */
  #life = 0n;
  /** What was done in an earlier epoch than this may be lost. */
  #unbrokenSince = 0;
  /** The earliest epoch of the calls that the user counts on. An object that is unused has nothing to lose. */
  #usedSince = Infinity;
  /** The epoch that this object's last restore or reboot began. */
  #askedIn = 0;
  /** The epoch in which one of its processes last threw `WentBack`. */
  toldIn = 0;

  constructor(hosts: Hosts, { name, epoch }: Status) {
    [this.hosts, this.name, this.#path, this.#firstSeen, this.epoch] = [hosts, name, `/v1/machines/${name}`, epoch, epoch];
  }

  /** Whether anything from the epoch `since` may be lost. */
  hasBroken(since: number): boolean {
    return since < this.#unbrokenSince;
  }

  hasBrokenUnasked(since: number): boolean {
    return this.hasBroken(Math.max(since, this.#askedIn));
  }

  /** From which epoch a new process's object counts on the machine, so that no series of them tells of one loss. */
  untoldSince(): number {
    return Math.max(this.#usedSince, this.toldIn);
  }

  wentBack(inDoubt: boolean): WentBack {
    return new WentBack(`${this.name} may have gone back to saved state`, "went_back", 409, inDoubt);
  }

  /** The machine's status. This uses up no `WentBack`. */
  async look(): Promise<Answer> {
    const answer = await this.hosts.send("GET", this.#path);
    const refusal = this.recognize(answer);
    if (refusal) throw refusal;
    return answer;
  }

  /** Learns the life from a status, or gives the error for one that is another machine's. */
  recognize(status: Answer): RoostError | undefined {
    const [life, own] = [BigInt(`0x${status.headers.get("roost-life") ?? 0}`), this.#life];
    const [first, ownFirst] = [life & FIRST_EPOCH_MASK, own & FIRST_EPOCH_MASK];
    const isBehind = jsonOf<Status>(status).epoch < this.#firstSeen;
    // The high bits are a mark of its birth, which a life may lack.
    const isOther = life && own && life !== own && life !== ownFirst && first !== own;
    if (isOther && first < ownFirst && isBehind) return new RoostError(`the fleet shows an earlier machine as ${this.name}`, "unavailable", 503);
    if (isOther || first > this.#firstSeen) return new NotFound(`${this.name} has gone, and another machine has its name`, "not_found", 404);
    if (!isBehind && life > own) this.#life = life;
    return undefined;
  }

  /** One try for the status, which fails only if the machine has been replaced. */
  async #glance(): Promise<void> {
    const status = await this.hosts.sendOnce("GET", this.#path, {}).catch(() => undefined);
    const refusal = status && this.recognize(status);
    if (refusal instanceof NotFound) throw refusal;
  }

  /** Makes a call, which is repeatable unless it says otherwise. */
  async send(method: string, path: string, { needsPast = true, since = this.#usedSince, isApart, change, ...rest }: Call = {}): Promise<Answer> {
    const [tries, parts] = [new Tries(this.hosts.retryS, method, rest.isRepeatable ?? true), encoded(rest)];
    if (!this.#life) await this.#glance();
    if (this.#life) parts.headers = { ...parts.headers, "Roost-If-Life": this.#life.toString(16) };
    for (const lag = new Patience(Math.max(this.hosts.retryS, 10)); ; ) {
      const epoch = this.epoch;
      if (needsPast && this.hasBroken(isApart ? since : Math.min(since, this.#usedSince))) {
        if (!isApart) this.#usedSince = epoch;
        throw this.wentBack(tries.inDoubt);
      }
      const headers: Record<string, string> = { ...parts.headers, "Roost-If-Epoch": String(epoch) };
      if (change) headers["Roost-Attempt"] = change.toSpliced(1, 0, tries.count).join(" ");
      const outcome = await this.hosts.sendOnce(method, this.#path + path, { ...parts, headers }).catch((it) => tries.note(it));
      const hasFailed = outcome instanceof RoostError;
      if (needsPast && (!hasFailed || tries.inDoubt)) [since, this.#usedSince] = [Math.min(since, epoch), Math.min(this.#usedSince, epoch)];
      if (!hasFailed) return outcome;
      try {
        if (outcome.code === "epoch_mismatch") {
          if (!(await this.#catchUp(epoch))) await lag.pauseAfter(outcome);
          continue;
        }
        // A host takes an earlier machine of the name to be on its way out, but a restore may have brought it back.
        if (outcome.code === "unavailable" && (this.#life & FIRST_EPOCH_MASK) > 1) await this.#glance();
        await tries.pauseAfter(outcome);
        // A refusal that comes during an upload can be lost in the reset that follows it.
        if (outcome.status === undefined && (parts.bytes?.length ?? 0) > PIECE_BYTES / 2) {
          await this.#catchUp(epoch);
          // A host has just answered, so if the next try is slow, the network or the guest is.
          if (!parts.isStream) parts.silenceMs = LONG_MS;
        }
      } catch (last) {
        if (last instanceof RoostError) last.inDoubt = tries.inDoubt;
        throw last;
      }
    }
  }

  /** Writes or removes a file, and has the machine refuse every try that this client has given up before. */
  async changeFile(method: string, parts: Parts): Promise<void> {
    const [own, { abandoned }] = [randomInt(2 ** 48 - 1), this.hosts];
    const others = [...abandoned].flatMap(([call, name]) => (name === this.name ? [call] : [])).slice(-MAX_NAMED);
    try {
      await this.send(method, "/files", { ...parts, change: [own, ...others] });
    } catch (error) {
      if (error instanceof RoostError && error.inDoubt) abandoned.set(own, this.name);
      if (abandoned.size > MAX_ABANDONED) abandoned.delete(abandoned.keys().next().value!);
      throw error;
    }
    for (const call of others) abandoned.delete(call);
  }

  /** Restores or reboots the machine. What that drops was asked for, so it throws no `WentBack`. */
  async beginEpoch(path: string, call: Call): Promise<Status> {
    const status = jsonOf<Status>(await this.send("POST", path, { ...call, isRepeatable: false }));
    this.#usedSince = this.#askedIn = status.epoch;
    [this.epoch, this.#unbrokenSince] = [Math.max(this.epoch, status.epoch), Math.max(this.#unbrokenSince, status.epoch)];
    return status;
  }

  /** It names no epoch, since its stream follows moves by itself, and its reader is known to no other command. */
  async acknowledge(pid: number, json: components["schemas"]["Acknowledgement"], silenceMs: number): Promise<void> {
    await this.hosts.sendOnce("POST", `${this.#path}/processes/${pid}/acknowledge`, { json, silenceMs });
  }

  /** Whether the machine is now known to be in a later epoch than `tried`. */
  async #catchUp(tried: number): Promise<boolean> {
    if (this.epoch === tried) {
      const answer = await this.look();
      const { epoch, unbroken_since_epoch } = jsonOf<Status>(answer);
      if (answer.headers.has("roost-life") && epoch > this.epoch) {
        const unbrokenSince = unbroken_since_epoch ?? epoch;
        if (unbrokenSince > this.epoch) this.#unbrokenSince = unbrokenSince;
        this.epoch = epoch;
      }
    }
    return this.epoch > tried;
  }
}
