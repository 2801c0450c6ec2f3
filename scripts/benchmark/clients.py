"""The same commands and files as wakes, through `roost exec` and `roost cp`, the API, and each of Roost's SDKs."""

import asyncio
import base64
import collections
import hashlib
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from testing.blackbox import rig

from .fleet import Site
from .machine import Machine

INSTALLED = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).resolve().parents[2] / "target")) / "sdk"
URL = f"http://{rig.Fleet.ip(0)}:{rig.PORT}"
SMALL, LARGE = "/var/tmp/small", "/var/tmp/large"
# Each job's verb, and its file. An `exec` prints that file.
JOBS = {
    "a command": ("exec", SMALL),
    "a command with 4 MiB of output": ("exec", LARGE),
    "reading 4 KiB": ("read", SMALL),
    "reading 4 MiB": ("read", LARGE),
    "writing 4 KiB": ("write", SMALL),
    "writing 4 MiB": ("write", LARGE),
}
DATA = {SMALL: random.randbytes(4 << 10), LARGE: random.randbytes(4 << 20)}
# It answers each line with a call's milliseconds, and the hash of what that gave.
NODE = """
import { createHash } from "node:crypto"; import { readFileSync } from "node:fs"; import { createInterface } from "node:readline";
import { Roost } from "roost-sdk";
const [roost, machines] = [new Roost(), {}];
for await (const line of createInterface({ input: process.stdin })) {
  const [name, verb, path, file] = JSON.parse(line);
  const [machine, data] = [(machines[name] ??= await roost.machine(name)), readFileSync(file)];
  const began = performance.now();
  const got = verb === "exec" ? (await machine.exec(["cat", path])).stdout_bytes
    : verb === "read" ? await machine.read(path) : (await machine.write(path, data), data);
  console.log(performance.now() - began, createHash("sha256").update(got).digest("hex"));
}
"""

# A way to do a job on a machine. It gives its milliseconds, and the hash of the bytes that it has moved.
Way = Callable[[str, str, str], tuple[float, str]]


def timed(call: Callable[[str, str, str], bytes]) -> Way:
    def way(name: str, verb: str, path: str) -> tuple[float, str]:
        began = time.perf_counter()
        got = call(name, verb, path)
        return 1000 * (time.perf_counter() - began), hashlib.sha256(got).hexdigest()

    return way


def ways_in(folder: Path) -> dict[str, Way]:
    sys.path.insert(0, str(INSTALLED / "python-file"))
    import httpx2
    from roost import Roost

    env, files = os.environ | {"ROOST_URL": URL, "ROOST_TOKEN": rig.TOKEN}, {it: folder / Path(it).name for it in DATA}
    for path, file in files.items():
        file.write_bytes(DATA[path])
    http = httpx2.Client(base_url=f"{URL}/v1/machines", headers={"Authorization": f"Bearer {rig.TOKEN}"}, timeout=90)
    roost, handles = Roost(URL, rig.TOKEN), dict[str, Any]()
    words = ["node", "--input-type=module", "--eval", NODE]
    node = subprocess.Popen(words, cwd=INSTALLED / "node-file", env=env, stdin=-1, stdout=-1, text=True)

    def command_line(name: str, verb: str, path: str) -> bytes:
        words = {
            "exec": ["exec", name, "--", "cat", path],
            "read": ["cp", f"{name}:{path}", "/dev/stdout"],
            "write": ["cp", str(files[path]), f"{name}:{path}"],
        }[verb]
        got = subprocess.check_output([rig.ROOST, *words], env=env, stdin=subprocess.DEVNULL)
        return DATA[path] if verb == "write" else got

    def api(name: str, verb: str, path: str) -> bytes:
        if verb != "exec":
            method, data = ("PUT", DATA[path]) if verb == "write" else ("GET", None)
            return http.request(method, f"{name}/files?path={path}", content=data).raise_for_status().content or data or b""
        body, headers = {"argv": ["cat", path], "encoding": "base64"}, {"Accept": "text/event-stream"}
        if path == SMALL:
            return base64.b64decode(http.post(f"{name}/exec", json=body).json()["stdout"])
        with http.stream("POST", f"{name}/exec", json=body, headers=headers) as answer:
            events = (json.loads(it.data) for it in httpx2.EventSource(answer) if it.event == "stdout")
            return b"".join(base64.b64decode(it["data"]) for it in events)

    def python(name: str, verb: str, path: str) -> bytes:
        machine = handles.get(name) or handles.setdefault(name, roost.machine(name))
        if verb == "write":
            machine.write(path, DATA[path])
            return DATA[path]
        return bytes(machine.read(path) if verb == "read" else machine.exec(["cat", path]).stdout_bytes)

    def typescript(name: str, verb: str, path: str) -> tuple[float, str]:
        assert node.stdin and node.stdout
        print(json.dumps([name, verb, path, str(files[path])]), file=node.stdin, flush=True)
        ms, digest = node.stdout.readline().split()
        return float(ms), digest

    return {"roost": timed(command_line), "the API": timed(api), "Python": timed(python), "TypeScript": typescript}


async def compare_clients(site: Site, machines: list[Machine], seconds: float) -> None:
    """One call runs at a time. The ways take turns in a fresh order, so each meets every machine and every moment."""
    if not (INSTALLED / "node-file").exists() or b"/exec" not in site.fleet.exchange(0, "GET", "/openapi.json").body:
        return site.report.say("The API's commands were not timed: they need a build that has them, and `scripts/sdk install`.")
    ways, thaws = ways_in(site.fleet.dir), 'roost_request_wait_seconds_count{wake="hot"'

    async def do(way: str, machine: Machine, verb: str, path: str) -> float:
        ms, digest = await asyncio.to_thread(ways[way], machine.name, verb, path)
        if digest != hashlib.sha256(DATA[path]).hexdigest():
            site.report.faults.append(f"{machine.name}: the {verb} of {path} through {way} gave other bytes")
        return ms

    # Writes come first, and the reads check them. An emulated guest also translates each call's code once.
    for machine in machines:
        for way in ways:
            for verb in "write", "read", "exec":
                await do(way, machine, verb, SMALL)
        for verb in "write", "read", "exec":
            await do("roost", machine, verb, LARGE)
        await machine.api("PATCH", idle_timeout_ms=300)
    queue = collections.deque(machines)
    for job, (verb, path) in JOBS.items():
        found, before, until = collections.defaultdict[str, list[float]](list), site.metric(thaws), time.monotonic() + seconds
        while time.monotonic() < until:
            for way in random.sample(list(ways), len(ways)):
                queue.rotate()
                await site.until_asleep(queue[0])
                found[way].append(await do(way, queue[0], verb, path))
        if (counted := site.metric(thaws) - before) < (calls := sum(map(len, found.values()))):
            site.report.faults.append(f"the host counted {counted:.0f} thaws for {calls} wakes by {job}")
        site.report.begin(f"{job}, as a wake")
        for way in ways:
            site.report.spread(way, found[way], main=(50,) * (way == "roost"))
        for way in list(ways)[1:]:
            site.report.compare(f"{way} over roost", found[way], found["roost"])
