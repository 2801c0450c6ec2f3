"""A command in a machine."""

import base64
import os
import secrets
import threading
import time
from asyncio import sleep
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from typing import Any, cast

import httpx2

from .. import types
from .._shared import AsyncCallbacks, Output, Patience, Result, RoostError, Suspended, WentBack
from .history import AsyncHistory
from .hosts import BRIEF_S, new_key
from .identity import AsyncIdentity

MAX_OUTPUT_BYTES = 64 << 20
# Whoever cancels a wait is not held up for longer.
LEAVING_S = 2
# The threads that read one process each take a piece of its output under this.
_TAKING = threading.Lock()


class AsyncProcess:
    """A command in a machine. Its output comes once and in order, through moves and broken connections."""

    def __init__(self, history: AsyncHistory, which: AsyncIdentity | types.NewCommand, offset: int = 0) -> None:
        self.pid = which.pid if isinstance(which, AsyncIdentity) else 0
        self._start: types.NewCommand | None = None if isinstance(which, AsyncIdentity) else which
        # An `exec` is one call of its machine, and ends at any break.
        self._calls = which if isinstance(which, AsyncIdentity) else history
        self._history, self._key, self._seed = history, new_key(), secrets.randbits(52)
        self._end: types.ExitEvent | None = None
        self._read_from(offset)

    def _read_from(self, offset: int) -> None:
        self.offset = offset
        """How many bytes of its output have been given."""
        self.truncated = False
        """Whether some output was skipped, since it was written while nobody read it."""
        self._kept, self._is_cut = {"stdout": bytearray(), "stderr": bytearray()}, False
        self._since: int | None = None
        """The epoch in which the first of it was read."""

    @property
    def _reader(self) -> int:
        """A forked worker reads at its own pace."""
        return self._seed + os.getpid()

    async def wait(
        self, *, on_output: Callable[[Output], object] | None = None, max_bytes: int = MAX_OUTPUT_BYTES
    ) -> Result:
        """Waits for its end. The result has what this and earlier waits have read, up to `max_bytes` of each output."""
        async with aclosing(self._read(max_bytes)) as pieces:
            async for piece in pieces:
                if on_output:
                    await AsyncCallbacks.finish(on_output(piece))
        end, kept = cast(types.ExitEvent, self._end), self._kept.values()
        stdout, stderr = (bytes(it[:max_bytes]) for it in kept)
        truncated = self.truncated or self._is_cut or any(len(it) > max_bytes for it in kept)
        return Result(self.pid, end["exit_code"], stdout, stderr, end["timed_out"], truncated, end.get("warning"))

    def output(self) -> AsyncGenerator[Output, None]:
        """Its output as it comes, until it has ended. The command waits for whoever reads this."""
        return self._read(None)

    async def kill(self) -> None:
        """Kills it, with all that it has started."""
        await self._calls.send("DELETE", f"/processes/{self.pid}", silence_s=BRIEF_S)

    async def _read(self, max_bytes: int | None) -> AsyncGenerator[Output, None]:
        """With `max_bytes` the output is kept for the result too, which tells of a gap. Otherwise an error does."""
        hosts, since, has_attached = self._history.hosts, self._since, False
        patience = Patience(hosts.retry_s)
        try:
            while self._end is None:
                answer = await self._attach(since)
                since, is_first, has_attached = since or int(answer.headers["roost-epoch"]), not has_attached, True
                began, failure, lost = (time.monotonic(), self.offset), "it has broken off", 0
                try:
                    async with aclosing(hosts.events(answer)) as events:
                        async for event in events:
                            if event["type"] == "stdout" or event["type"] == "stderr":
                                self._since = since
                                if piece := self._take(event, max_bytes):
                                    yield piece
                            elif event["type"] == "start":
                                gap = self._begin(event)
                                if lost := 0 if is_first or max_bytes is not None else gap:
                                    break
                            elif event["type"] == "acknowledge":
                                # If this fails the stream is given up, and the next one asks again.
                                await self._acknowledge(event["offset"], False)
                            elif event["type"] == "exit":
                                self._end = event
                            else:
                                failure = event["message"]
                except RoostError as error:
                    failure = str(error)
                if lost:
                    raise RoostError(f"{lost} bytes of the command's output are no longer kept", "output_lost")
                if self._end is None:
                    if self.offset > began[1] or time.monotonic() > began[0] + 10:
                        patience = Patience(hosts.retry_s)
                    await self._refuse_to_undo_a_suspend()
                    await sleep(patience.pause_after(RoostError(f"the command's output: {failure}", "interrupted")))
        except BaseException as error:
            if isinstance(error, RoostError):
                error.in_doubt |= has_attached
            # The machine's output may now differ from what was read of it.
            if isinstance(error, WentBack) and self._since:
                self._read_from(0)
            # Otherwise the command would wait for this reader to come back. The client may be closed by now.
            if self.pid and self._end is None and not isinstance(error, Suspended | WentBack):
                with suppress(RoostError, RuntimeError):
                    await self._acknowledge(self.offset, True)
            raise

    async def _attach(self, since: int | None) -> httpx2.Response:
        headers, query = {"Accept": "text/event-stream"}, {"reader": self._reader}
        parts: dict[str, Any] = {"since": since, "stream": True}
        if self._start is not None:
            return await self._calls.send("POST", "/exec", headers=headers | self._key, params=query, json=self._start, **parts)
        rest = {**query, "offset": self.offset, "encoding": "base64"}
        return await self._calls.send("GET", f"/processes/{self.pid}/output", headers=headers, params=rest, **parts)

    def _begin(self, event: types.StartEvent) -> int:
        """How many bytes the stream has skipped."""
        with _TAKING:
            gap = max(event["offset"] - self.offset, 0)
            self.pid, self.offset, self._start = event["pid"], self.offset + gap, None
            self.truncated |= gap > 0
        return gap

    def _take(self, event: types.StdoutEvent | types.StderrEvent, max_bytes: int | None) -> Output | None:
        """The part of a piece that no other reader of this object has had."""
        data, kept = base64.b64decode(event["data"]), self._kept[event["type"]]
        with _TAKING:
            if event["offset"] <= self.offset:
                return None
            data, self.offset = data[self.offset - event["offset"] :], event["offset"]
            if max_bytes is not None:
                room = max(max_bytes - len(kept), 0)
                kept += data[:room]
                self._is_cut |= len(data) > room
        return Output(event["type"], data)

    async def _acknowledge(self, offset: int, leaving: bool) -> None:
        body: types.Acknowledgement = {"reader": self._reader, "offset": offset, "leaving": leaving}
        await self._history.acknowledge(self.pid, body, LEAVING_S if leaving else BRIEF_S)

    async def _refuse_to_undo_a_suspend(self) -> None:
        status = await self._history.look()
        if self._start is None and status.headers.get("roost-suspended") == "true":
            error = Suspended(f"{self._history.name} was suspended during process {self.pid}", "suspended")
            error.pid = self.pid
            raise error
