// Calls a Linux machine's agent. Whatever it answers may be hostile.

import { refusalOf } from "./page.js";

const HEAD_BYTES = 5;
const MAX_MESSAGE_BYTES = 4 << 20;
/** The flag of the envelope that ends a stream. */
const LAST = 2;

export class Agent {
  /** @param {string} machine */
  constructor(machine) {
    this.headers = { "E2b-Sandbox-Id": machine, "X-Access-Token": sessionStorage.token };
  }

  /**
   * @param {string} path
   * @param {string} type the body's
   * @param {RequestInit} request
   */
  async send(path, type, request) {
    const answer = await fetch(path, { method: "POST", headers: { ...this.headers, "Content-Type": type }, ...request });
    if (!answer.ok) throw await refusalOf(answer);
    return answer;
  }

  /**
   * Makes a call that is answered with one message. It is sent even if the page is closing.
   * @param {string} path
   * @param {object} message
   * @returns {Promise<any>}
   */
  async call(path, message) {
    return (await this.send(path, "application/json", { body: JSON.stringify(message), keepalive: true })).json();
  }

  /**
   * Makes a call that is answered with a stream.
   * @param {string} path
   * @param {object} message
   * @returns {AsyncGenerator<any>}
   */
  async *stream(path, message) {
    const [head, json] = [new DataView(new ArrayBuffer(HEAD_BYTES)), new TextEncoder().encode(JSON.stringify(message))];
    head.setUint32(1, json.length);
    const { body } = await this.send(path, "application/connect+json", { body: new Blob([head, json]) });
    const reader = /** @type {ReadableStream<Uint8Array>} */ (body).getReader();
    let unread = new Uint8Array();
    /** @param {number} length */
    const take = async (length) => {
      if (length > MAX_MESSAGE_BYTES) throw new Error("The machine has sent too long a message.");
      while (unread.length < length) {
        const { value } = await reader.read();
        if (!value) throw new Error("The connection has ended.");
        const joined = new Uint8Array(unread.length + value.length);
        joined.set(unread);
        joined.set(value, unread.length);
        unread = joined;
      }
      const taken = unread.slice(0, length);
      unread = unread.subarray(length);
      return taken;
    };
    try {
      for (;;) {
        const envelope = new DataView((await take(HEAD_BYTES)).buffer);
        const told = JSON.parse(new TextDecoder().decode(await take(envelope.getUint32(1))));
        if (envelope.getUint8(0) === LAST) {
          throw Object.assign(new Error(told.error?.message ?? "The connection has ended."), { code: told.error?.code });
        }
        yield told;
      }
    } finally {
      reader.cancel().catch(() => {});
    }
  }
}
