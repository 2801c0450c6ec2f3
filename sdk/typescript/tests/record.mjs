// Readers of every kind, for the end-to-end test that has them meet faults in the machine `vole`.
//
// This prints a line once all are reading. The fault is over when its input ends, and it then prints what each has had.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const { Roost, RoostError } = await import(createRequire(`${process.cwd()}/`).resolve("roost-sdk"));

const WANTED = `began\n${Array.from({ length: 400_000 }, (_, it) => `${it + 1}\n`).join("")}`;
const SLOW_BYTES_PER_MS = 50;
const GATE = randomUUID();
const COMMAND = ["sh", "-c", `echo began; until [ -e ${GATE} ]; do sleep 0.5; done; seq 400000`];
const [roost, over] = [new Roost(), once(process.stdin.resume(), "end")];

async function record(kind, read, begin) {
  let [got, end] = ["", ""];
  const take = async ({ data }) => {
    begin();
    got += data;
    if (kind !== "quick") await Promise.race(kind === "slow" ? [over, sleep(data.length / SLOW_BYTES_PER_MS)] : [over]);
  };
  try {
    if ((await read(take))?.truncated) end = "truncated";
    else end = got === WANTED ? "whole" : "cut short";
  } catch (error) {
    if (!(error instanceof RoostError)) throw error;
    end = `error: ${error}`;
  }
  const is_right = end === "truncated" ? WANTED.endsWith(got.replace(/^began\n/, "")) : WANTED.startsWith(got);
  return { kind, bytes: got.length, is_right, end };
}

const execute = async (onOutput) => (await roost.machine("vole")).exec(COMMAND, { timeout_s: 0, onOutput });

const follow = (started) => async (take) => {
  for await (const piece of started.output()) await take(piece);
};

async function leaveAndComeBack(onOutput) {
  const started = await (await roost.machine("vole")).start(COMMAND);
  const pieces = started.output();
  const first = await pieces.next();
  await pieces.return();
  await onOutput(first.value);
  return started.wait({ onOutput });
}

const machine = await roost.machine("vole");
const shared = await machine.start(COMMAND);
const readers = [
  ["slow", execute],
  ["paused", execute],
  ["cancelled", leaveAndComeBack],
  ["quick", follow(shared)],
  ["slow", follow(machine.process(shared.pid))],
];
const records = [];
await Promise.all(readers.map(([kind, read]) => new Promise((begin) => records.push(record(kind, read, begin)))));
await machine.write(GATE, "");
await sleep(3000);
console.log("reading");
console.log(JSON.stringify(await Promise.all(records)));
