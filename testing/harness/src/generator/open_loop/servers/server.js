// The Node server of the Linux reference load. server.rs describes its requests.

const { randomBytes } = require("crypto");
const { appendFileSync } = require("fs");
const { createServer } = require("http");
const { hostname } = require("os");

const OBJECTS = Number(process.argv[2]);
const PAYLOAD_BYTES = 1000;

function checksum(payload, number) {
  let sum = number;
  for (let i = 0; i < payload.length; i++) sum = (Math.imul(sum, 31) + payload.charCodeAt(i)) | 0;
  return BigInt(sum >>> 0);
}

function item(number, value) {
  const payload = randomBytes(PAYLOAD_BYTES).toString("latin1");
  return { payload, sealed: value ^ checksum(payload, number) };
}

function mix(z) {
  z = BigInt.asUintN(64, z);
  z = BigInt.asUintN(64, (z ^ (z >> 30n)) * 0xbf58476d1ce4e5b9n);
  z = BigInt.asUintN(64, (z ^ (z >> 27n)) * 0x94d049bb133111ebn);
  return z ^ (z >> 31n);
}

const heap = Array.from({ length: OBJECTS }, (_, number) => item(number, 0n));
const state = { boot_id: randomBytes(16).toString("hex"), counter: 0, pid: 0 };

function work({ read, write, values }) {
  let digest = 0n;
  for (const { page } of read) {
    digest = mix(digest + 1n + (heap[page].sealed ^ checksum(heap[page].payload, page)));
  }
  values.forEach((value, i) => (heap[write[i].page] = item(write[i].page, BigInt(`0x${value}`))));
  state.counter += 1;
  appendFileSync("/var/log/requests", `${state.counter} ${values[0]}\n`);
  return digest.toString(16).padStart(16, "0");
}

createServer((request, response) => {
  let body = "";
  request.on("data", (piece) => (body += piece));
  request.on("end", () => {
    const digest = body ? work(JSON.parse(body)) : undefined;
    response.end(JSON.stringify({ ...state, digest, name: hostname() }));
  });
}).listen(8080, "127.0.0.1");
