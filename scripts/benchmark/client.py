"""Clients behind a load balancer. A call goes out when it is due, and is retried for as long as Roost says to."""

import asyncio
import collections
import dataclasses
import json
import random
from collections.abc import Callable, Coroutine
from typing import Any

from testing.blackbox import rig

from .judge import RETRYABLE
from .record import PATIENCE_S, Call

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]
# A kept connection is given up well before a host would close it, so that no request meets that close.
KEPT_S = 4
# What a step of the set-up may take on a busy computer.
SET_UP_S = 600


def now() -> float:
    return float(rig.now())


@dataclasses.dataclass
class Request:
    method: str
    path: str
    body: bytes = b""
    # What comes before the domain in `Host`. With none, the request is for the API.
    address: str = ""
    content_type: str = "application/json"
    # Reads the body of a 2xx. It gives None if that shows that the answer was cut off.
    parse: Callable[[bytes], Any] = lambda body: json.loads(body or b"{}")

    def encode(self) -> bytes:
        to = f"{self.address}.localhost\r\nRoost-Token:" if self.address else "api\r\nAuthorization: Bearer"
        head = f"{self.method} {self.path} HTTP/1.1\r\nHost: {to} {rig.TOKEN}\r\nContent-Type: {self.content_type}"
        return f"{head}\r\nContent-Length: {len(self.body)}\r\n\r\n".encode() + self.body


async def exchange(stream: Stream, request: bytes) -> tuple[int, dict[str, str], bytes]:
    reader, writer = stream
    writer.write(request)
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (it.partition(":") for it in lines)}
    body = await reader.readexactly(int(headers.get("content-length", 0)))
    while "transfer-encoding" in headers:
        size = int(await reader.readuntil(b"\r\n"), 16)
        body += (await reader.readexactly(size + 2))[:-2]
        if not size:
            break
    return int(first.split()[1]), headers, body


class Client:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.tasks: set[asyncio.Task[Any]] = set()
        # The hosts that the balancer uses, with its connections to each. Those that are idle say since when.
        self.open: dict[int, set[Stream]] = {}
        self.idle = collections.defaultdict[int, list[tuple[float, Stream]]](list)

    def admit(self, host: int) -> None:
        self.open[host] = set()

    def shun(self, host: int, cut: bool) -> None:
        """Sends a host nothing more. With `cut`, the calls that went through it fail, and so are retried."""
        idle = [stream for _, stream in self.idle.pop(host, [])]
        streams = self.open.pop(host)
        for _, writer in streams if cut else idle:
            writer.transport.abort()

    async def try_once(self, request: bytes, limit_s: float) -> tuple[int, dict[str, str], bytes]:
        host, stream, status = random.choice(list(self.open)), None, 0
        streams, idle = self.open[host], self.idle[host]
        try:
            async with asyncio.timeout(limit_s):
                while idle and not stream:
                    since, stream = idle.pop()
                    if stream[0].at_eof() or stream[1].is_closing() or now() > since + KEPT_S:
                        streams.discard(stream)
                        stream[1].close()
                        stream = None
                stream = stream or await asyncio.open_connection(rig.Fleet.ip(host), rig.PORT)
                if self.open.get(host) is not streams:
                    raise ConnectionRefusedError
                streams.add(stream)
                status = -1
                answer = await exchange(stream, request)
            if answer[1].get("connection") != "close" and self.open.get(host) is streams:
                idle.append((now(), stream))
                stream = None
            return answer
        except (OSError, EOFError):
            return status, {}, b""
        finally:
            if stream:
                streams.discard(stream)
                stream[1].transport.abort()

    async def send(self, call: Call, request: Request, patience_s: float = PATIENCE_S, retries: bool = True) -> Call:
        """Fills in `call`. It stays unserved until this returns, and is not added to the record."""
        encoded, deadline, call.began = request.encode(), call.due + patience_s, now()
        while True:
            call.sent, call.tries = now(), call.tries + 1
            status, headers, body = await self.try_once(encoded, deadline - now())
            ended = now()
            answer = request.parse(body) if 200 <= status < 300 else body[:200].decode(errors="replace")
            status = -1 if answer is None else status
            call.doubts += status in (-1, 502)
            # Where Roost could name no time, the balancer tries another host almost at once.
            pause_s = float(headers.get("retry-after", 0.1))
            if status not in RETRYABLE or not retries or now() + pause_s >= deadline:
                break
            await asyncio.sleep(pause_s)
        call.status, call.answer, call.ended = status, answer, ended
        call.host, call.wake = headers.get("roost-host", ""), headers.get("roost-wake", "")
        call.epoch = int(headers.get("roost-epoch", 0))
        return call

    async def insist(self, request: Request) -> Any:
        """A step that is not timed, and that has to succeed."""
        call = await self.send(Call("", "", now()), request, patience_s=SET_UP_S)
        if not call.is_served:
            raise RuntimeError(f"{request.method} {request.address}{request.path} got {call.status}: {call.answer}")
        return call.answer

    async def api(self, method: str, path: str, **body: object) -> Any:
        return await self.insist(Request(method, f"/v1/{path}", json.dumps(body).encode() if body else b""))

    def spawn(self, job: Coroutine[Any, Any, Any]) -> None:
        task = asyncio.create_task(job)
        self.tasks.add(task)
        task.add_done_callback(self.forget)

    def forget(self, task: asyncio.Task[Any]) -> None:
        """A task that failed stays, for `finish` to raise its error."""
        if task.cancelled() or not task.exception():
            self.tasks.discard(task)

    async def finish(self) -> None:
        """Waits for every call that has gone out."""
        await asyncio.gather(*self.tasks)

    async def offer(self, rate: Callable[[], float], job: Callable[[float], Coroutine[Any, Any, Any]]) -> None:
        """Starts `job(due)` at random moments, `rate()` times a second, whatever became of the last. It ends at a rate of 0."""
        due = now()
        while rate():
            due += random.expovariate(rate())
            if due > now():
                await asyncio.sleep(due - now())
            self.spawn(job(due))
