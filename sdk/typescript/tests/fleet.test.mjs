// The installed package, on a fleet of three hosts. The end-to-end tests `linux::sdk` start one for each suite.

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const { NotFound, Roost, Suspended, WentBack } = await import(createRequire(`${process.cwd()}/`).resolve("roost-sdk"));
const HOSTS = JSON.parse(process.env.HOSTS);
const roost = new Roost();

const numbers = (count) => Array.from({ length: count }, (_, it) => `${it + 1}\n`).join("");

async function namesOf(machines) {
  const names = [];
  for await (const machine of machines) names.push(machine.name);
  return names;
}

async function machineFor(t) {
  const machine = await roost.create({ idle_timeout_ms: 0, env: { OWN: "own" } });
  t.after(() => machine.delete());
  return machine;
}

/** Its URL. Each connection is reset once it has carried the next of `limits` bytes from the host. */
async function lossyProxy(limits) {
  const [host, port] = Object.values(HOSTS)[0].address.split(":");
  const listener = createServer((client) => {
    const server = connect(Number(port), host);
    let left = limits.shift() ?? Infinity;
    client.unref().pipe(server.unref());
    server.on("data", (data) => {
      client.write(data.subarray(0, Math.max(left, 0)));
      if ((left -= data.length) < 0) server.destroy();
    });
    client.on("error", () => {}).on("close", () => server.destroy());
    server.on("error", () => {}).on("close", () => client.destroy());
  });
  await once(listener.unref().listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${listener.address().port}`;
}

/** Does `action` once a command has begun to print. The command goes on at the file `go`. */
async function during(machine, script, action) {
  let acting;
  const command = ["sh", "-c", `echo began; until rm go 2>&-; do sleep 0.1; done; ${script}`];
  return machine.exec(command, { timeout_s: 0, onOutput: () => void (acting ??= action()) }).finally(() => acting);
}

test("calls: commands, files and forks", async (t) => {
  const machine = await machineFor(t);
  const options = { stdin: Uint8Array.of(255), env: { A: "é" }, cwd: "/tmp", user: "root" };
  const ran = await machine.exec("echo $OWN $A $PWD; cat; id -un >&2; exit 3", options);
  assert.deepEqual([ran.exit_code, ran.stdout, ran.stderr], [3, "own é /tmp\n\ufffd", "root\n"]);
  assert.deepEqual([ran.stdout_bytes.at(-1), ran.truncated], [255, false]);
  assert((await machine.exec(["sleep", "999"], { timeout_s: 1 })).timed_out);
  const cut = await machine.exec(["seq", "9"], { max_bytes: 4 });
  assert.deepEqual([cut.stdout, cut.truncated], ["1\n2\n", true]);
  await assert.rejects(machine.exec(["no-such-program"]), { message: /no-such-program/, status: 422, inDoubt: false });

  const started = await machine.start(["sh", "-c", "echo up; sleep 999"]);
  for await (const piece of started.output()) {
    assert.deepEqual(piece, { stream: "stdout", data: Buffer.from("up\n") });
    break;
  }
  assert((await machine.processes()).some((it) => it.pid === started.pid && it.running));
  await started.kill();
  assert.deepEqual([(await started.wait()).exit_code, (await machine.process(started.pid, 1).wait()).stdout], [137, "p\n"]);

  const [path, data] = ["a b/c&d+é", randomBytes(300_000)];
  await machine.write(path, data, { mode: 0o755 });
  assert.deepEqual((await machine.listdir("a b")).map((it) => [it.name, it.mode]), [["c&d+é", "755"]]);
  await assert.rejects(machine.read("a b"), /is a directory/);
  const checkpoint = await machine.checkpoint();
  await machine.remove("a b");
  await assert.rejects(machine.read(path), NotFound);
  const [fork] = await machine.forkMany(1, { checkpoint, labels: { job: "a=b" } });
  await machine.restore(checkpoint);
  assert(data.equals(await machine.read(path)) && data.equals(await fork.read(path)));
  assert.deepEqual(await namesOf(roost.machines({ job: "a=b" })), [fork.name]);
  await fork.delete();
  await fork.delete();
  await assert.rejects(roost.machine(fork.name), NotFound);
});

test("calls: a wrong URL or token fails at once", async () => {
  const closed = createServer();
  await once(closed.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${closed.address().port}`;
  await once(closed.close(), "close");
  await assert.rejects(new Roost({ url, retry_s: 9999 }).machine("any"), /no answer/);
  await assert.rejects(new Roost({ url: `${url},${process.env.ROOST_URL}` }).machine("nobody"), NotFound);
  await assert.rejects(new Roost({ token: "wrong", retry_s: 9999 }).create(), /token/);
  assert.throws(() => new Roost({ url: "localhost:7070" }), TypeError);
});

test("calls: lost answers and broken streams repeat nothing and lose nothing", async (t) => {
  const lossy = new Roost({ url: await lossyProxy([0, 20]) });
  const made = await lossy.create({ image: "probe", labels: { made: "once" } });
  assert.deepEqual(await namesOf(lossy.machines({ made: "once" })), [made.name]);

  const limits = [1200, 0, 400, ...Array.from({ length: 8 }, () => randomInt(100_000, 900_000))];
  const machine = await new Roost({ url: await lossyProxy(limits) }).machine((await machineFor(t)).name);
  const ran = await machine.exec(["sh", "-c", "echo x >>runs; seq 600000; cat runs"], { timeout_s: 0 });
  assert(ran.stdout === `${numbers(600_000)}x\n` && !ran.truncated && limits.length < 6);
});

test("faults: a move is followed, and a suspend or going back is thrown", async (t) => {
  const machine = await machineFor(t);
  const ownerNow = async () => (await machine.status()).host;
  const moved = await during(machine, "seq 200000", async () => {
    const owner = await ownerNow();
    await roost.call("POST", `/v1/hosts/${owner}/drain`);
    while ([owner, null].includes(await ownerNow())) await sleep(100);
    await roost.call("DELETE", `/v1/hosts/${owner}/drain`);
    await machine.write("go", "");
  });
  assert(moved.stdout === `began\n${numbers(200_000)}`);

  const suspend = async () => (await roost.machine(machine.name)).suspend();
  const suspended = await during(machine, "echo on", suspend).catch((it) => it);
  assert(suspended instanceof Suspended, suspended);
  assert.equal((await machine.status()).state, "asleep");
  await machine.write("go", "");
  assert.equal((await machine.process(suspended.pid).wait()).stdout, "began\non\n");

  await (await roost.machine(machine.name)).restore(await machine.checkpoint());
  await assert.rejects(machine.exec(["touch", "ran"]), (it) => it instanceof WentBack && !it.inDoubt);
  assert.deepEqual(await machine.listdir(), []);

  const crash = async () => process.kill(HOSTS[await ownerNow()].pid, "SIGKILL");
  await assert.rejects(during(machine, "", crash), (it) => it instanceof WentBack && it.inDoubt);
  assert.equal((await machine.exec(["true"])).exit_code, 0);
});
