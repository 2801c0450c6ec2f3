"""A machine."""

from __future__ import annotations

import base64
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, Unpack, cast

from .. import types
from .._shared import NotFound, Output, Result, RoostError
from .history import AsyncHistory
from .hosts import BRIEF_S, LONG_S, AsyncHosts, new_key
from .identity import AsyncIdentity
from .process import MAX_OUTPUT_BYTES, AsyncProcess


class AsyncMachine:
    """One machine, and never a later one of its name.

    It follows that through moves, and raises `WentBack` once if that may have lost what it was told.
    """

    def __init__(self, hosts: AsyncHosts, status: types.Machine) -> None:
        self.name = status["name"]
        self.info = status
        """How it stood when this object was made. `status` asks again."""
        self._hosts, self._history = hosts, AsyncHistory(hosts, status)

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
        timeout_s: int | None = 60,
        on_output: Callable[[Output], object] | None = None,
        max_bytes: int = MAX_OUTPUT_BYTES,
    ) -> Result:
        """Runs a script for bash, or a program with its arguments, once. Any exit code is a result.

        At `timeout_s`, which may be 0 or None for never, it is killed with all that it has started.
        """
        process = AsyncProcess(self._history, _command(command, stdin, cwd, env, user, timeout_s))
        return await process.wait(on_output=on_output, max_bytes=max_bytes)

    async def start(
        self,
        command: str | Sequence[str],
        *,
        stdin: str | bytes | None = None,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout_s: int | None = 0,
        keep_awake: bool | None = None,
    ) -> AsyncProcess:
        """Starts a command, and leaves it running. Without `keep_awake` it sleeps whenever its machine is idle."""
        body = _command(command, stdin, cwd, env, user, timeout_s)
        body["detach"], body["keep_awake"] = True, keep_awake
        answer = await self._history.send("POST", "/exec", silence_s=BRIEF_S, json=body, headers=new_key())
        identity = AsyncIdentity(self._history, answer.json()["pid"])
        await identity.note_start(int(answer.headers["roost-epoch"]))
        return AsyncProcess(self._history, identity)

    def process(self, pid: int, offset: int = 0) -> AsyncProcess:
        """A command that was started earlier, whose output is wanted from `offset`."""
        return AsyncProcess(self._history, AsyncIdentity(self._history, pid), offset)

    async def processes(self) -> list[types.Process]:
        """The commands that are running, and the last that have ended."""
        return cast(types.Processes, (await self._history.send("GET", "/processes")).json())["processes"]

    async def read(self, path: str) -> bytes:
        """A file's bytes. A relative path starts at the user's home."""
        answer = await self._history.send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] == "application/json":
            raise RoostError(f"{path} is a directory", "unprocessable")
        return answer.content

    async def write(self, path: str, data: str | bytes, *, mode: int | None = None, user: str | None = None) -> None:
        """Makes or replaces a file, all at once, and any directories that lead to it."""
        query = {"path": path} | ({} if mode is None else {"mode": f"{mode:03o}"}) | ({"user": user} if user else {})
        data = data.encode() if isinstance(data, str) else bytes(data)
        await self._history.change_file("PUT", silence_s=BRIEF_S if len(data) < 1 << 20 else LONG_S, params=query, content=data)

    async def listdir(self, path: str = ".") -> list[types.DirectoryEntry]:
        """What a directory holds, by name."""
        answer = await self._history.send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] != "application/json":
            raise RoostError(f"{path} is not a directory", "unprocessable")
        return cast(types.Directory, answer.json())["entries"]

    async def remove(self, path: str) -> None:
        """Removes a file, or a directory and all that it holds. What is not there is no error."""
        await self._history.change_file("DELETE", silence_s=BRIEF_S, params={"path": path})

    async def checkpoint(self) -> str:
        """Saves its memory and its root disk, and gives the checkpoint's id."""
        answer = await self._history.send("POST", "/checkpoints", headers=new_key())
        return cast(types.Checkpoint, answer.json())["id"]

    async def restore(self, checkpoint: str) -> types.Machine:
        """Takes it back to a checkpoint."""
        return await self._history.begin_epoch("/restore", needs_past=False, json={"checkpoint": checkpoint})

    async def reboot(self, *, force: bool = False) -> types.Machine:
        """Ends its processes, and keeps its disks. With `force` it is like a power cut."""
        return await self._history.begin_epoch("/reboot", params={"force": force})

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
        await self._history.send("POST", "/suspend")

    async def flush(self) -> None:
        """Makes its root disk durable."""
        await self._history.send("POST", "/flush")

    async def status(self) -> types.Machine:
        """How it stands. This does not wake it."""
        return cast(types.Machine, (await self._history.look()).json())

    async def update(self, **settings: Unpack[types.MachineUpdate]) -> types.Machine:
        """Changes its settings."""
        answer = await self._history.send("PATCH", "", is_repeatable=False, needs_past=False, json=settings)
        return cast(types.Machine, answer.json())

    async def delete(self, *, force: bool = False) -> None:
        """Deletes it, with its checkpoints. It is no error if it has gone already."""
        with suppress(NotFound):
            await self._history.send("DELETE", "", needs_past=False, params={"force": force})

    async def _fork(self, body: types.Fork) -> Any:
        # A checkpoint is the same whatever has become of its machine.
        needs_past = not body.get("checkpoint") or bool(body.get("volume"))
        return (await self._history.send("POST", "/fork", needs_past=needs_past, json=body, headers=new_key())).json()


def _command(
    command: str | Sequence[str],
    stdin: str | bytes | None,
    cwd: str | None,
    env: Mapping[str, str] | None,
    user: str | None,
    timeout_s: int | None,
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
        "timeout_s": timeout_s or 0,
    }
