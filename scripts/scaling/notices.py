"""What a computer tells the others of its progress. They can only read, so nothing can be ordered."""

import hmac
import http.server
import json
import os
import threading
from collections.abc import Callable, Mapping
from typing import Any

from .fleet import get, resolve

JOB_PORT, ROLE_PORT = 9001, 9002


def serve(me: str, port: int, pages: Mapping[str, Callable[[], object]]) -> None:
    """Shows these pages, as bytes or JSON, to holders of the fleet's token, for as long as this process lasts."""

    class Handler(http.server.BaseHTTPRequestHandler):
        timeout = 30

        def do_GET(self) -> None:
            token = self.headers.get("Authorization", "").encode()
            if not hmac.compare_digest(token, f"Bearer {os.environ['ROOST_TOKEN']}".encode()):
                return self.send_error(401)
            if self.path not in pages:
                return self.send_error(404)
            page = pages[self.path]()
            body = page if isinstance(page, bytes) else json.dumps(page).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *args: Any) -> None:
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    threading.Thread(target=Server((resolve(me), port), Handler).serve_forever, daemon=True).start()


def fetch(computer: str, port: int, path: str) -> bytes | None:
    """None if that computer does not answer, or its name is not known yet."""
    try:
        page: bytes | None = get(f"{resolve(computer)}:{port}", path, 5, os.environ["ROOST_TOKEN"])
    except OSError:
        return None
    return page


def read(computer: str, port: int, path: str) -> dict[str, Any]:
    """A page of JSON, which is empty if the computer does not answer."""
    return dict(json.loads(fetch(computer, port, path) or b"{}"))
