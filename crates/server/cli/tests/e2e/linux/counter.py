"""Counts POSTs in memory. It has one thread and keeps connections, so a dead one would block it."""

import http.server
import json
import os
import time

count, identity = 0, os.urandom(8).hex()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        global count
        count += 1
        self.do_GET()

    def do_GET(self):
        state = {"count": count, "identity": identity, "name": os.uname().nodename}
        body = json.dumps(state | {"time": time.time(), "random": os.urandom(8).hex()}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
