// A small internet, with a name server, HTTP, HTTPS and an echo. It writes a line for all that it hears.
const dgram = require("node:dgram");
const fs = require("node:fs");
const http = require("node:http");
const http2 = require("node:http2");
const net = require("node:net");

const note = (...words) => fs.appendFileSync("heard", `${words.join(" ")}\n`);
const ADDRESSES = { "evil.test": [203, 0, 113, 3], "inward.test": [10, 2, 0, 2], "own.test": [203, 0, 113, 1] };

function resolve(query, isDatagram) {
  const labels = [];
  let at = 12;
  for (; query[at]; at += query[at] + 1) labels.push(query.toString("latin1", at + 1, at + 1 + query[at]));
  const name = labels.join(".");
  note("dns", name, query.toString("latin1", at + 5));
  const isCut = name === "long.wild.test" && isDatagram;
  const count = Number(query[at + 2] === 1 && !isCut);
  const head = [query[0], query[1], isCut ? 0x83 : 0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0];
  const record = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, ...(ADDRESSES[name] ?? [203, 0, 113, 2])];
  // Like a load balancer's, this name gives another address after its first answer.
  if (count && name === "balanced.wild.test") ADDRESSES[name] = [203, 0, 113, 3];
  return Buffer.from([...head, ...query.subarray(12, at + 5), ...(count ? record : [])]);
}

function hear({ headers, socket, url }) {
  note("http", socket.localAddress, headers.host ?? headers[":authority"], url, headers.authorization ?? "-");
}

// The connections under TLS, by their clients' ports.
const bare = new Map();

// Sends an answer that ends with its connection, and closes, resets or spoils that without telling TLS.
function sendUnframed({ socket, url }) {
  const under = bare.get(socket.remotePort);
  const end = () => {
    if (url.endsWith("reset")) under.resetAndDestroy();
    else if (url.endsWith("spoil")) under.end("This is no record of TLS.");
    else under.destroy();
  };
  socket.write(`HTTP/1.0 200 OK\r\n\r\n${"x".repeat(1e6)}`, end);
}

// Sends GOAWAY at a connection's third request, which it answers late.
function retire({ stream: { session } }, response) {
  session.count = (session.count ?? 0) + 1;
  if (session.count === 3) session.close();
  setTimeout(() => response.end(), session.count === 3 ? 500 : 0);
}

function answer(request, response) {
  hear(request);
  if (request.url === "/last") response.on("finish", () => setTimeout(() => request.socket.end(), 100));
  const mebibytes = request.url.match(/^\/zeros\/(\d+)/)?.[1];
  if (request.url.startsWith("/unframed/")) sendUnframed(request);
  else if (request.url.startsWith("/retiring/")) retire(request, response);
  else if (request.url === "/echo") request.pipe(response);
  else if (request.url.includes("/info/refs")) response.end(`${"1".repeat(40)}\trefs/heads/main\n`);
  else request.resume().on("end", () => response.end(mebibytes ? Buffer.alloc(Number(mebibytes) << 20) : "ok"));
}

function upgrade(request, socket) {
  hear(request);
  socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n");
  echo(socket);
}

const echo = (socket) => socket.on("error", () => note("reset", socket.localPort)).pipe(socket);

function resolveAll(socket) {
  socket.on("error", () => {});
  let unread = Buffer.alloc(0);
  socket.on("data", (more) => {
    unread = Buffer.concat([unread, more]);
    for (; unread.length >= unread[1] + 2; unread = unread.subarray(unread[1] + 2)) {
      const found = resolve(unread.subarray(2, unread[1] + 2), false);
      socket.write(Buffer.from([0, found.length, ...found]));
    }
  });
}

const tls = { key: fs.readFileSync("key.pem"), cert: fs.readFileSync("cert.pem"), allowHTTP1: true };
const names = dgram.createSocket("udp4", (query, from) => names.send(resolve(query, true), from.port, from.address));
names.bind(53);
net.createServer(resolveAll).listen(53, "0.0.0.0");
http.createServer(answer).listen(80, "0.0.0.0");
http.createServer(answer).listen(8080, "0.0.0.0");
const secure = http2.createSecureServer(tls, answer).on("upgrade", upgrade);
secure.on("connection", (socket) => bare.set(socket.remotePort, socket)).listen(Number(process.env.HTTPS_PORT ?? 443), "0.0.0.0");
net.createServer(echo).listen(8000, "0.0.0.0");
// The test can kill only the script that started Node.
process.stdin.resume().on("end", () => process.exit());
