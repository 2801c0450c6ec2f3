"""A machine, and a command in it."""

from __future__ import annotations

import base64
import json
import secrets
import time
from asyncio import sleep
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from typing import Any, Unpack, cast

import httpx2

from .. import types
from .._shared import NotFound, Output, Patience, Result, RoostError, Suspended, WentBack
from .hosts import AsyncHosts, new_key

MAX_OUTPUT_BYTES = 64 << 20


class AsyncMachine:
    """A machine. It follows that through moves, and raises `WentBack` once if that may have lost what it was told."""

    def __init__(self, hosts: AsyncHosts, status: types.Machine) -> None:
        self.name = status["name"]
        self.info = status
        """How it stood when this object was made. `status` asks again."""
        self._hosts, self._path = hosts, f"/v1/machines/{self.name}"
        self._epoch, self._is_used = status["epoch"], False

    def __repr__(self) -> str:
        return f"<machine {self.name}>"

    async def exec(
        self,
        command: str | Sequence[str],
        *,
        stdin: str | bytes | None = None,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout_s: int = 60,
        on_output: Callable[[Output], object] | None = None,
        max_bytes: int = MAX_OUTPUT_BYTES,
    ) -> Result:
        """Runs a script for bash, or a program with its arguments, once. Any exit code is a result.

        At `timeout_s`, which may be 0 for never, it is killed with all that it has started.
        """
        process = AsyncProcess(self, 0, self._epoch)
        process._start = _command(command, stdin, cwd, env, user, timeout_s)
        return await process.wait(on_output=on_output, max_bytes=max_bytes)

    async def start(
        self,
        command: str | Sequence[str],
        *,
        stdin: str | bytes | None = None,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout_s: int = 0,
        keep_awake: bool | None = None,
    ) -> AsyncProcess:
        """Starts a command, and leaves it running. Without `keep_awake` it sleeps whenever its machine is idle."""
        body = _command(command, stdin, cwd, env, user, timeout_s)
        body["detach"], body["keep_awake"] = True, keep_awake
        answer = await self._send("POST", "/exec", is_brief=True, json=body, headers=new_key())
        return AsyncProcess(self, answer.json()["pid"], int(answer.headers["roost-epoch"]))

    def process(self, pid: int, offset: int = 0) -> AsyncProcess:
        """A command that was started earlier, whose output is wanted from `offset`."""
        return AsyncProcess(self, pid, self._epoch, offset)

    async def processes(self) -> list[types.Process]:
        """The commands that are running, and the last that have ended."""
        return cast(types.Processes, (await self._send("GET", "/processes")).json())["processes"]

    async def read(self, path: str) -> bytes:
        """A file's bytes. A relative path starts at the user's home."""
        answer = await self._send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] == "application/json":
            raise RoostError(f"{path} is a directory", "unprocessable")
        return answer.content

    async def write(self, path: str, data: str | bytes, *, mode: int | None = None, user: str | None = None) -> None:
        """Makes or replaces a file, all at once, and any directories that lead to it."""
        query = {"path": path} | ({} if mode is None else {"mode": f"{mode:03o}"}) | ({"user": user} if user else {})
        data = data.encode() if isinstance(data, str) else bytes(data)
        await self._send("PUT", "/files", is_brief=len(data) < 1 << 20, params=query, content=data)

    async def listdir(self, path: str = ".") -> list[types.DirectoryEntry]:
        """What a directory holds, by name."""
        answer = await self._send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] != "application/json":
            raise RoostError(f"{path} is not a directory", "unprocessable")
        return cast(types.Directory, answer.json())["entries"]

    async def remove(self, path: str) -> None:
        """Removes a file, or a directory and all that it holds. What is not there is no error."""
        await self._send("DELETE", "/files", is_brief=True, params={"path": path})

    async def checkpoint(self) -> str:
        """Saves its memory and its root disk, and gives the checkpoint's id."""
        return cast(types.Checkpoint, (await self._send("POST", "/checkpoints", headers=new_key())).json())["id"]

    async def restore(self, checkpoint: str) -> types.Machine:
        """Takes it back to a checkpoint."""
        return await self._begin_epoch("/restore", json={"checkpoint": checkpoint})

    async def reboot(self, *, force: bool = False) -> types.Machine:
        """Ends its processes, and keeps its disks. With `force` it is like a power cut."""
        return await self._begin_epoch("/reboot", params={"force": force})

    async def fork(self, **settings: Unpack[types.Fork]) -> AsyncMachine:
        """A new machine with its memory and root disk, as they are now or at `checkpoint`."""
        if settings.get("count") is not None:
            raise TypeError("for a count, call fork_many")
        return AsyncMachine(self._hosts, await self._fork(settings))

    async def fork_many(self, count: int, /, **settings: Unpack[types.Fork]) -> list[AsyncMachine]:
        """Up to 1,000 forks, all from one moment."""
        return [AsyncMachine(self._hosts, it) for it in (await self._fork({**settings, "count": count}))["machines"]]

    async def suspend(self) -> None:
        """Puts it to sleep. Any call on its commands or files wakes it."""
        await self._send("POST", "/suspend")

    async def flush(self) -> None:
        """Makes its root disk durable."""
        await self._send("POST", "/flush")

    async def status(self) -> types.Machine:
        """How it stands. This does not wake it."""
        return cast(types.Machine, (await self._hosts.send("GET", self._path)).json())

    async def update(self, **settings: Unpack[types.MachineUpdate]) -> types.Machine:
        """Changes its settings."""
        return cast(types.Machine, (await self._hosts.send("PATCH", self._path, json=settings)).json())

    async def delete(self, *, force: bool = False) -> None:
        """Deletes it, with its checkpoints. It is no error if it has gone already."""
        life = None
        try:
            while True:
                answer = await self._hosts.send("GET", self._path)
                # A repeat must spare a later machine of the same name.
                if life is not None and life != answer.headers.get("roost-life", life):
                    return
                life, epoch = life or answer.headers.get("roost-life"), {"Roost-If-Epoch": answer.headers["roost-epoch"]}
                try:
                    query = {"force": force}
                    await self._hosts.send("DELETE", self._path, is_repeatable=True, params=query, headers=epoch)
                    return
                except RoostError as error:
                    if error.code != "epoch_mismatch" or error.in_doubt and life is None:
                        raise
        except NotFound:
            return

    async def _fork(self, body: types.Fork) -> Any:
        parts: dict[str, Any] = {"json": body, "headers": new_key()}
        # A checkpoint is the same whatever has become of its machine.
        if body.get("checkpoint") and not body.get("volume"):
            return (await self._hosts.send("POST", f"{self._path}/fork", is_repeatable=True, **parts)).json()
        return (await self._send("POST", "/fork", **parts)).json()

    async def _begin_epoch(self, call: str, **parts: Any) -> types.Machine:
        status: types.Machine = (await self._hosts.send("POST", self._path + call, **parts)).json()
        self._epoch = max(self._epoch, status["epoch"])
        return status

    async def _send(
        self, method: str, call: str, epoch: int | None = None, headers: Mapping[str, str] | None = None, **parts: Any
    ) -> httpx2.Response:
        """Makes a call that is safe to repeat, in `epoch` or in one to which moves alone have led from there."""
        epoch, in_doubt, patience = epoch or self._epoch, False, Patience(max(self._hosts.retry_s, 10))
        while True:
            headers = {**(headers or {}), "Roost-If-Epoch": str(epoch)}
            try:
                answer = await self._hosts.send(method, self._path + call, is_repeatable=True, headers=headers, **parts)
                self._is_used = True
                return answer
            except RoostError as error:
                error.in_doubt = in_doubt = in_doubt or error.in_doubt
                self._is_used |= in_doubt
                if error.code != "epoch_mismatch":
                    raise
                status = await self.status()
                if status["epoch"] <= epoch:
                    await sleep(patience.pause_after(error))
                    continue
            self._epoch = max(self._epoch, status["epoch"])
            # Until this object has been used, the machine has nothing of its to lose.
            if self._is_used and (status.get("unbroken_since_epoch") or status["epoch"]) > epoch:
                raise WentBack(f"{self.name} may have gone back to saved state", "went_back", 409, in_doubt)
            epoch = status["epoch"]


class AsyncProcess:
    """A command in a machine. Its output comes once and in order, through moves and broken connections."""

    def __init__(self, machine: AsyncMachine, pid: int, epoch: int, offset: int = 0) -> None:
        self.pid = pid
        self.offset = offset
        """How many bytes of its output have been given."""
        self._machine, self._epoch, self._reader = machine, epoch, secrets.randbits(53)
        self._start: types.NewCommand | None = None
        self._end: types.ExitEvent | None = None
        self._has_gap = False

    async def wait(
        self, *, on_output: Callable[[Output], object] | None = None, max_bytes: int = MAX_OUTPUT_BYTES
    ) -> Result:
        """Waits for its end. The result has the rest of its output, up to `max_bytes` of each of the two."""
        kept, is_cut = {"stdout": bytearray(), "stderr": bytearray()}, False
        async with aclosing(self.output()) as pieces:
            async for piece in pieces:
                room = max_bytes - len(kept[piece.stream])
                kept[piece.stream] += piece.data[:room]
                is_cut |= len(piece.data) > room
                if on_output:
                    on_output(piece)
        end = cast(types.ExitEvent, self._end)
        outputs, truncated = (bytes(kept["stdout"]), bytes(kept["stderr"])), is_cut or self._has_gap
        return Result(self.pid, end["exit_code"], *outputs, end["timed_out"], truncated, end.get("warning"))

    async def kill(self) -> None:
        """Kills it, with all that it has started."""
        await self._send("DELETE", "", is_brief=True)

    async def output(self) -> AsyncGenerator[Output, None]:
        """Its output as it comes, until it has ended. The command waits for whoever reads this."""
        key, patience, may_have_begun = new_key(), Patience(self._machine._hosts.retry_s), False
        while self._end is None:
            try:
                answer = await self._attach(key)
            except RoostError as error:
                error.in_doubt |= may_have_begun
                raise
            began, failure, may_have_begun = (time.monotonic(), self.offset), "it has broken off", True
            try:
                async for message in httpx2.EventSource(answer):
                    event: types.CommandEvent = json.loads(message.data)
                    if event["type"] == "stdout" or event["type"] == "stderr":
                        self.offset = event["offset"]
                        yield Output(event["type"], base64.b64decode(event["data"]))
                    elif event["type"] == "error":
                        failure = event["message"]
                    else:
                        await self._note(event)
            except GeneratorExit:
                # Otherwise the command would wait for this reader to come back. The client may be closed by now.
                with suppress(RoostError, RuntimeError):
                    await self._acknowledge(self.offset, leaving=True)
                raise
            except (httpx2.TransportError, RoostError) as error:
                failure = str(error) or failure
            finally:
                await answer.aclose()
            if self._end is None:
                if self.offset > began[1] or time.monotonic() > began[0] + 10:
                    patience = Patience(self._machine._hosts.retry_s)
                await self._refuse_to_undo_a_suspend()
                await sleep(patience.pause_after(RoostError(f"the command's output: {failure}", "interrupted", None, True)))

    async def _attach(self, key: dict[str, str]) -> httpx2.Response:
        headers, query = {"Accept": "text/event-stream"}, {"reader": self._reader}
        if self._start is None:
            rest = {**query, "offset": self.offset, "encoding": "base64"}
            return await self._send("GET", "/output", headers=headers, params=rest, stream=True)
        parts: dict[str, Any] = {"json": self._start, "params": query, "stream": True}
        answer = await self._machine._send("POST", "/exec", self._epoch, headers | key, **parts)
        self._epoch = int(answer.headers["roost-epoch"])
        return answer

    async def _note(self, event: types.CommandEvent) -> None:
        if event["type"] == "start":
            self._has_gap |= event["offset"] > self.offset
            self.pid, self.offset, self._start = event["pid"], event["offset"], None
        elif event["type"] == "exit":
            self._end = event
        elif event["type"] == "acknowledge":
            # If this fails the stream is given up, and the next one asks again.
            await self._acknowledge(event["offset"])

    async def _acknowledge(self, offset: int, leaving: bool = False) -> None:
        path = f"{self._machine._path}/processes/{self.pid}/acknowledge"
        body: types.Acknowledgement = {"reader": self._reader, "offset": offset, "leaving": leaving}
        await self._machine._hosts.send("POST", path, is_patient=False, is_brief=True, json=body)

    async def _refuse_to_undo_a_suspend(self) -> None:
        status = await self._machine._hosts.send("GET", self._machine._path)
        if self._start is None and status.headers.get("roost-suspended") == "true":
            error = Suspended(f"{self._machine.name} was suspended during process {self.pid}", "suspended", None, True)
            error.pid = self.pid
            raise error

    async def _send(self, method: str, call: str, **parts: Any) -> httpx2.Response:
        answer = await self._machine._send(method, f"/processes/{self.pid}{call}", self._epoch, **parts)
        self._epoch = int(answer.headers["roost-epoch"])
        return answer


def _command(
    command: str | Sequence[str],
    stdin: str | bytes | None,
    cwd: str | None,
    env: Mapping[str, str] | None,
    user: str | None,
    timeout_s: int,
) -> types.NewCommand:
    data = stdin.encode() if isinstance(stdin, str) else stdin
    return {
        "script": command if isinstance(command, str) else None,
        "argv": None if isinstance(command, str) else list(command),
        "stdin": None if data is None else base64.b64encode(data).decode(),
        "encoding": "base64",
        "cwd": cwd,
        "env": dict(env or {}),
        "user": user,
        "timeout_s": timeout_s,
    }
