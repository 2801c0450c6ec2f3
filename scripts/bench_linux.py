"""The body of scripts/bench-linux:  bench_linux.py ROOST DOWNLOADS ROUNDS

One host, a bucket with S3's delays, and a 256 MiB guest that serves HTTP from Python. Beside it QEMU
alone resumes the same kernel, packages and server from plain local files. The rounds alternate.
"""

import contextlib
import glob
import http.client
import json
import os
import random
import secrets
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time

ROOST, DOWNLOADS, ROUNDS = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), int(sys.argv[3])
IP = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
HOST, BUCKET, ALONE = 21000, 21001, 21003
GET_MS, PUT_MS, PAGE, WARM_UP, COPIES = 25, 50, 4096, 5, 20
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
    ROOST_BUCKET_ENDPOINT=f"http://{IP}:{BUCKET}",
    ROOST_URL=f"http://{IP}:{HOST}",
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


def bucket(field):
    return json.loads(request(BUCKET, "GET", "/_stats").body)[field]


def metric(name):
    lines = request(HOST, "GET", "/metrics").body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def create_and_run(name, **more):
    settings = json.dumps({"name": name, "image": "base", "idle_timeout_ms": 0} | more)
    request(HOST, "POST", "/v1/machines", settings, Content_Type="application/json")
    start = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-l", "-c", "true"]}}).encode()
    start = struct.pack(">BI", 0, len(start)) + start
    headers = {"Host": f"49983-{name}.localhost", "Content_Type": "application/connect+json"}
    assert b'"end"' in patiently(lambda: request(HOST, "POST", "/process.Process/Start", start, **headers)).body


def suspend(name):
    request(HOST, "POST", f"/v1/machines/{name}/suspend")


def visit():
    return request(HOST, "GET", "/", Host="vole.localhost")


class Alone:
    """QEMU with no Roost: memory in a shared file, a raw disk, and its own user-mode network."""

    PREPARE = """set -e; mkdir root kernel ramdisk
        tar -xf "$0"/bookworm-root.tar -C root; tar -xf "$0"/bookworm-kernel.tar -C kernel
        modules="virtio_ring virtio virtio_mmio virtio_blk failover net_failover virtio_net"
        for module in $modules; do cp "$(find kernel -name $module.ko)" ramdisk; done
        cp kernel/bin/busybox ramdisk; printf %s "$1" >root/server.py
        echo "#!/busybox sh
            for module in $modules; do /busybox insmod /\\$module.ko; done
            /busybox mkdir -p /root /dev; /busybox mount -t devtmpfs dev /dev
            /busybox mount -t ext4 -o noatime,noinit_itable /dev/vda /root
            /busybox ifconfig eth0 10.0.2.15; /busybox mount -t devtmpfs dev /root/dev
            exec /busybox switch_root /root /usr/bin/python3 /server.py" >ramdisk/init
        chmod +x ramdisk/init; (cd ramdisk; ls | ./busybox cpio -o -H newc >../initrd 2>/dev/null)
        mke2fs -q -t ext4 -d root disk 1G >/dev/null; rm -rf root"""

    def __init__(self):
        subprocess.run(["fakeroot", "sh", "-c", self.PREPARE, DOWNLOADS, SERVER], check=True)
        with open("/proc/cpuinfo") as lines:
            khz = int(1000 * float(next(it for it in lines if it.startswith("cpu MHz")).split()[-1]))
        append = f"quiet pci=off mitigations=off nowatchdog tsc=reliable no_timer_check tsc_early_khz={khz}"
        self.boot = ["-kernel", glob.glob("kernel/boot/vmlinuz-*")[0], "-initrd", "initrd", "-append", append]
        self.start(self.boot)
        patiently(lambda: request(ALONE, "GET", "/"))
        self.sleep()

    def start(self, more):
        ours, theirs = socket.socketpair()
        line = f"""qemu-system-x86_64 -nodefaults -no-user-config -display none -m 256
            -machine microvm,memory-backend=ram,rtc=on -accel tcg,tb-size=64
            -cpu qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt -global virtio-mmio.force-legacy=false
            -object memory-backend-file,id=ram,size=256M,mem-path=ram,share=on
            -drive file=disk,format=raw,if=none,id=disk -device virtio-blk-device,drive=disk
            -netdev user,id=net,hostfwd=tcp:{IP}:{ALONE}-:8080 -device virtio-net-device,netdev=net
            -chardev socket,id=monitor,fd=0 -mon monitor,mode=control"""
        self.process = running.enter_context(started(line.split() + more, stdin=theirs))
        theirs.close()
        self.monitor = ours.makefile("rw")
        self.monitor.readline()
        self.call("qmp_capabilities")
        self.call("migrate-set-capabilities", capabilities=[{"capability": "x-ignore-shared", "state": True}])

    def call(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        return next(it for it in map(json.loads, self.monitor) if "event" not in it)["return"]

    def wake(self):
        self.start([*self.boot, "-incoming", "defer"])
        self.call("migrate-incoming", uri="file:state")
        while self.call("query-status")["status"] == "inmigrate":
            pass
        self.call("cont")
        request(ALONE, "GET", "/")

    def sleep(self):
        self.call("stop")
        self.call("migrate", uri="file:state")
        while self.call("query-migrate")["status"] != "completed":
            time.sleep(0.002)
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def started(command, **how):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, **how) as process:
        try:
            yield process
        finally:
            process.kill()


def measure_wakes(alone, rows):
    for round in range(WARM_UP + ROUNDS):
        if round == WARM_UP:
            rows.clear()
        note = lambda row, value: rows.setdefault(row, []).append(value)
        note("alone", timed(alone.wake)[0])
        alone.sleep()
        wait, answer = timed(visit)
        note(answer.headers["Roost-Wake"], wait)
        uploaded, changed = bucket("bytes_in"), metric("roost_chunks_changed_bytes_total")
        suspend("vole")
        note("uploaded", (bucket("bytes_in") - uploaded) / PAGE)
        note("changed", (metric("roost_chunks_changed_bytes_total") - changed) / PAGE)
        note("create", timed(lambda: create_and_run(f"new-{round}"))[0])
        request(HOST, "DELETE", f"/v1/machines/new-{round}")
        time.sleep(0.2)


def measure_cold_wakes(rows):
    for _ in range(ROUNDS):
        os.truncate("cache/chunks", 0)
        wait, answer = timed(visit)
        assert answer.headers["Roost-Wake"] == "cold"
        rows.setdefault("emptied", []).append(wait)
        suspend("vole")
        time.sleep(1)


def measure_cold_boots(rows):
    for boot in range(3):
        os.truncate("cache/chunks", 0)
        rows.setdefault("boot", []).append(timed(lambda: create_and_run(f"boot-{boot}", memory_mib=300))[0])


def measure_sharing(host):
    for copy in range(COPIES):
        create_and_run(f"copy-{copy}")
    pids = [pid for it in glob.glob(f"/proc/{host.pid}/task/*/children") for pid in open(it).read().split()]
    qemus = [pid for pid in pids if open(f"/proc/{pid}/comm").read().startswith("qemu")]
    pss = [int(it.split()[1]) for pid in qemus for it in open(f"/proc/{pid}/smaps_rollup") if it.startswith("Pss:")]
    before, changed = bucket("bytes_in"), metric("roost_chunks_changed_bytes_total")
    for copy in range(COPIES):
        suspend(f"copy-{copy}")
    own = (bucket("bytes_in") - before) / COPIES / 2**20
    changed = (metric("roost_chunks_changed_bytes_total") - changed) / COPIES / 2**20
    image = json.loads(request(HOST, "GET", "/v1/images/base").body)["stored_mib"]
    print(f"{COPIES} machines share an image of {image} MiB; after one command each stores {own:.1f} MiB of its own")
    print(f"of which {changed:.1f} MiB had changed; while they run, each QEMU takes {statistics.median(pss) / 1024:.0f} MiB of memory (PSS)")


def report(rows):
    median = {row: statistics.median(values) for row, values in rows.items()}
    limits = [
        ("QEMU alone, ms", "alone", None),
        ("warm wake, ms", "warm", median["alone"]),
        ("cold wake, ms", "emptied", median["alone"] + 8 * GET_MS),
        ("create to first command, ms", "create", 2 * median["warm"]),
        ("the same with a cold boot, ms", "boot", None),
        ("pages changed in a wake", "changed", None),
        ("pages uploaded by its sleep", "uploaded", 2 * median["changed"]),
    ]
    print(f"{'':30}{'n':>4}{'median':>8}{'mean':>8}{'most':>8}{'target':>8}")
    for title, row, limit in limits:
        verdict = f"{limit:8.0f}  {'met' if median[row] <= limit else 'MISSED'}" if limit else ""
        values = rows[row]
        print(f"{title:30}{len(values):4}{median[row]:8.0f}{statistics.mean(values):8.0f}{max(values):8.0f}{verdict}")
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


with contextlib.ExitStack() as running:
    os.chdir(running.enter_context(tempfile.TemporaryDirectory()))
    delays = [f"--get-ms={GET_MS}", f"--put-ms={PUT_MS}"]
    running.enter_context(started([ROOST, "bucket", f"--listen={IP}:{BUCKET}", "--dir=bucket", *delays]))
    ports = [f"--listen={IP}:{HOST}", f"--peer-listen={IP}:21002"]
    host = running.enter_context(started([ROOST, "host", "--name=host", "--cache=cache", *ports]))
    patiently(lambda: request(HOST, "GET", "/healthz"))
    subprocess.run([ROOST, "image", "build", "base"], check=True, stdout=subprocess.DEVNULL)
    create_and_run("vole")
    subprocess.run([ROOST, "exec", "vole", "--detach", "--", "python3", "-c", SERVER], check=True, stdout=subprocess.DEVNULL)
    patiently(visit)
    suspend("vole")
    rows = {}
    measure_wakes(Alone(), rows)
    measure_sharing(host)
    measure_cold_wakes(rows)
    measure_cold_boots(rows)
    report(rows)
