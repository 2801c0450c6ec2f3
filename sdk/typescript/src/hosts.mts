// Sends a call to some host of a fleet, and repeats it for as long as that is safe.

import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

import { NotFound, RoostError } from "./errors.mjs";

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
  bytes?: Uint8Array<ArrayBuffer>;
  query?: Record<string, string | number | boolean | string[] | undefined>;
  headers?: Record<string, string>;
  /** Whether it may be sent again after a try that may have had effect. A GET may. */
  isRepeatable?: boolean;
  isPatient?: boolean;
  isBrief?: boolean;
  /** Whether the caller reads the answer's `pieces`. Otherwise they are its `body`. */
  isStream?: boolean;
}

export interface Answer {
  headers: Headers;
  body: Buffer;
  pieces: AsyncGenerator<Uint8Array>;
}

// Most calls are answered in 10 s, and a stream is never silent for longer. A save or an upload may take long.
const BRIEF_MS = 20_000;
const LONG_MS = 300_000;
const UNSENT = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$|CERT|^UNABLE_TO_/;

export function newKey(): Record<string, string> {
  return { "Idempotency-Key": randomUUID() };
}

export function jsonOf<T>(answer: Answer): T {
  return JSON.parse(answer.body.toString());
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
  async pauseAfter(error: RoostError, retryAfterS = 0): Promise<void> {
    if (this.#tries++ === 0) this.#until = performance.now() + 1000 * this.#seconds;
    if (performance.now() >= this.#until) throw error;
    await sleep(Math.max(1000 * retryAfterS, ((1 + Math.random()) / 2) * Math.min(2000, 50 * 2 ** this.#tries)));
  }
}

export class Hosts {
  readonly retryS: number;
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
    const patience = new Patience(parts.isPatient === false ? 0 : this.retryS);
    const pairs = Object.entries(parts.query ?? {}).flatMap(([name, value]) =>
      [value ?? []].flat().map((it): [string, string] => [name, String(it)]),
    );
    const target = pairs.length ? `${path}?${new URLSearchParams(pairs)}` : path;
    const body = parts.json === undefined ? parts.bytes : JSON.stringify(parts.json);
    if (method === "GET" && body !== undefined) throw new TypeError("a GET has no body");
    const headers: Record<string, string> = { ...parts.headers, Authorization: `Bearer ${this.#token}` };
    if (parts.json !== undefined) headers["Content-Type"] = "application/json";
    let [inDoubt, unreached] = [false, 0];
    for (;;) {
      // Calls stay with one host while it serves them, since a host always shows its own writes.
      const host = this.#current;
      let [error, retryAfterS]: [RoostError?, number?] = [];
      try {
        const [status, answer] = await exchange(this.#urls[host] + target, { method, headers, body }, parts);
        this.#hasAnswered = true;
        if (status < 300) return answer;
        [error, retryAfterS] = [errorOf(status, answer), Math.min(Number(answer.headers.get("retry-after")) || 0, 2)];
      } catch (failure) {
        const cause = ((failure as Error).cause ?? failure) as NodeJS.ErrnoException;
        const isUnsent = cause.syscall === "connect" || UNSENT.test(cause.code ?? "");
        error = new RoostError(`no answer from ${this.#urls[host]}: ${cause.message || cause.code}`, "no_answer");
        [error.inDoubt, unreached] = [!isUnsent, unreached + Number(isUnsent)];
      }
      error.inDoubt = inDoubt = method !== "GET" && (inDoubt || error.inDoubt);
      if (![undefined, 502, 503, 504].includes(error.status) || error.code === "damaged") throw error;
      if (this.#current === host) this.#current = (host + 1) % this.#urls.length;
      // A fleet that has never answered is more likely to have a wrong URL than to be restarting.
      if ((inDoubt && !parts.isRepeatable) || (unreached >= this.#urls.length && !this.#hasAnswered)) throw error;
      await patience.pauseAfter(error, retryAfterS);
    }
  }
}

/** One try. It fails if its host is silent for too long. */
async function exchange(url: string, request: RequestInit, { isStream, isBrief }: Parts): Promise<[number, Answer]> {
  const abort = new AbortController();
  const timeoutMs = isBrief || isStream || request.method === "GET" ? BRIEF_MS : LONG_MS;
  async function inTime<T>(work: Promise<T>): Promise<T> {
    const timer = setTimeout(() => abort.abort(new Error("it was silent for too long")), timeoutMs);
    return work.finally(() => clearTimeout(timer));
  }
  const response = await inTime(fetch(url, { ...request, signal: abort.signal, redirect: "manual" }));
  async function* read(): AsyncGenerator<Uint8Array> {
    const reader = response.body?.getReader();
    if (!reader) return;
    try {
      for (let next; !(next = await inTime(reader.read())).done; ) yield next.value;
    } finally {
      reader.cancel().catch(() => {});
    }
  }
  const [pieces, all] = [read(), [] as Uint8Array[]];
  if (!isStream || !response.ok) for await (const piece of pieces) all.push(piece);
  return [response.status, { headers: response.headers, body: Buffer.concat(all), pieces }];
}

/** An answer without `Roost-Error` is a proxy's, which cannot say that nothing has happened. */
function errorOf(status: number, answer: Answer): RoostError {
  const code = answer.headers.get("roost-error");
  const message = code ? jsonOf<{ error: Error }>(answer).error.message : `the answer was ${status}`;
  const Kind = code === "not_found" ? NotFound : RoostError;
  return new Kind(message, code ?? "no_answer", status, code ? status === 502 : status >= 500);
}
