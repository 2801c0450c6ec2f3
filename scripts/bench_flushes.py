"""The body of scripts/bench-flushes:  bench_flushes.py DOWNLOADS SECONDS ROOST...

For each binary, all at the same time: two fleets with S3's delays, each with one Linux machine
that never sleeps. One compiles C over and over. The other serves HTTP from Python, with a heap of
HEAP_MIB, at 20 requests a second. At the end the server's host is killed and its cache deleted.
"""

import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import time

DOWNLOADS, SECONDS = os.path.abspath(sys.argv[1]), int(sys.argv[2])
BINARIES = list(map(os.path.abspath, sys.argv[3:]))
HEAP_MIB = int(os.environ.get("HEAP_MIB", 100))
IP = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
REQUESTS_PER_S = 20
# Each request changes a random page of the heap, and adds a line to a log on the root disk.
SERVER = f"""import http.server, os, random
heap, block = bytearray({HEAP_MIB} << 20), os.urandom(1 << 20)
for at in range(0, len(heap), len(block)): heap[at : at + len(block)] = block
for at in range(0, len(heap), 4096): heap[at : at + 8] = at.to_bytes(8, "big")
log = open("/log", "a", buffering=1)
class Handler(http.server.BaseHTTPRequestHandler):
    count, protocol_version, wbufsize = 0, "HTTP/1.1", -1
    def do_POST(self):
        Handler.count += 1
        heap[random.randrange(len(heap))] ^= 1
        self.send_response(200)
        self.send_header("Content-Length", 8)
        self.end_headers()
        self.wfile.write(b"%8d" % Handler.count)
    def log_message(self, *words): print(words, file=log)
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"""
# It prints the time after each file. A guest's clock is set after every pause, so pauses count.
COMPILE = """for n in $(seq 10); do echo "double f$n(double *a, int n) { double s = 0;
    for (int i = 0; i < n; i++) s += sqrt(a[i] * $n) + fputs(getenv(\\"A\\"), stdout); return s; }"; done >f.c
date +%s.%N; end=$(($(date +%s) + $1))
while [ $(date +%s) -lt $end ]; do
    gcc -O2 -g -c -include math.h -include stdio.h -include stdlib.h f.c -o $(date +%N).o; date +%s.%N
done"""
os.environ.update(
    {name: secrets.token_hex(20) for name in ("AWS_SECRET_ACCESS_KEY", "ROOST_CLUSTER_KEY", "ROOST_TOKEN")},
    AWS_ACCESS_KEY_ID="roost",
    ROOST_ACCEL=os.environ.get("ROOST_ACCEL", "auto"),
    ROOST_BUCKET="s3://roost",
    ROOST_DOWNLOADS=DOWNLOADS,
    ROOST_LOG="error",
)


def request(port, method, path, **headers):
    with contextlib.closing(http.client.HTTPConnection(IP, port, timeout=30)) as connection:
        connection.request(method, path, headers={"Roost-Token": os.environ["ROOST_TOKEN"]} | headers)
        answer = connection.getresponse()
        answer.body = answer.read()
    if answer.status >= 300:
        raise OSError(f"{method} {path}: {answer.body}")
    return answer


def patiently(call):
    for _ in range(600):
        with contextlib.suppress(OSError, http.client.HTTPException, subprocess.CalledProcessError):
            return call()
        time.sleep(0.1)
    return call()


class Fleet:
    """A bucket and its hosts, which have one machine. Everything ends with `running`."""

    def __init__(self, running, roost, port):
        self.running, self.roost, self.port, self.hosts = running, roost, port, []
        urls = {"ROOST_BUCKET_ENDPOINT": port, "ROOST_URL": port + 1}
        self.env = os.environ | {name: f"http://{IP}:{port}" for name, port in urls.items()}
        self.start(f"bucket --listen={IP}:{port} --dir=bucket-{port} --get-ms=25 --put-ms=50")
        self.add_host()

    def start(self, words):
        process = subprocess.Popen([self.roost, *words.split()], env=self.env, stdout=subprocess.DEVNULL)
        self.running.enter_context(process)
        self.running.callback(process.kill)
        return process

    def add_host(self):
        port = self.port + 1 + len(self.hosts)
        flags = f"--name=h{port} --cache=cache-{port} --listen={IP}:{port} --peer-listen={IP}:{port + 4}"
        self.hosts.append(self.start(f"host {flags}"))
        patiently(lambda: request(port, "GET", "/healthz"))

    def run(self, *words):
        return subprocess.run([self.roost, *words], check=True, env=self.env, capture_output=True).stdout

    def create(self, memory_mib, *image_flags):
        self.run("image", "build", "base", *image_flags)
        self.run("create", "vole", "--image=base", "--idle-timeout-ms=0", f"--memory-mib={memory_mib}")
        patiently(lambda: self.run("wake", "vole"))

    def totals(self):
        text = request(self.port + 1, "GET", "/metrics").body.decode()
        metrics = {it.rpartition(" ")[0]: float(it.split()[-1]) for it in text.splitlines() if it[:1].isalpha()}
        bucket = json.loads(request(self.port, "GET", "/_stats").body)
        return {
            "MiB uploaded": bucket["bytes_in"] / 2**20,
            "entries": sum(value for name, value in metrics.items() if name.startswith("roost_commits_total")),
            "host's CPU, s": metrics["process_cpu_seconds_total"],
            "pauses": metrics.get("roost_flush_pause_seconds_count", 0),
            "paused, ms": 1000 * metrics.get("roost_flush_pause_seconds_sum", 0),
        }

    def costs_of(self, work):
        before, rows = self.totals(), work()
        return rows | {name: value - before[name] for name, value in self.totals().items()}


def prepare_compile(fleet):
    fleet.create(256, "--packages=gcc,libc6-dev")

    def compile():
        times = list(map(float, fleet.run("exec", "vole", "--", "sh", "-c", COMPILE, "sh", str(SECONDS)).split()))
        return {"ms for each file": 1000 * (times[-1] - times[1]) / (len(times) - 2)}

    return lambda: fleet.costs_of(compile)


def prepare_server(fleet):
    fleet.create(256 if HEAP_MIB <= 100 else 256 + 2 * HEAP_MIB)
    install = 'printf %s "$0" >/s.py; printf "#!/bin/sh\\npython3 /s.py &" >/etc/rc.local; chmod +x /etc/rc.local'
    fleet.run("exec", "vole", "--", "sudo", "sh", "-c", f"{install}; /etc/rc.local >/dev/null 2>&1", SERVER)
    visit = lambda host=0: request(fleet.port + 1 + host, "POST", "/", Host="vole.localhost")
    first = int(patiently(visit).body)
    fleet.add_host()

    def timed(due):
        time.sleep(max(0, due - time.monotonic()))
        return int(visit().body), 1000 * (time.monotonic() - due)

    def serve():
        began, count = time.monotonic(), SECONDS * REQUESTS_PER_S
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            counts, times = zip(*pool.map(timed, sorted(began + random.uniform(0, SECONDS) for _ in range(count))))
        assert first < min(counts) and max(counts) == first + count, "a request was lost or served twice"
        cuts = statistics.quantiles(times, n=1000)
        return {"p50, ms": cuts[499], "p99, ms": cuts[989], "p99.9, ms": cuts[998], "slowest, ms": max(times)}

    def measure():
        rows = fleet.costs_of(serve)
        fleet.hosts[0].kill()
        began = time.monotonic()
        shutil.rmtree(f"cache-{fleet.port + 1}", ignore_errors=True)
        answer = patiently(lambda: visit(1))
        failover = {"failover, s": time.monotonic() - began, "its wake": answer.headers["Roost-Wake"]}
        return rows | failover | {"requests lost": first + SECONDS * REQUESTS_PER_S + 1 - int(answer.body)}

    return measure


def prepare_boots(fleet):
    """Not a flush, but what follows a crash that one could not help with."""
    fleet.run("image", "build", "base")
    fleet.run("volume", "create", "data", "--size-mib=256")
    fleet.run("create", "vole", "--image=base", "--idle-timeout-ms=0", "--volume=data")

    def boot():
        began = time.monotonic()
        patiently(lambda: fleet.run("wake", "vole"))
        woken = time.monotonic()
        fleet.run("exec", "vole", "--", "python3", "-c", "import http.server")
        times = round(1000 * (woken - began)), round(1000 * (time.monotonic() - began))
        fleet.run("reboot", "vole")
        return times

    names = "ms to boot", "ms until Python has started too"
    return lambda: dict(zip(names, map(str, zip(*(boot() for _ in range(7))))))


with tempfile.TemporaryDirectory(dir=os.path.dirname(DOWNLOADS)) as folder, contextlib.ExitStack() as running:
    os.chdir(folder)
    kinds = {"compile": prepare_compile, "server": prepare_server, "boots": prepare_boots}
    cases = [(kind, roost) for kind in os.environ.get("KINDS", "compile server").split() for roost in BINARIES]
    fleets = [Fleet(running, roost, 12000 + 10 * number) for number, (_, roost) in enumerate(cases)]
    with concurrent.futures.ThreadPoolExecutor(len(cases)) as pool:
        measures = list(pool.map(lambda case, fleet: kinds[case[0]](fleet), cases, fleets))
        for (kind, roost), rows in zip(cases, pool.map(lambda measure: measure(), measures)):
            cells = (f"{name} {value if isinstance(value, str) else round(value, 1)}" for name, value in rows.items())
            print(kind, os.path.basename(roost), "; ".join(cells), sep=" | ")
