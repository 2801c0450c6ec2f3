"""The Python server of the Linux reference load. server.rs describes its requests."""

import http.server
import json
import os
import sys
import threading
import zlib

OBJECTS, PAYLOAD_BYTES, MASK = int(sys.argv[1]), 1000, 2**64 - 1


class Item:
    def __init__(self, number, value):
        self.payload = os.urandom(PAYLOAD_BYTES)
        self.sealed = value ^ zlib.crc32(self.payload, number)

    def value(self, number):
        return self.sealed ^ zlib.crc32(self.payload, number)


def mix(z):
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
    z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
    return z ^ z >> 31


heap = [Item(number, 0) for number in range(OBJECTS)]
state = {"boot_id": os.urandom(16).hex(), "counter": 0, "pid": 0}
lock = threading.Lock()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1

    def do_GET(self):
        self.answer({})

    def do_POST(self):
        work, digest = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), 0
        with lock:
            for read in work["read"]:
                digest = mix(digest + 1 + heap[read["page"]].value(read["page"]) & MASK)
            for write, value in zip(work["write"], work["values"]):
                heap[write["page"]] = Item(write["page"], int(value, 16))
            state["counter"] += 1
            with open("/var/log/requests", "a") as log:
                print(state["counter"], work["values"][0], file=log)
            self.answer({"digest": f"{digest:016x}"})

    def answer(self, more):
        body = json.dumps(state | more | {"name": os.uname().nodename}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
