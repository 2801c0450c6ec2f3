"""What several tests of known bugs set up alike. Unless a test says otherwise, its machine is named `m`."""

import os
import threading
from concurrent.futures import Future
from contextlib import contextmanager

from rig import PORT, TOKEN, given, in_parallel, until

# With CONTROL=1 a test that reads this leaves its trigger out, and should then say "held".
TRIGGER = not os.environ.get("CONTROL")
MACHINE = "/v1/machines/m"
SERVER = """
import ssl, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
processor, posts = threading.Lock(), []
class Handler(BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", 4096
    def do_POST(self):
        posts.append(self.path)
        self.do_GET()
    def do_GET(self):
        _, verb, ms = (self.path + "/").split("/")[:3]
        if verb == "wait":
            time.sleep(int(ms) / 1000)
        if verb == "spin":
            with processor:
                began = time.monotonic()
                while time.monotonic() - began < int(ms) / 1000: pass
        text = ssl.RAND_bytes(16).hex() if verb == "random" else str(len(posts))
        self.wfile.write(f"HTTP/1.1 200 OK\\r\\nContent-Length: {len(text)}\\r\\n\\r\\n{text}".encode())
ThreadingHTTPServer.request_queue_size = 256
ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"""


def step(fleet, method, path, body=None, **options):
    """A call that the set-up needs to succeed."""
    reply = fleet.insist(method, path, body, **{"seconds": 120, **options})
    given(200 <= reply.status < 300, f"{method} {path} got {reply}")
    return reply


def in_background(task, *arguments, **options):
    """Returns the task's future. A verdict does not wait for it."""
    future = Future()
    threading.Thread(target=lambda: future.set_result(task(*arguments, **options)), daemon=True).start()
    return future


def run(fleet, script, **fields):
    return step(fleet, "POST", f"{MACHINE}/exec", {"script": script, **fields}, timeout=120).json


def linux_machine(fleet, hosts, **fields):
    fleet.start(hosts)
    step(fleet, "POST", "/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 0, **fields})
    run(fleet, "true")


def linux_server(fleet, hosts=1, **fields):
    """Its paths are /spin/MS, /wait/MS and /random. All but the last answer with the number of POSTs so far."""
    linux_machine(fleet, hosts, service=f"python3 -c '{SERVER}'", **fields)
    given(until(lambda: ask(fleet, "/").status == 200, 120), "the server did not start")


def ask(fleet, path, to="m", **options):
    return fleet.call("GET", path, to=to, **options)


def start_in_zone(fleet, host):
    """Hosts in three zones ride out 30 s of an outage."""
    given(fleet.start_host(host, "--zone", "abc"[host % 3]), "a host did not start")


def small_probes(fleet, count, **fields):
    names = [f"p{it:03}" for it in range(count)]
    bodies = [{"name": it, "memory_mib": 1, "disk_mib": 1, **fields} for it in names]
    in_parallel(lambda body: step(fleet, "POST", "/v1/machines", body), bodies, 8)
    return names


@contextmanager
def dashboard(fleet):
    """The operator's page in Chromium, once it shows a machine."""
    import shutil

    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"http://{fleet.ip(0)}:{PORT}/")
        page.fill("#token", TOKEN)
        page.press("#token", "Enter")
        page.locator("#machines tr").first.wait_for()
        yield page
