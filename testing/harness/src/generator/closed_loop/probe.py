"""The probe's calls that a sequential client makes, served inside Linux.

Memory is this process's. The root disk and the volume are each a file, synced after every write.
"""

import http.server
import json
import os
import struct
import threading

PAGE, WORDS, MASK = 4096, struct.Struct("<512Q"), 2**64 - 1
state = {"boot_id": os.urandom(16).hex(), "counter": 0, "pid": 0}
files = {"memory": os.memfd_create("memory")}
for space, folder in [("disk", "/"), ("volume", "/volume")]:
    if os.path.ismount(folder):
        files[space] = os.open(f"{folder}/pages", os.O_RDWR | os.O_CREAT)
os.sync()
turn = threading.Lock()


def mix(z):
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
    z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
    return z ^ z >> 31


def status(**more):
    return json.dumps(state | more | {"name": os.uname().nodename}).encode()


def read(space, page, count):
    return os.pread(files[space], count * PAGE, page * PAGE).ljust(count * PAGE, b"\0")


def write(space, page, count, seed):
    base, numbers = mix(seed), range(page * 512 + 1, (page + count) * 512 + 1)
    words = [mix(base + number * 0x9E3779B97F4A7C15 & MASK) for number in numbers]
    os.pwrite(files[space], struct.pack(f"<{len(words)}Q", *words), page * PAGE)
    os.fsync(files[space])


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        with turn:
            if self.path == "/":
                body = status()
            else:
                space, page, count = self.path[1:].replace("?count=", "/").split("/")
                body = read(space, int(page), int(count))
        self.answer(body)

    def do_POST(self):
        work, digest = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), 0
        with turn:
            for run in work.get("read", []):
                for words in WORDS.iter_unpack(read(**run)):
                    digest = mix(digest + 1 + sum(words) & MASK)
            for run in work.get("write", []):
                write(**run)
            state["counter"] += 1
            body = status(digest=f"{digest:016x}")
        self.answer(body)

    def answer(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
