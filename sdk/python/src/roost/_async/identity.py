"""Keeps a process's calls to one command, and gives each process a `WentBack` of its own.

An id names one command only while the machine's history is unbroken. After a restore the command may run on, and after a
boot another may have its id. So the machine's list of commands is asked whether the one with this id began when this did.
"""

from contextlib import suppress
from typing import Any, cast

import httpx2

from .. import types
from .._shared import NotFound, RoostError, WentBack
from .history import AsyncHistory


class AsyncIdentity:
    def __init__(self, history: AsyncHistory, pid: int) -> None:
        self._history, self.pid = history, pid
        self._used_since = history.untold_since()
        self._found_in: int | None = None
        """The last epoch in which the id was known to be this command's. Until its first call, it stands for any."""
        self._start: tuple[int | None, list[str]] | None = None
        """When the command began, and with which arguments."""

    async def note_start(self, epoch: int) -> None:
        """The command runs whether or not this succeeds, so a failure only means that no break can be followed."""
        self._used_since = self._found_in = epoch
        with suppress(RoostError):
            self._start, _ = await self._look_up(epoch)

    async def send(self, method: str, call: str, *, since: int | None = None, **parts: Any) -> httpx2.Response:
        """Raises `WentBack` once for a loss that was not asked for, or for any loss since the epoch `since`."""
        history, in_doubt = self._history, False
        while True:
            if history.has_broken(since) or history.has_broken_unasked(self._used_since):
                self._used_since = history.told_in = history.epoch
                raise history.went_back(in_doubt)
            try:
                epoch = await self._find()
                self._used_since = self._used_since or epoch
                return await history.send(method, call, since=min(since or epoch, epoch), is_apart=True, **parts)
            except RoostError as error:
                error.in_doubt = in_doubt = in_doubt or error.in_doubt
                if not isinstance(error, WentBack):
                    raise

    async def _find(self) -> int:
        """An epoch of the present history in which the id was this command's."""
        if self._found_in is None or self._history.has_broken(self._found_in):
            start, epoch = await self._look_up(self._history.epoch)
            if self._found_in is None:
                self._start = start
            elif start is None or start != self._start:
                message = f"{self._history.name} has gone back, and lacks the command that was process {self.pid}"
                raise NotFound(message, "not_found", 404)
            self._found_in = epoch
        return self._found_in

    async def _look_up(self, since: int) -> tuple[tuple[int | None, list[str]] | None, int]:
        answer = await self._history.send("GET", "/processes", since=since, is_apart=True)
        starts = {it["pid"]: (it["started_unix_ms"], it["argv"]) for it in cast(types.Processes, answer.json())["processes"]}
        return starts.get(self.pid), int(answer.headers["roost-epoch"])
