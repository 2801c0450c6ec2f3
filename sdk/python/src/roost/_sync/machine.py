# scripts/sdk makes this file. Do not edit it.
# ruff: noqa: I001
"""A machine."""

from __future__ import annotations

import base64
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, Unpack, cast

from .. import types
from .._shared import NotFound, Output, Result, RoostError
from .history import SyncHistory
from .hosts import BRIEF_S, LONG_S, Hosts, new_key
from .identity import SyncIdentity
from .process import MAX_OUTPUT_BYTES, Process


class Machine:
    """One machine, and never a later one of its name.

    It follows that through moves, and raises `WentBack` once if that may have lost what it was told.
    """

    def __init__(self, hosts: Hosts, status: types.Machine) -> None:
        self.name = status["name"]
        self.info = status
        """How it stood when this object was made. `status` asks again."""
        self._hosts, self._history = hosts, SyncHistory(hosts, status)

    def __repr__(self) -> str:
        return f"<machine {self.name}>"

    def exec(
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
        process = Process(self._history, _command(command, stdin, cwd, env, user, timeout_s))
        return process.wait(on_output=on_output, max_bytes=max_bytes)

    def start(
        self,
        command: str | Sequence[str],
        *,
        stdin: str | bytes | None = None,
        cwd: str | None = None,
        env: Mapping[str, str] | None = None,
        user: str | None = None,
        timeout_s: int | None = 0,
        keep_awake: bool | None = None,
    ) -> Process:
        """Starts a command, and leaves it running. Without `keep_awake` it sleeps whenever its machine is idle."""
        body = _command(command, stdin, cwd, env, user, timeout_s)
        body["detach"], body["keep_awake"] = True, keep_awake
        answer = self._history.send("POST", "/exec", silence_s=BRIEF_S, json=body, headers=new_key())
        identity = SyncIdentity(self._history, answer.json()["pid"])
        identity.note_start(int(answer.headers["roost-epoch"]))
        return Process(self._history, identity)

    def process(self, pid: int, offset: int = 0) -> Process:
        """A command that was started earlier, whose output is wanted from `offset`."""
        return Process(self._history, SyncIdentity(self._history, pid), offset)

    def processes(self) -> list[types.Process]:
        """The commands that are running, and the last that have ended."""
        return cast(types.Processes, (self._history.send("GET", "/processes")).json())["processes"]

    def read(self, path: str) -> bytes:
        """A file's bytes. A relative path starts at the user's home."""
        answer = self._history.send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] == "application/json":
            raise RoostError(f"{path} is a directory", "unprocessable")
        return answer.content

    def write(self, path: str, data: str | bytes, *, mode: int | None = None, user: str | None = None) -> None:
        """Makes or replaces a file, all at once, and any directories that lead to it."""
        query = {"path": path} | ({} if mode is None else {"mode": f"{mode:03o}"}) | ({"user": user} if user else {})
        data = data.encode() if isinstance(data, str) else bytes(data)
        self._history.change_file("PUT", silence_s=BRIEF_S if len(data) < 1 << 20 else LONG_S, params=query, content=data)

    def listdir(self, path: str = ".") -> list[types.DirectoryEntry]:
        """What a directory holds, by name."""
        answer = self._history.send("GET", "/files", params={"path": path})
        if answer.headers["content-type"] != "application/json":
            raise RoostError(f"{path} is not a directory", "unprocessable")
        return cast(types.Directory, answer.json())["entries"]

    def remove(self, path: str) -> None:
        """Removes a file, or a directory and all that it holds. What is not there is no error."""
        self._history.change_file("DELETE", silence_s=BRIEF_S, params={"path": path})

    def checkpoint(self) -> str:
        """Saves its memory and its root disk, and gives the checkpoint's id."""
        answer = self._history.send("POST", "/checkpoints", headers=new_key())
        return cast(types.Checkpoint, answer.json())["id"]

    def restore(self, checkpoint: str) -> types.Machine:
        """Takes it back to a checkpoint."""
        return self._history.begin_epoch("/restore", needs_past=False, json={"checkpoint": checkpoint})

    def reboot(self, *, force: bool = False) -> types.Machine:
        """Ends its processes, and keeps its disks. With `force` it is like a power cut."""
        return self._history.begin_epoch("/reboot", params={"force": force})

    def fork(self, **settings: Unpack[types.Fork]) -> Machine:
        """A new machine with its memory and root disk, as they are now or at `checkpoint`."""
        if settings.get("count") is not None:
            raise TypeError("for a count, call fork_many")
        return Machine(self._hosts, self._fork(settings))

    def fork_many(self, count: int, /, **settings: Unpack[types.Fork]) -> list[Machine]:
        """Up to 1,000 forks, all from one moment."""
        return [Machine(self._hosts, it) for it in (self._fork({**settings, "count": count}))["machines"]]

    def suspend(self) -> None:
        """Puts it to sleep. Any call on its commands or files wakes it."""
        self._history.send("POST", "/suspend")

    def flush(self) -> None:
        """Makes its root disk durable."""
        self._history.send("POST", "/flush")

    def status(self) -> types.Machine:
        """How it stands. This does not wake it."""
        return cast(types.Machine, (self._history.look()).json())

    def update(self, **settings: Unpack[types.MachineUpdate]) -> types.Machine:
        """Changes its settings."""
        answer = self._history.send("PATCH", "", is_repeatable=False, needs_past=False, json=settings)
        return cast(types.Machine, answer.json())

    def delete(self, *, force: bool = False) -> None:
        """Deletes it, with its checkpoints. It is no error if it has gone already."""
        with suppress(NotFound):
            self._history.send("DELETE", "", needs_past=False, params={"force": force})

    def _fork(self, body: types.Fork) -> Any:
        # A checkpoint is the same whatever has become of its machine.
        needs_past = not body.get("checkpoint") or bool(body.get("volume"))
        return (self._history.send("POST", "/fork", needs_past=needs_past, json=body, headers=new_key())).json()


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
