"""A fleet whose hosts have a certificate, and whose clients share one connection in HTTP/2 to each host.

Bodies are sent in frames of any size, and one that is broken off resets its stream. It needs `openssl`, and the package `hpack`,
which comes with E2B's SDK.
"""
import asyncio, collections, itertools, json, os, random, socket, ssl, struct, subprocess, sys, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from rig import PORT, Fleet, Reply, now

sys.path += map(str, Path(".tools/venv/lib").resolve().glob("*/site-packages"))
import hpack

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS, REFUSED_STREAM, CANCEL, WIDE = 1, 1, 4, 7, 8, 2**30


async def next_piece(pieces):
    """A body may sleep between its pieces, so each is made in a thread of its own."""
    pool = ThreadPoolExecutor(1)
    piece = asyncio.wrap_future(pool.submit(next, pieces, None))
    pool.shutdown(wait=False)
    return await piece


class Stream:
    def __init__(self):
        self.headers, self.body, self.credit, self.status = {}, b"", 0, asyncio.get_running_loop().create_future()

    def end(self, status):
        self.status.done() or self.status.set_result(status)


class Connection:
    def __init__(self, reader, writer):
        self.writer, self.streams, self.ids, self.is_open = writer, {}, itertools.count(1, 2), True
        self.credit, self.first_credit, self.encoder, self.decoder = 65535, 65535, hpack.Encoder(), hpack.Decoder()
        writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, struct.pack(">HI", 4, WIDE)), self.send(WINDOW, 0, 0, struct.pack(">I", WIDE))
        self.listening = asyncio.create_task(self.listen(reader))

    def send(self, kind, flags, id, payload=b""):
        if not self.writer.is_closing():
            self.writer.write(len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, id) + payload)

    async def listen(self, reader):
        try:
            while head := await reader.readexactly(9):
                self.hear(*struct.unpack(">BBI", head[3:]), await reader.readexactly(int.from_bytes(head[:3], "big")))
        except (OSError, EOFError):
            self.is_open = False
            self.writer.close(), [stream.end(-1) for stream in self.streams.values()]

    def hear(self, kind, flags, id, payload):
        """A stream that the host says it has not begun gets the status 0, so the verdict holds the host to that."""
        stream, number = self.streams.get(id) or Stream(), int.from_bytes(payload[:4], "big")
        if kind == HEADERS:
            stream.headers.update(self.decoder.decode(payload))
        elif kind == DATA:
            stream.body += payload
        elif kind == RESET:
            stream.end(0 if number == REFUSED_STREAM else -1)
        elif kind == WINDOW:
            (stream if id else self).credit += number
        elif kind == GOAWAY:
            self.is_open = False
            [stream.end(0) for id, stream in self.streams.items() if id > number]
        elif kind in (SETTINGS, PING) and not flags & ACK:
            self.first_credit = dict(struct.iter_unpack(">HI", payload * (kind == SETTINGS))).get(4, self.first_credit)
            self.send(kind, ACK, 0, payload * (kind == PING))
        if kind in (HEADERS, DATA) and flags & END_STREAM:
            stream.end(int(stream.headers[":status"]))

    async def upload(self, id, stream, pieces):
        size = random.choice([64, 1000, 16384, 16384])
        try:
            while (piece := await next_piece(pieces)) is not None:
                while piece and not stream.status.done():
                    if (count := min(len(piece), size, self.credit, self.first_credit + stream.credit)) <= 0:
                        await asyncio.sleep(0.005)
                        continue
                    self.send(DATA, 0, id, piece[:count])
                    piece, self.credit, stream.credit = piece[count:], self.credit - count, stream.credit - count
            stream.status.done() or self.send(DATA, END_STREAM, id)
        except OSError:
            stream.end(-1)

    async def request(self, headers, body, timeout):
        stream = self.streams[id := next(self.ids)] = Stream()
        self.send(HEADERS, END_HEADERS | END_STREAM * (body is None), id, self.encoder.encode(headers, huffman=False))
        upload = body is not None and asyncio.create_task(self.upload(id, stream, iter([body] if isinstance(body, bytes) else body)))
        await asyncio.wait([stream.status], timeout=timeout)
        stream.end(-1), self.streams.pop(id)
        if stream.status.result() == -1 or upload and not upload.done():
            self.send(RESET, 0, id, struct.pack(">I", CANCEL))
        return (status, stream.headers, stream.body) if (status := stream.status.result()) > 0 else (status,)


class Http2Fleet(Fleet):
    def __init__(self, **options):
        self.pid, self.one_start = None, threading.Lock()
        super().__init__(**options)
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=localhost",
                        "-addext", "subjectAltName=DNS:localhost,DNS:*.localhost", "-keyout", "key.pem", "-out", "chain.pem"],
                       cwd=self.dir, check=True, capture_output=True)
        self.host_flags = [*self.host_flags, "--tls-cert", self.dir / "chain.pem", "--tls-key", self.dir / "key.pem"]

    def tls(self, protocol):
        context = ssl.create_default_context(cafile=self.dir / "chain.pem")
        context.set_alpn_protocols([protocol])
        return context

    def connect(self, via, timeout):
        return self.tls("http/1.1").wrap_socket(socket.create_connection((self.ip(via), PORT), timeout), server_hostname="localhost")

    def event_loop(self):
        """Each process has its own, with its own connections."""
        with self.one_start:
            if self.pid != os.getpid():
                self.pid, self.loop, self.connections, self.dialling = os.getpid(), asyncio.new_event_loop(), {}, collections.defaultdict(asyncio.Lock)
                threading.Thread(target=self.loop.run_forever, daemon=True).start()
        return self.loop

    async def ask(self, via, *request):
        async with self.dialling[via]:
            if via not in self.connections or not self.connections[via].is_open:
                try:
                    self.connections[via] = Connection(*await asyncio.open_connection(self.ip(via), PORT, ssl=self.tls("h2"), server_hostname="localhost"))
                except OSError:
                    return 0,
        return await self.connections[via].request(*request)

    def exchange(self, via, method, path, body=None, headers=(), timeout=30):
        if via == "bucket":
            return super().exchange(via, method, path, body, headers, timeout)
        sent, headers = now(), {name.lower(): value for name, value in dict(headers).items()}
        if isinstance(body, dict):
            body, headers["content-type"] = json.dumps(body).encode(), "application/json"
        head = [(":method", method), (":scheme", "https"), (":authority", headers.pop("host", "localhost")), (":path", path), *headers.items()]
        return Reply(via, sent, *asyncio.run_coroutine_threadsafe(self.ask(via, head, body, timeout), self.event_loop()).result())
