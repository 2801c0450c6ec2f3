"""Keeps a large heap. `POST /N` changes every Nth page of it, and notes that on the root disk.
`GET /` gives the heap's checksum and how many changes it has had."""

import http.server
import mmap
import os
import zlib

PAGE = 4096
heap, changes = mmap.mmap(-1, 280 << 20), 0
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_SYNC)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        global changes
        changes += 1
        for at in range(0, len(heap), PAGE * int(self.path[1:])):
            heap[at : at + 16] = os.urandom(8) + at.to_bytes(8, "big")
        os.write(log, b"x")
        self.answer("")

    def do_GET(self):
        starts = b"".join(heap[at : at + 16] for at in range(0, len(heap) if changes else 0, PAGE))
        self.answer(f"{changes} {zlib.crc32(starts)}")

    def answer(self, text):
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
