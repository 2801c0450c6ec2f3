"""A coding agent's Linux machine, with a project and a server, and the calls that are made on it."""

import base64
import collections
import contextlib
import hashlib
import io
import json
import random
import struct
import tarfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from .client import SET_UP_S, Client, Request, now
from .record import PATIENCE_S, Call

# The servers of the Linux reference load. server.rs, beside that folder, describes their requests.
SERVERS = Path(__file__).resolve().parents[2] / "testing/harness/src/generator/open_loop/servers"
PROGRAMS = {"python3": "server.py", "node": "server.js"}
OBJECTS_PER_MB, READS, WRITES = 1049, 40, 8
PROJECT, FILES, FUNCTIONS_PER_FILE = "/home/user/project", 200, 60
# Changes a file, compiles it, runs Node and commits, as one of an agent's tool calls might.
TOOL = """set -e; echo "X_{mark} = 1" >>notes.py; python3 -m py_compile notes.py; git status --short >/dev/null
node -e 'console.log(require("fs").readFileSync("notes.py", "utf8").includes("{mark}"))'
git commit -qam {mark}; git log -1 --format=%s"""


def source_file() -> bytes:
    numbers = ((random.getrandbits(64), random.getrandbits(64)) for _ in range(FUNCTIONS_PER_FILE))
    return "".join(f"def f_{name:x}(value):\n    return value * {factor}\n\n" for name, factor in numbers).encode()


def sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def output_of(body: bytes) -> str | None:
    """What a command printed, from the agent's stream of events, or None if that was cut off."""
    frames, events = io.BytesIO(body), []
    while head := frames.read(5):
        events.append(json.loads(frames.read(struct.unpack(">BI", head)[1])).get("event", {}))
    if not any("end" in it for it in events):
        return None
    pieces = (it.get("data", {}).get(stream, "") for it in events for stream in ("stdout", "stderr"))
    return b"".join(map(base64.b64decode, pieces)).decode()


class Claims:
    """Keeps calls from reading or writing what another may be writing, so that the judge knows each right answer.

    Things are numbered. Number 0 is never read, and is written when nothing else is free.
    """

    def __init__(self, draw: Callable[[], int]) -> None:
        self.draw, self.readers, self.written = draw, collections.Counter[int](), {0}

    def choose(self, count: int, is_free: Callable[[int], bool]) -> list[int]:
        found = set[int]()
        for _ in range(20 * count):
            if len(found) < count and is_free(number := self.draw()):
                found.add(number)
        return list(found)

    @contextlib.contextmanager
    def hold(self, call: Call, reads: int, writes: int) -> Iterator[tuple[list[int], list[int]]]:
        read = self.choose(reads, lambda it: it not in self.written)
        self.readers.update(read)
        written = self.choose(writes, lambda it: it not in self.written and not self.readers[it])
        self.written.update(written)
        yield read, written or [0] * min(writes, 1)
        self.readers.subtract(read)
        # A try that is in doubt may still land at any time.
        if not call.doubts:
            self.written.difference_update(written)


class Heap:
    """Makes the requests of the Linux reference load. Seven objects in eight are from a hot tenth."""

    def __init__(self, heap_mb: int) -> None:
        self.objects = heap_mb * OBJECTS_PER_MB
        self.claims = Claims(lambda: random.randrange(self.objects // 10 if random.random() < 7 / 8 else self.objects))

    @contextlib.contextmanager
    def request(self, call: Call, changes_values: bool = True) -> Iterator[Request]:
        with self.claims.hold(call, READS, WRITES) as (read, written):
            values = [random.getrandbits(64) * changes_values for _ in written]
            call.asked = {"read": read, "write": list(zip(written, values, strict=True))}
            work = {
                "read": [{"space": "memory", "page": it, "count": 1} for it in read],
                "write": [{"space": "memory", "page": it, "count": 1, "seed": 0} for it in written],
                "values": [f"{it:016x}" for it in values],
            }
            yield Request("POST", "/work", json.dumps(work).encode(), call.machine)


class Machine:
    def __init__(self, client: Client, name: str, heap_mb: int) -> None:
        self.client, self.name, self.heap_mb, self.heap = client, name, heap_mb, Heap(heap_mb)
        self.files = Claims(lambda: random.randrange(FILES))
        # The checksum that each file had at first.
        self.checksums: dict[str, str] = {}

    async def api(self, method: str, path: str = "", **body: object) -> Any:
        return await self.client.api(method, f"machines/{self.name}{path}", **body)

    def agent(self, method: str, path: str, body: bytes, kind: str, parse: Callable[[bytes], Any]) -> Request:
        return Request(method, path, body, f"49983-{self.name}", kind, parse)

    def upload(self, name: str, data: bytes) -> Request:
        return self.agent("POST", f"/files?path={PROJECT}/{name}", data, "application/octet-stream", len)

    def shell(self, script: str) -> Request:
        start = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-c", script], "cwd": "/home/user"}}).encode()
        framed = struct.pack(">BI", 0, len(start)) + start
        return self.agent("POST", "/process.Process/Start", framed, "application/connect+json", output_of)

    async def create(self, interpreter: str) -> None:
        """Starts it apart from any other, so that its files and its server's heap are like no other's."""
        await self.client.api("POST", "machines", name=self.name, image="base", idle_timeout_ms=0)
        files = {f"module_{it}.py": source_file() for it in range(FILES + 1)}
        self.checksums = {name: sha256(data) for name, data in files.items()}
        server, archive = PROGRAMS[interpreter], io.BytesIO()
        with tarfile.open(fileobj=archive, mode="w") as tar:
            for name, data in (files | {server: (SERVERS / server).read_bytes(), "notes.py": b""}).items():
                member = tarfile.TarInfo(name)
                member.size = len(data)
                tar.addfile(member, io.BytesIO(data))
        await self.client.insist(self.upload("all.tar", archive.getvalue()))
        await self.client.insist(self.shell(f"cd {PROJECT} && tar -xmf all.tar && rm all.tar && sync"))
        await self.api("PUT", "/service", command=f"sudo {interpreter} {PROJECT}/{server} {self.heap.objects}")
        await self.client.insist(self.shell("until (: </dev/tcp/127.0.0.1/8080) 2>/dev/null; do sleep 1; done"))

    async def make_repository(self) -> None:
        identity = "git config user.name agent && git config user.email agent@localhost"
        await self.client.insist(self.shell(f"cd {PROJECT} && git init -q && {identity} && git add . && git commit -qm 0"))

    async def become_parent(self) -> None:
        """Runs the code of each call, and leaves every value as it was. It is then suspended."""
        for _ in range(20):
            with self.heap.request(Call(self.name, "request", now()), changes_values=False) as request:
                await self.client.insist(request)
        await self.client.insist(self.shell(f"sha256sum {PROJECT}/module_1.py"))
        await self.api("POST", "/suspend")

    async def fork(self, name: str) -> "Machine":
        await self.api("POST", "/fork", name=name)
        child = Machine(self.client, name, self.heap_mb)
        child.checksums = self.checksums
        return child

    @contextlib.contextmanager
    def request(self, call: Call) -> Iterator[Request]:
        if call.kind == "request":
            with self.heap.request(call) as request:
                yield request
        elif call.kind == "tool":
            mark = f"{random.getrandbits(64):x}"
            call.asked = {"expected": f"true\n{mark}\n"}
            yield self.shell(f"cd {PROJECT}; {TOOL.format(mark=mark)}")
        elif call.kind == "edit":
            with self.files.hold(call, 0, 1) as (_, [number]):
                data = source_file()
                call.asked = {"file": f"module_{number}.py", "expected": sha256(data)}
                yield self.upload(call.asked["file"], data)
        else:
            with self.files.hold(call, 1, 0) as (numbers, _):
                # The last file is never edited.
                name = f"module_{numbers[0] if numbers else FILES}.py"
                call.asked = {"file": name, "expected": self.checksums[name]}
                if call.kind == "read":
                    yield self.agent("GET", f"/files?path={PROJECT}/{name}", b"", "text/plain", sha256)
                else:
                    request = self.shell(f"sha256sum {PROJECT}/{name}")
                    request.parse = lambda body: (text := output_of(body)) and text[:64]
                    yield request

    async def warm_up(self, kinds: Iterable[str]) -> None:
        for kind in kinds:
            await self.call(kind, patience_s=SET_UP_S)

    async def call(self, kind: str, due: float | None = None, patience_s: float = PATIENCE_S) -> Call:
        """Makes and records a `request` to the server, a file's `read` or `edit`, a `command` or a `tool` call."""
        call = Call(self.name, kind, due or now())
        self.client.calls.append(call)
        with self.request(call) as request:
            call.due = due or now()
            return await self.client.send(call, request, patience_s)
