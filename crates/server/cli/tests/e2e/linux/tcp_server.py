"""Greets each client, and then does as its first line says. See tunnels.rs."""

import os
import socket
import socketserver
import time


class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b">")
        line = self.rfile.readline()
        if line.endswith(b"read when told\n"):
            self.read_when_told(line.startswith(b"end"))
            return
        if line == b"echo at the end\n":
            self.wfile.write(self.rfile.read())
            return
        self.request.shutdown(socket.SHUT_WR)
        os.symlink(str(len(self.rfile.read())), "/tmp/heard")

    def read_when_told(self, ends_first):
        if ends_first:
            self.request.shutdown(socket.SHUT_WR)
        while not os.path.exists("/tmp/read"):
            time.sleep(0.1)
        os.symlink(str(len(self.rfile.read())), "/tmp/heard")
        time.sleep(3600)


server = socketserver.ThreadingTCPServer(("127.0.0.1", 7000), Handler)
if os.fork() == 0:
    server.serve_forever()
