"""Keeps an object's calls to one machine, and to one history of it.

Every call names the epoch that it is meant for. Epochs go on rising when a name is used again, so no call reaches a later
machine of the name. When one is refused, the status tells whether the machine has moved, gone back or been replaced.
A fleet that is restored from an export may give an epoch out again, so a call also names the life, once a status has shown it.
"""

import secrets
from asyncio import sleep
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import httpx2

from .. import types
from .._shared import NotFound, Patience, RoostError, Tries, WentBack
from .hosts import LONG_S, PIECE_BYTES, AsyncHosts

# The most abandoned calls that one call may name, and that a client remembers.
MAX_NAMED, MAX_ABANDONED = 100, 10_000
FIRST_EPOCH_MASK = 0xFFFF_FFFF


class AsyncHistory:
    def __init__(self, hosts: AsyncHosts, status: types.Machine) -> None:
        self.hosts, self.name, self._path = hosts, status["name"], f"/v1/machines/{status['name']}"
        self._first_seen = self.epoch = status["epoch"]
        self._life = 0
        """Its `Roost-Life`, if that is known."""
        self._unbroken_since = 0
        """What was done in an earlier epoch than this may be lost."""
        self._used_since: int | None = None
        """The earliest epoch of the calls that the user counts on. An object that is unused has nothing to lose."""
        self._asked_in = 0
        """The epoch that this object's last restore or reboot began."""
        self.told_in = 0
        """The epoch in which one of its processes last raised `WentBack`."""

    def has_broken(self, since: int | None) -> bool:
        """Whether anything from the epoch `since` may be lost."""
        return since is not None and since < self._unbroken_since

    def has_broken_unasked(self, since: int | None) -> bool:
        return self.has_broken(since) and self.has_broken(self._asked_in)

    def untold_since(self) -> int | None:
        """From which epoch a new process's object counts on the machine, so that no series of them tells of one loss."""
        return self._used_since and max(self._used_since, self.told_in)

    def went_back(self, in_doubt: bool) -> WentBack:
        return WentBack(f"{self.name} may have gone back to saved state", "went_back", 409, in_doubt)

    async def look(self) -> httpx2.Response:
        """The machine's status. This uses up no `WentBack`."""
        answer = await self.hosts.send("GET", self._path)
        if refusal := self.recognize(answer):
            raise refusal
        return answer

    def recognize(self, status: httpx2.Response) -> RoostError | None:
        """Learns the life from a status, or gives the error for one that is another machine's."""
        life, own = int(status.headers.get("roost-life", "0"), 16), self._life
        first, own_first = life & FIRST_EPOCH_MASK, own & FIRST_EPOCH_MASK
        is_behind = status.json()["epoch"] < self._first_seen
        # The high bits are a mark of its birth, which a life may lack.
        is_other = life and own and life != own and life != own_first and first != own
        if is_other and first < own_first and is_behind:
            return RoostError(f"the fleet shows an earlier machine as {self.name}", "unavailable", 503)
        if is_other or first > self._first_seen:
            return NotFound(f"{self.name} has gone, and another machine has its name", "not_found", 404)
        if not is_behind:
            self._life = max(own, life)
        return None

    async def _glance(self) -> None:
        """One try for the status, which fails only if the machine has been replaced."""
        refusal = None
        with suppress(RoostError):
            refusal = self.recognize(await self.hosts.send_once("GET", self._path))
        if isinstance(refusal, NotFound):
            raise refusal

    async def send(
        self,
        method: str,
        call: str,
        *,
        is_repeatable: bool = True,
        needs_past: bool = True,
        since: int | None = None,
        is_apart: bool = False,
        change: list[int] | None = None,
        headers: Mapping[str, str] | None = None,
        **parts: Any,
    ) -> httpx2.Response:
        """Makes a call. One that `needs_past` raises `WentBack` if the machine may have lost this object's calls, or
        anything from the epoch `since`. One that `is_apart` goes by `since` alone, and leaves the machine its `WentBack`.
        `change` has the call's own number, and then those of abandoned calls."""
        tries, lag = Tries(self.hosts.retry_s, method, is_repeatable), Patience(max(self.hosts.retry_s, 10))
        since, headers = since or self._used_since, dict(headers or {})
        is_upload = len(parts.get("content") or (parts.get("json") or {}).get("stdin") or "") > PIECE_BYTES // 2
        if not self._life:
            await self._glance()
        if self._life:
            headers["Roost-If-Life"] = f"{self._life:x}"
        while True:
            epoch, has_used = self.epoch, needs_past
            if needs_past and (self.has_broken(since) or not is_apart and self.has_broken(self._used_since)):
                if not is_apart:
                    self._used_since = epoch
                raise self.went_back(tries.in_doubt)
            headers["Roost-If-Epoch"] = str(epoch)
            if change:
                headers["Roost-Attempt"] = " ".join(map(str, [change[0], tries.count, *change[1:]]))
            try:
                return await self.hosts.send_once(method, self._path + call, headers=headers, **parts)
            except RoostError as failure:
                tries.note(error := failure)
                has_used &= tries.in_doubt
            finally:
                if has_used:
                    self._used_since = min(self._used_since or epoch, epoch)
                    since = since or epoch
            try:
                if error.code == "epoch_mismatch":
                    if not await self._catch_up(epoch):
                        await sleep(lag.pause_after(error))
                    continue
                # A host takes an earlier machine of the name to be on its way out, but a restore may have brought it back.
                if error.code == "unavailable" and self._life & FIRST_EPOCH_MASK > 1:
                    await self._glance()
                await sleep(tries.pause_after(error))
                # A refusal that comes during an upload can be lost in the reset that follows it.
                if is_upload and error.status is None:
                    await self._catch_up(epoch)
                    # A host has just answered, so if the next try is slow, the network or the guest is.
                    parts["silence_s"] = None if parts.get("stream") else LONG_S
            except RoostError as last:
                last.in_doubt = tries.in_doubt
                raise

    async def change_file(self, method: str, **parts: Any) -> None:
        """Writes or removes a file, and has the machine refuse every try that this client has given up before."""
        own, abandoned = secrets.randbits(53), self.hosts.abandoned
        others = [call for call, name in abandoned.copy().items() if name == self.name][-MAX_NAMED:]
        try:
            await self.send(method, "/files", change=[own, *others], **parts)
        except BaseException as error:
            if not isinstance(error, RoostError) or error.in_doubt:
                abandoned[own] = self.name
                for oldest in list(abandoned)[:-MAX_ABANDONED]:
                    abandoned.pop(oldest, None)
            raise
        for call in others:
            abandoned.pop(call, None)

    async def begin_epoch(self, call: str, **parts: Any) -> types.Machine:
        """Restores or reboots the machine. What that drops was asked for, so it raises no `WentBack`."""
        status: types.Machine = (await self.send("POST", call, is_repeatable=False, **parts)).json()
        self._used_since = self._asked_in = epoch = status["epoch"]
        self.epoch, self._unbroken_since = max(self.epoch, epoch), max(self._unbroken_since, epoch)
        return status

    async def acknowledge(self, pid: int, body: types.Acknowledgement, silence_s: float) -> None:
        """It names no epoch, since its stream follows moves by itself, and its reader is known to no other command."""
        await self.hosts.send_once("POST", f"{self._path}/processes/{pid}/acknowledge", silence_s=silence_s, json=body)

    async def _catch_up(self, tried: int) -> bool:
        """Whether the machine is now known to be in a later epoch than `tried`."""
        if self.epoch == tried:
            answer = await self.look()
            status: types.Machine = answer.json()
            if "roost-life" in answer.headers and status["epoch"] > self.epoch:
                unbroken_since = status.get("unbroken_since_epoch") or status["epoch"]
                if unbroken_since > self.epoch:
                    self._unbroken_since = unbroken_since
                self.epoch = status["epoch"]
        return self.epoch > tried
