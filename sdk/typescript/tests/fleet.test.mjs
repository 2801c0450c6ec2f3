// The installed package, on a fleet of three hosts. The end-to-end tests `linux::sdk` start one for each suite.

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const entry = createRequire(`${process.cwd()}/`).resolve("roost-sdk");
const { NotFound, Roost, Suspended, WentBack } = await import(entry);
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

/** It keeps a request that begins with `method` to itself, answers 504, and passes the request on at `release`. */
async function holdingProxy() {
  const [host, port] = Object.values(HOSTS)[0].address.split(":");
  const clients = [];
  let held = "";
  const listener = createServer((client) => {
    const server = connect(Number(port), host);
    let isHolding = false;
    clients.push(client);
    server.unref().pipe(client.unref());
    client.on("data", (data) => {
      if (proxy.method && String(data).startsWith(proxy.method)) [proxy.method, held, isHolding] = [undefined, "", true];
      if (!isHolding) return void server.write(proxy.rewrite(data.toString("latin1")), "latin1");
      held += data;
      isHolding = held.startsWith("PUT") && held.endsWith("\r\n\r\n");
      if (!isHolding) client.write("HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n");
    });
    client.on("error", () => {}).on("close", () => server.destroy());
    server.on("error", () => {});
  });
  await once(listener.unref().listen(0, "127.0.0.1"), "listening");
  async function release() {
    const server = connect(Number(port), host);
    server.write(held);
    const [answer] = await once(server, "data");
    server.destroy();
    return Number(String(answer).split(" ")[1]);
  }
  function close() {
    listener.close();
    for (const client of clients) client.destroy();
  }
  const proxy = { url: `http://127.0.0.1:${listener.address().port}`, method: undefined, rewrite: (text) => text, release, close };
  return proxy;
}

test("histories: a try that a proxy has held does not undo a later call", async (t) => {
  const [machine, proxy] = [await machineFor(t), await holdingProxy()];
  await machine.exec(["true"]);
  const [patient, hasty] = await Promise.all([120, 0].map((retry_s) => new Roost({ url: proxy.url, retry_s }).machine(machine.name)));
  proxy.method = "PUT";
  await patient.write("a/f", "first");
  await patient.write("a/f", "second");
  assert.deepEqual([await proxy.release(), String(await patient.read("a/f"))], [422, "second"]);
  proxy.method = "DELETE";
  await assert.rejects(hasty.remove("a"), { inDoubt: true });
  await hasty.write("a/f", "third");
  assert.deepEqual([await proxy.release(), String(await patient.read("a/f"))], [422, "third"]);
});

test("histories: a try that is given up is reset, and only progress on its own connection keeps an upload", async (t) => {
  const { exchange, wholeOf } = await import(entry.replace(/index.mjs$/, "exchange.mjs"));
  const [ends, long] = [[], Buffer.alloc(96 << 20)];
  const listener = createServer((client) => {
    ends.push(new Promise((end) => client.on("error", (it) => end(it.code)).on("end", end)));
    let [head, bytes, pauses] = ["", 0, 0];
    client.unref().on("data", (data) => {
      head ||= data.toString("latin1").split("\r\n\r\n")[0];
      bytes += data.length;
      if (head.includes(" /frozen ")) return;
      if (head.startsWith("GET") || bytes === head.length + 4 + long.length) client.write("HTTP/1.1 204 No Content\r\n\r\n");
      else if (pauses < 72 && bytes > pauses << 19) {
        // The first 36 MiB take over 7 s, and the kernels cannot hold the rest.
        pauses += 1;
        client.pause();
        setTimeout(() => client.resume(), 100);
      }
    });
  });
  await once(listener.listen(0, "127.0.0.1"), "listening");
  t.after(() => void listener.close());
  const url = `http://127.0.0.1:${listener.address().port}`;
  await assert.rejects(exchange(url, "/frozen", { method: "DELETE", silenceMs: 2000 }), { inDoubt: true });
  assert.equal(await ends[0], "ECONNRESET");
  const upload = exchange(url, "/frozen", { method: "PUT", body: randomBytes(99_000), silenceMs: 2000 }).catch((it) => it.code);
  assert.equal(await Promise.race([upload, sleep(60_000, "it still waits", { ref: false })]), "no_answer");
  const answer = await exchange(url, "/", { method: "PUT", body: long, silenceMs: 6000 });
  assert.deepEqual([answer.status, (await wholeOf(answer.pieces)).length], [204, 0]);
});

test("histories: an object never reaches a later machine of its name", async () => {
  const made = await roost.create({ name: "ada", image: "probe", labels: { is: "ada" } });
  const [{ value: listed }, found] = [await roost.machines({ is: "ada" }).next(), await roost.machine("ada")];
  await listed.suspend();
  await made.delete();
  const later = await roost.create({ name: "ada", image: "probe" });
  for (const old of [made, listed, found]) {
    for (const call of ["status", "reboot", "checkpoint", "fork"]) await assert.rejects(old[call](), NotFound);
    await assert.rejects(old.update({ pause: true }), NotFound);
    await old.delete();
  }
  const { epoch, pause } = await later.status();
  assert.deepEqual([epoch, pause], [later.info.epoch, false]);
  await later.delete();
});

test("histories: an object never reaches a machine that a restored fleet has under its name", async () => {
  const proxy = await holdingProxy();
  const behind = new Roost({ url: proxy.url });
  const create = (client, ...names) => Promise.all(names.map((name) => client.create({ name, image: "probe" })));
  await (await behind.create({ name: "own2", image: "probe" })).delete();
  const [made, others] = [await create(behind, "own1", "own2"), await create(roost, "new1", "new2")];
  const found = await Promise.all(made.map((it) => behind.machine(it.name)));
  for (const it of made) await it.checkpoint();
  // One name goes to a machine in the same epoch, and the other to an earlier life in a later epoch.
  while ((await others[1].restore(await others[1].checkpoint())).epoch <= made[1].info.epoch);
  proxy.rewrite = (text) => text.replace("/v1/machines/own", "/v1/machines/new");
  for (const old of [...made, ...found]) {
    for (const call of ["checkpoint", "status"]) await assert.rejects(old[call](), NotFound);
    await old.delete();
  }
  for (const it of others) assert.equal((await it.status()).name, it.name);
  for (const name of ["own1", "own2", "new1", "new2"]) await (await roost.machine(name)).delete();
});

test("histories: only a loss that the object did not ask for is thrown, and only once", async (t) => {
  const machine = await machineFor(t);
  const server = await machine.start(["sh", "-c", "echo up; sleep 999"]);
  await assert.rejects(server.wait({ onOutput: () => Promise.reject(new RangeError()) }), RangeError);
  const checkpoint = await machine.checkpoint();
  await machine.restore(checkpoint);
  await server.kill();
  await assert.rejects(server.wait(), WentBack);
  const results = [...(await Promise.all([server.wait(), server.wait()])), await server.wait()];
  for (const { stdout, exit_code } of results) assert.deepEqual([stdout, exit_code], ["up\n", 137]);
  await (await roost.machine(machine.name)).restore(checkpoint);
  await machine.update({ labels: { a: "b" } });
  await assert.rejects(machine.reboot(), WentBack);
  await machine.reboot();
});

test("histories: a process leaves its machine a WentBack of its own", async (t) => {
  const machine = await machineFor(t);
  const server = await machine.start(["sleep", "999"]);
  await (await roost.machine(machine.name)).restore(await machine.checkpoint());
  await assert.rejects(machine.process(server.pid).kill(), WentBack);
  await assert.rejects(server.kill(), WentBack);
  await machine.process(server.pid).kill();
  assert.equal((await server.wait()).exit_code, 137);
  await assert.rejects(machine.listdir(), WentBack);
  assert.deepEqual(await machine.listdir(), []);
});

test("histories: a process never reaches a later command with its id", async (t) => {
  const machine = await machineFor(t);
  const [checkpoint, earlier] = [await machine.checkpoint(), new Map()];
  // Ids then repeat after a restore, as they do after a boot under an earlier release's init.
  const rewind = ["sh", "-c", "echo 4999 >/proc/sys/kernel/ns_last_pid"];
  let later;
  for (let tries = 0; tries < 20; tries++) {
    assert.equal((await machine.exec(rewind, { user: "root" })).exit_code, 0);
    later = await machine.start(["sh", "-c", "echo up; exec sleep 999"]);
    if (earlier.has(later.pid)) break;
    const found = machine.process(later.pid);
    earlier.set(later.pid, [later, found]);
    await found.kill();
    await machine.restore(checkpoint);
  }
  for (const old of earlier.get(later.pid)) {
    for (const call of ["kill", "wait"]) await assert.rejects(old[call](), NotFound);
  }
  assert((await machine.processes()).some((it) => it.pid === later.pid && it.running));
});

test("histories: a command that has begun is in doubt whatever fails later", async (t) => {
  const own = await machineFor(t);
  const proxy = await holdingProxy();
  await own.exec(["true"]);
  const machine = await new Roost({ url: proxy.url, retry_s: 0 }).machine(own.name);
  const running = machine.exec(["sh", "-c", "echo began; sleep 999"], { timeout_s: 0, onOutput: proxy.close });
  await assert.rejects(running, { code: "no_answer", inDoubt: true });
});
