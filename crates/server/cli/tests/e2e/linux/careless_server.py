"""A server with the faults of many small ones. Port 8080 has a thread for each connection, and 8081 only one."""

import http.server
import threading
import time

hang_ups = []


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, text):
        self.wfile.write(f"HTTP/1.1 {status} \r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())

    def do_GET(self):
        """It reads no body."""
        if self.path == "/hang-up":
            hang_ups.append(self.command)
            self.close_connection = True
            return
        text = " ".join(hang_ups) if self.path == "/hang-ups" else self.path
        self.answer(500 if self.path == "/fail" else 200, text)
        if self.path in ("/fail", "/close", "/twice"):
            # Waiting for the next request makes certain what is otherwise a race.
            self.rfile.peek()
            self.close_connection = True
        if self.path == "/twice":
            self.answer(200, "another's answer")
            time.sleep(1)

    do_POST = do_GET


threading.Thread(target=http.server.HTTPServer(("", 8081), Handler).serve_forever).start()
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
