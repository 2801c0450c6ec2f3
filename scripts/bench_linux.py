"""The body of scripts/bench-linux:  bench_linux.py DOWNLOADS ROUNDS ROOST [OTHER_ROOST]

For each binary: one host, a bucket with S3's delays, and a 256 MiB guest that serves HTTP from Python.
Beside them QEMU alone resumes the same kernel, packages and server from plain local files. The rounds
alternate.
"""

import collections
import concurrent.futures
import contextlib
import glob
import http.client
import json
import os
import random
import secrets
import statistics
import struct
import subprocess
import sys
import tempfile
import time

from qemu_alone import Alone

DOWNLOADS, ROUNDS, BINARIES = os.path.abspath(sys.argv[1]), int(sys.argv[2]), list(map(os.path.abspath, sys.argv[3:]))
IP = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
FIRST_PORT = 21000
GET_MS, PUT_MS, WARM_UP, COPIES, BOOTS = 25, 50, 3, 20, 2
SERVER = """import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    count = 0
    def do_GET(self):
        Handler.count += 1
        self.send_response(200)
        self.send_header("Content-Length", 8)
        self.end_headers()
        self.wfile.write(b"%8d" % Handler.count)
    def log_message(self, *_): pass
http.server.HTTPServer(("", 8080), Handler).serve_forever()
"""
os.environ.update(
    {name: secrets.token_hex(20) for name in ("AWS_SECRET_ACCESS_KEY", "ROOST_CLUSTER_KEY", "ROOST_TOKEN")},
    AWS_ACCESS_KEY_ID="roost",
    ROOST_BUCKET="s3://roost",
    ROOST_DOWNLOADS=DOWNLOADS,
    ROOST_ACCEL="tcg",
    ROOST_LOG="error",
)


def request(port, method, path, body=None, **headers):
    token = os.environ["ROOST_TOKEN"]
    headers = {"Authorization": f"Bearer {token}", "Roost-Token": token} | headers
    with contextlib.closing(http.client.HTTPConnection(IP, port, timeout=30)) as connection:
        connection.request(method, path, body, {k.replace("_", "-"): v for k, v in headers.items()})
        answer = connection.getresponse()
        answer.body = answer.read()
    if answer.status >= 300:
        raise OSError(f"{method} {path}: {answer.body}")
    return answer


def patiently(call):
    for _ in range(300):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return call()
        time.sleep(0.1)
    return call()


def timed(call):
    began = time.perf_counter()
    result = call()
    return (time.perf_counter() - began) * 1000, result


@contextlib.contextmanager
def started(command, **how):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, **how) as process:
        try:
            yield process
        finally:
            process.kill()


class Fleet:
    """One binary's host and bucket, and what has been measured on them."""

    def __init__(self, roost, number):
        self.port, self.bucket_port, peer_port = (FIRST_PORT + 10 * number + it for it in (1, 2, 3))
        self.roost, self.cache, self.rows = roost, f"cache-{number}", collections.defaultdict(list)
        urls = {"ROOST_BUCKET_ENDPOINT": self.bucket_port, "ROOST_URL": self.port}
        self.env = os.environ | {name: f"http://{IP}:{port}" for name, port in urls.items()}
        bucket = f"bucket --listen={IP}:{self.bucket_port} --dir=bucket-{number} --get-ms={GET_MS} --put-ms={PUT_MS}"
        running.enter_context(started([roost, *bucket.split()]))
        host = f"host --name=host --cache={self.cache} --listen={IP}:{self.port} --peer-listen={IP}:{peer_port}"
        self.host = running.enter_context(started([roost, *host.split()], env=self.env))
        self.names = (f"new-{it}" for it in range(10**6))

    def prepare(self):
        run = lambda *words: subprocess.run([self.roost, *words], check=True, env=self.env, stdout=subprocess.DEVNULL)
        patiently(lambda: request(self.port, "GET", "/healthz"))
        run("image", "build", "base")
        self.image_mib = self.bucket("stored_bytes") / 2**20
        self.create_and_run("vole")
        run("exec", "vole", "--detach", "--", "python3", "-c", SERVER)
        patiently(self.visit)
        self.suspend("vole")

    def bucket(self, field):
        return json.loads(request(self.bucket_port, "GET", "/_stats").body)[field]

    def changed_bytes(self):
        lines = request(self.port, "GET", "/metrics").body.decode().splitlines()
        return sum(float(it.split()[-1]) for it in lines if it.startswith("roost_chunks_changed_bytes_total"))

    def qemus(self):
        pids = [pid for it in glob.glob(f"/proc/{self.host.pid}/task/*/children") for pid in open(it).read().split()]
        return [pid for pid in pids if open(f"/proc/{pid}/comm").read().startswith("qemu")]

    def cpu_ms(self):
        """Of the host, and of its children that have ended."""
        ticks = [int(it) * 1000 / os.sysconf("SC_CLK_TCK") for it in open(f"/proc/{self.host.pid}/stat").read().split()[13:17]]
        return sum(ticks[:2]), sum(ticks[2:])

    def create_and_run(self, name, **more):
        settings = json.dumps({"name": name, "image": "base", "idle_timeout_ms": 0} | more)
        request(self.port, "POST", "/v1/machines", settings, Content_Type="application/json")
        start = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-l", "-c", "true"]}}).encode()
        start = struct.pack(">BI", 0, len(start)) + start
        headers = {"Host": f"49983-{name}.localhost", "Content_Type": "application/connect+json"}
        assert b'"end"' in patiently(lambda: request(self.port, "POST", "/process.Process/Start", start, **headers)).body

    def visit(self):
        return request(self.port, "GET", "/", Host="vole.localhost")

    def suspend(self, name, row="unreported"):
        uploaded, changed = self.bucket("bytes_in"), self.changed_bytes()
        request(self.port, "POST", f"/v1/machines/{name}/suspend")
        self.rows[f"{row} uploaded"].append((self.bucket("bytes_in") - uploaded) / 1024)
        self.rows[f"{row} changed"].append((self.changed_bytes() - changed) / 1024)

    def wake(self, row):
        (host, qemu), read = self.cpu_ms(), self.bucket("bytes_out")
        wait, answer = timed(self.visit)
        self.rows[f"{row} read"].append((self.bucket("bytes_out") - read) / 1024)
        self.rows[row if answer.headers["Roost-Wake"] == row else "unreported"].append(wait)
        self.suspend("vole", row)
        self.rows[f"{row} host"].append(self.cpu_ms()[0] - host)
        self.rows[f"{row} qemu"].append(self.cpu_ms()[1] - qemu)

    def create(self, row, **more):
        name = next(self.names)
        self.rows[row].append(timed(lambda: self.create_and_run(name, **more))[0])
        return name

    def warm_round(self):
        self.wake("warm")
        name = self.create("create")
        self.suspend(name, "first")
        request(self.port, "DELETE", f"/v1/machines/{name}")

    def burst(self):
        names = [self.create("burst") for _ in range(COPIES)]
        pss = [it for pid in self.qemus() for it in open(f"/proc/{pid}/smaps_rollup") if it.startswith("Pss:")]
        self.rows["pss"] = [int(line.split()[1]) / 1024 for line in pss]
        for name in names:
            request(self.port, "DELETE", f"/v1/machines/{name}")

    def empty_cache(self):
        os.truncate(f"{self.cache}/chunks", 0)


def report(fleet, alone):
    rows = fleet.rows | {"alone": alone, "image": [fleet.image_mib]}
    median = {row: statistics.median(values) for row, values in rows.items()}
    limits = [
        ("QEMU alone, ms", "alone", None),
        ("warm wake, ms", "warm", median["alone"]),
        ("  with its sleep: the host's CPU, ms", "warm host", None),
        ("  and QEMU's, from its start", "warm qemu", None),
        ("  KiB changed", "warm changed", None),
        ("  KiB uploaded", "warm uploaded", 2 * median["warm changed"]),
        ("cold wake, ms", "cold", median["alone"] + 8 * GET_MS),
        ("  with its sleep: the host's CPU, ms", "cold host", None),
        ("  KiB read", "cold read", None),
        ("create to first command, ms", "create", 2 * median["warm"]),
        ("  one straight after another", "burst", 2 * median["warm"]),
        ("  with a cold boot", "boot", None),
        ("  KiB changed by its first sleep", "first changed", None),
        ("  KiB uploaded", "first uploaded", 2 * median["first changed"]),
        (f"MiB that {COPIES} machines share in the bucket", "image", None),
        ("MiB of memory that each takes (PSS)", "pss", None),
    ]
    print(f"{os.path.basename(fleet.roost):42}{'n':>3}{'median':>7}{'mean':>7}{'most':>7}{'target':>7}")
    for title, row, limit in limits:
        verdict = f"{limit:7.0f}  {'met' if median[row] <= limit else 'MISSED'}" if limit else ""
        values = rows[row]
        print(f"{title:42}{len(values):3}{median[row]:7.0f}{statistics.mean(values):7.0f}{max(values):7.0f}{verdict}")


with contextlib.ExitStack() as running, concurrent.futures.ThreadPoolExecutor() as threads:
    os.chdir(running.enter_context(tempfile.TemporaryDirectory()))
    fleets = [Fleet(roost, number) for number, roost in enumerate(BINARIES)]
    list(threads.map(Fleet.prepare, fleets))
    alone = running.enter_context(Alone(DOWNLOADS, "bookworm-root.tar", SERVER, "/usr/bin/python3 /server", 256))
    alone.boot()
    alone.save()
    alone_ms = []
    for round in range(WARM_UP + ROUNDS):
        if round == WARM_UP:
            for rows in [alone_ms, *(fleet.rows for fleet in fleets)]:
                rows.clear()
        alone_ms.append(timed(lambda: (alone.restore(), alone.request("GET", "/")))[0])
        alone.save()
        for fleet in fleets:
            fleet.warm_round()
        # For what the hosts prepare ahead.
        time.sleep(0.5)
    for fleet in fleets:
        fleet.burst()
    for fleet in fleets * ROUNDS:
        fleet.empty_cache()
        fleet.wake("cold")
        time.sleep(1 / len(fleets))
    for fleet in fleets * BOOTS:
        fleet.empty_cache()
        fleet.create("boot", memory_mib=300)
    for fleet in fleets:
        report(fleet, alone_ms)
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
