// Sends a call to some host of a fleet, and repeats it for as long as that is safe.

import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

import { NotFound, RoostError } from "./errors.mjs";
import { BRIEF_MS, exchange, LONG_MS, wholeOf } from "./exchange.mjs";

export interface Options {
  /** Any host's, or several hosts'. By default ROOST_URL. */
  url?: string | string[];
  /** By default ROOST_TOKEN. */
  token?: string;
  /** For how long a call that fails is repeated, whenever that is safe. By default 120. */
  retry_s?: number;
}

export interface Parts {
  json?: unknown;
  bytes?: Uint8Array;
  query?: Record<string, string | number | boolean | string[] | undefined>;
  headers?: Record<string, string>;
  /** Whether it may be sent again after a try that may have had effect. A GET may. */
  isRepeatable?: boolean;
  /** For how long its host may be silent. By default that is brief only for a GET or a stream. */
  silenceMs?: number;
  /** Whether the caller reads the answer's `pieces`. Otherwise they are its `body`. */
  isStream?: boolean;
}

export interface Answer {
  headers: Headers;
  body: Buffer;
  pieces: AsyncGenerator<Uint8Array>;
}

/** The pause that a host has asked for with an error. */
const retryAfterS = new WeakMap<RoostError, number>();

export function newKey(): Record<string, string> {
  return { "Idempotency-Key": randomUUID() };
}

export function jsonOf<T>(answer: Answer): T {
  return JSON.parse(answer.body.toString());
}

/** The same parts, with any JSON as bytes. */
export function encoded({ json, ...parts }: Parts): Parts {
  if (json === undefined) return parts;
  return { ...parts, bytes: Buffer.from(JSON.stringify(json)), headers: { ...parts.headers, "Content-Type": "application/json" } };
}

/** Spaces out the tries of one call, for so many seconds from its first failure. */
export class Patience {
  #tries = 0;
  #until = 0;
  readonly #seconds: number;

  constructor(seconds: number) {
    this.#seconds = seconds;
  }

  /** It throws `error` once the time is up. */
  async pauseAfter(error: RoostError): Promise<void> {
    if (this.#tries++ === 0) this.#until = performance.now() + 1000 * this.#seconds;
    if (performance.now() >= this.#until) throw error;
    const pauseMs = ((1 + Math.random()) / 2) * Math.min(2000, 50 * 2 ** this.#tries);
    await sleep(Math.max(1000 * (retryAfterS.get(error) ?? 0), pauseMs));
  }
}

/** What the tries of one call have come to. */
export class Tries {
  count = 0;
  inDoubt = false;
  readonly #patience: Patience;
  readonly #isRead: boolean;
  readonly #isRepeatable: boolean;

  constructor(seconds: number, method: string, isRepeatable: boolean) {
    [this.#patience, this.#isRead, this.#isRepeatable] = [new Patience(seconds), method === "GET", isRepeatable];
  }

  /** Counts a try that has failed. Once one is in doubt, so is every later error. */
  note(error: unknown): RoostError {
    if (!(error instanceof RoostError)) throw error;
    this.count += 1;
    error.inDoubt = this.inDoubt = !this.#isRead && (this.inDoubt || error.inDoubt);
    return error;
  }

  /** It throws `error` unless another try is both safe and worth making. */
  async pauseAfter(error: RoostError): Promise<void> {
    if (!mayPass(error) || (this.inDoubt && !this.#isRepeatable)) throw error;
    await this.#patience.pauseAfter(error);
  }
}

export class Hosts {
  readonly retryS: number;
  /** The writes and removals that were given up in doubt, each with its machine, which has yet to hear of that. */
  readonly abandoned = new Map<number, string>();
  readonly #urls: string[];
  readonly #token: string;
  #current = 0;
  #hasAnswered = false;

  constructor({ url = env.ROOST_URL || "http://localhost:7070", token = env.ROOST_TOKEN, retry_s = 120 }: Options) {
    const urls = typeof url === "string" ? url.split(",") : url;
    this.#urls = urls.map((it) => it.trim().replace(/\/+$/, "")).filter(Boolean);
    if (!this.#urls.length || !this.#urls.every((it) => /^https?:\/\//i.test(it) && URL.canParse(it))) {
      throw new TypeError("a host's URL must begin with http:// or https://");
    }
    this.#token = token?.trim() ?? "";
    if (!/^[ -~]+$/.test(this.#token)) throw new TypeError("give the fleet's token, or set ROOST_TOKEN to it");
    this.retryS = retry_s;
  }

  /** The first answer that is a success. */
  async send(method: string, path: string, parts: Parts = {}): Promise<Answer> {
    const tries = new Tries(this.retryS, method, parts.isRepeatable ?? false);
    for (let unreached = 0; ; ) {
      try {
        return await this.sendOnce(method, path, parts);
      } catch (failure) {
        unreached += Number(failure instanceof RoostError && failure.status === undefined && !failure.inDoubt);
        const error = tries.note(failure);
        // A fleet that has never answered is more likely to have a wrong URL than to be restarting.
        if (unreached >= this.#urls.length && !this.#hasAnswered) throw error;
        await tries.pauseAfter(error);
      }
    }
  }

  /** One try. If its host fails it, even in the middle of a stream, the next try goes to the next host. */
  async sendOnce(method: string, path: string, parts: Parts): Promise<Answer> {
    const pairs = Object.entries(parts.query ?? {}).flatMap(([name, value]) =>
      [value ?? []].flat().map((it): [string, string] => [name, String(it)]),
    );
    const target = pairs.length ? `${path}?${new URLSearchParams(pairs)}` : path;
    const { bytes, headers, isStream, silenceMs = isStream || method === "GET" ? BRIEF_MS : LONG_MS } = encoded(parts);
    if (method === "GET" && bytes) throw new TypeError("a GET has no body");
    // Calls stay with one host while it serves them, since a host always shows its own writes.
    const host = this.#current;
    const turnAndThrow = (error: unknown): never => {
      if (error instanceof RoostError && mayPass(error) && this.#current === host) this.#current = (host + 1) % this.#urls.length;
      throw error;
    };
    const request = { method, headers: { ...headers, Authorization: `Bearer ${this.#token}` }, body: bytes, silenceMs };
    const { status, ...response } = await exchange(this.#urls[host], target, request).catch(turnAndThrow);
    this.#hasAnswered = true;
    async function* read(): AsyncGenerator<Uint8Array> {
      try {
        yield* response.pieces;
      } catch (error) {
        turnAndThrow(error);
      }
    }
    const pieces = read();
    const answer = { headers: response.headers, pieces, body: isStream && status < 300 ? Buffer.alloc(0) : await wholeOf(pieces) };
    return status < 300 ? answer : turnAndThrow(errorOf(status, answer));
  }
}

/** An answer without `Roost-Error` is a proxy's, which cannot say that nothing has happened. */
function errorOf(status: number, answer: Answer): RoostError {
  const code = answer.headers.get("roost-error");
  let message = `the answer was ${status}`;
  try {
    message = jsonOf<{ error: Error }>(answer).error.message;
  } catch {
    // A proxy's body may be anything.
  }
  const Kind = code === "not_found" ? NotFound : RoostError;
  const error = new Kind(message, code ?? "no_answer", status, code ? status === 502 : status >= 500);
  retryAfterS.set(error, Math.min(Number(answer.headers.get("retry-after")) || 0, 2));
  return error;
}

/** Whether another try, or another host, may do better. */
function mayPass({ status, code }: RoostError): boolean {
  return [undefined, 502, 503, 504].includes(status) && code !== "damaged";
}
