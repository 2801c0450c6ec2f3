// Keeps calls to the machine that was shown, though another may have taken its name since.

import { call, request, resultOf } from "./page.js";

/** @typedef {{name: string, epoch: number, life?: ?string}} Seen a machine as it was shown. A list gives no life. */

/** A call on an orphan raises its epoch, and so is refused the first time. */
const MAX_TRIES = 3;

/**
 * @param {string} name
 * @param {AbortSignal} [signal]
 * @returns {Promise<Seen & Record<string, any>>} the machine that has the name now
 */
export async function lookAt(name, signal) {
  const answer = await request("GET", `/v1/machines/${name}`, { signal });
  return { ...(await answer.json()), life: answer.headers.get("Roost-Life") };
}

/** @param {string} name */
export const replaced = (name) => `This ${name} has been deleted, and another machine has its name.`;

/** @param {string} name */
const changed = (name) => new Error(`${name} has changed since it was shown. Nothing was done.`);

/**
 * Fails unless the name is sure to be that of the machine that was `seen`.
 * @param {Seen} seen
 * @returns {Promise<Seen>} that machine as it is now
 */
export async function findAgain(seen) {
  const now = await lookAt(seen.name);
  if (seen.life && now.life) {
    if (seen.life !== now.life) throw new Error(`${replaced(seen.name)} Nothing was done.`);
  } else if (seen.epoch !== now.epoch) {
    throw changed(seen.name);
  }
  return now;
}

/**
 * Makes a call on the machine that was `seen`, and on no other.
 * @param {Seen} seen
 * @param {string} method
 * @param {string} rest of the path, after the machine's name
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callOn(seen, method, rest, body) {
  let machine = seen;
  for (let tries = 1; ; tries++) {
    machine = await findAgain(machine);
    const headers = { "Roost-If-Epoch": String(machine.epoch) };
    try {
      return await resultOf(await request(method, `/v1/machines/${seen.name}${rest}`, { headers, body }));
    } catch (/** @type {any} */ error) {
      if (error.code !== "epoch_mismatch" || tries === MAX_TRIES) throw error;
    }
  }
}

/**
 * Deletes a machine whose record cannot be read, and so has no epoch to name, if that is still so.
 * @param {string} name
 */
export async function deleteDamaged(name) {
  const error = await lookAt(name).then(() => changed(name), (error) => error);
  if (error.code !== "damaged") throw error;
  await call("DELETE", `/v1/machines/${name}`);
}
