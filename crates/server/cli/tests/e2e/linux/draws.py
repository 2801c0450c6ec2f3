"""Draws random bytes on every processor nearly all the time, and notes where and when. A GET gives
every draw so far."""

import http.server
import os
import time

DRAWS = "/dev/shm/draws"


def draw(processor):
    draws = open(DRAWS, "a", buffering=1)
    os.sched_setaffinity(0, [processor])
    # Ahead of every ordinary process, so that it is likely to be the first to run after a wake.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        lines = []
        for _ in range(50):
            lines.append(f"{processor}@{time.monotonic_ns()} {os.urandom(8).hex()}\n")
            sum(range(1000))
        draws.write("".join(lines))
        time.sleep(0.002)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(open(DRAWS, "rb").read().rpartition(b"\n")[0])

    def log_message(self, *_):
        pass


open(DRAWS, "w").close()
for processor in range(os.cpu_count()):
    if os.fork() == 0:
        draw(processor)
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
