"""Draws random bytes nearly all the time, and notes when. A GET gives every draw so far."""

import http.server
import os
import threading
import time

draws = []


def draw():
    # Ahead of every ordinary process, so that it is likely to be the first to run after a wake.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        for _ in range(50):
            draws.append(f"{time.monotonic_ns()} {os.urandom(8).hex()}\n")
            sum(range(1000))
        time.sleep(0.002)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write("".join(draws).encode())

    def log_message(self, *_):
        pass


server = http.server.HTTPServer(("127.0.0.1", 8080), Handler)
threading.Thread(target=draw).start()
server.serve_forever()
