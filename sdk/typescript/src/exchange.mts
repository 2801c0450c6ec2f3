// One try of a call. `fetch` can neither reset a connection nor say whether it had made one, so this uses `node:http`.

import http from "node:http";
import https from "node:https";
import net from "node:net";
import tls from "node:tls";

import { RoostError } from "./errors.mjs";

export interface Request {
  method: string;
  headers?: Record<string, string>;
  body?: Uint8Array;
  /** For how long its host may be silent. */
  silenceMs: number;
}

export interface Response {
  status: number;
  headers: Headers;
  pieces: AsyncGenerator<Uint8Array>;
}

// Most calls are answered in 10 s, and a stream is never silent for longer. A save or an upload may take long.
export const BRIEF_MS = 20_000;
export const LONG_MS = 300_000;
export const PIECE_BYTES = 32 << 10;
const CONNECT_MS = 10_000;
// An idle connection is closed before a proxy would close it, perhaps under the next call.
const POOL = { keepAlive: true, timeout: 4000 };

/** The TCP socket under each TLS socket, since only that can be reset. */
const beneath = new WeakMap<net.Socket, net.Socket>();
const plainAgent = new http.Agent(POOL);
const tlsAgent = Object.assign(new https.Agent(POOL), {
  createConnection(options: tls.ConnectionOptions): tls.TLSSocket {
    const socket = net.connect({ host: options.host, port: Number(options.port), noDelay: true });
    const secure = tls.connect({ ...options, socket });
    beneath.set(secure, socket);
    return secure;
  },
});

/** Sends a request once. A try that ends early is reset, or else the kernel would go on sending it. */
export async function exchange(host: string, target: string, { method, headers, body, silenceMs }: Request): Promise<Response> {
  const url = new URL(host + target);
  const isTls = url.protocol === "https:";
  const length = body ? { "Content-Length": body.length } : {};
  const options = { method, headers: { ...headers, ...length }, agent: isTls ? tlsAgent : plainAgent };
  const request = (isTls ? https : http).request(url, options);
  let [isConnected, isOver, reason] = [false, false, ""];

  function giveUp(why: string): void {
    const { socket } = request;
    if (!isOver && isConnected && socket && !socket.destroyed) (beneath.get(socket) ?? socket).resetAndDestroy();
    if (!isOver) request.destroy();
    [isOver, reason] = [true, reason || why];
  }

  let silence: NodeJS.Timeout | undefined;
  async function inTime<T>(work: Promise<T>): Promise<T> {
    silence = setTimeout(giveUp, silenceMs, "it was silent for too long");
    try {
      return await work;
    } catch (failure) {
      const { message, code } = failure as NodeJS.ErrnoException;
      giveUp(message || String(code));
      throw new RoostError(`no answer from ${host}: ${reason}`, "no_answer", undefined, isConnected);
    } finally {
      clearTimeout(silence);
      silence = undefined;
    }
  }

  /** The silence begins anew with each piece that this connection takes, so an upload that makes progress is not cut. */
  function sendFrom(start: number): void {
    if (isOver) return;
    silence?.refresh();
    const end = start + PIECE_BYTES;
    if (body && end < body.length) request.write(body.subarray(start, end), (error) => error || sendFrom(end));
    else request.end(body?.subarray(start));
  }

  request.on("socket", (socket) => {
    isConnected = request.reusedSocket;
    if (isConnected) return;
    const timer = setTimeout(giveUp, CONNECT_MS, "it does not take a connection");
    socket.once("close", () => clearTimeout(timer));
    socket.once(isTls ? "secureConnect" : "connect", () => {
      isConnected = true;
      clearTimeout(timer);
    });
  });
  const answered = new Promise<http.IncomingMessage>((resolve, reject) => request.on("response", resolve).on("error", reject));
  sendFrom(0);
  const response = await inTime(answered);

  async function* read(): AsyncGenerator<Uint8Array> {
    const pieces = response[Symbol.asyncIterator]();
    try {
      for (let next; !(next = await inTime(pieces.next())).done; ) yield next.value;
      isOver = request.writableFinished;
    } finally {
      giveUp("its reader has left");
    }
  }
  const pairs = Object.entries(response.headers).map(([name, value]): [string, string] => [name, String(value)]);
  return { status: response.statusCode ?? 0, headers: new Headers(pairs), pieces: read() };
}

export async function wholeOf(pieces: AsyncIterable<Uint8Array>): Promise<Buffer> {
  const all = [];
  for await (const piece of pieces) all.push(piece);
  return Buffer.concat(all);
}
