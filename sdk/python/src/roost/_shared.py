"""The errors and the results, which are the same with asyncio and without."""

import random
import time
from dataclasses import dataclass
from typing import Literal, NamedTuple

import httpx2


class RoostError(Exception):
    """A call has failed, and to repeat it did not help or was not safe."""

    def __init__(self, message: str, code: str = "", status: int | None = None, in_doubt: bool = False) -> None:
        super().__init__(message)
        self.code = code
        """The API's `Roost-Error`, or `no_answer`."""
        self.status = status
        self.in_doubt = in_doubt
        """Whether the call may have had effect."""


class NotFound(RoostError):
    """There is no such machine, checkpoint, process or file."""


class WentBack(RoostError):
    """The machine may have lost what it was told, as when its host has crashed or another client has restored it.

    Unless this is `in_doubt`, the call itself did nothing. The next call works on the machine as it now is.
    """


class Suspended(RoostError):
    """A client has suspended the machine during a command. To wait for `machine.process(pid)` wakes it again."""

    pid: int


class Output(NamedTuple):
    """A piece of a command's output."""

    stream: Literal["stdout", "stderr"]
    data: bytes


@dataclass(frozen=True)
class Result:
    """How a command has ended, and what it wrote."""

    pid: int
    exit_code: int
    """If a signal ended it, 128 more than that signal's number."""
    stdout_bytes: bytes
    stderr_bytes: bytes
    timed_out: bool
    truncated: bool
    """Whether some output is missing: there was over `max_bytes`, or it was written while nobody read it."""
    warning: str | None

    @property
    def stdout(self) -> str:
        return self.stdout_bytes.decode(errors="replace")

    @property
    def stderr(self) -> str:
        return self.stderr_bytes.decode(errors="replace")


def error_of(answer: httpx2.Response) -> RoostError:
    """An answer without `Roost-Error` is a proxy's, which cannot say that nothing has happened."""
    code, status = answer.headers.get("roost-error"), answer.status_code
    try:
        message = answer.json()["error"]["message"]
    except (ValueError, LookupError, TypeError):
        message = f"{answer.url.netloc.decode()} answered {status}"
    kind = NotFound if code == "not_found" else RoostError
    return kind(message, code or "no_answer", status, status == 502 if code else status >= 500)


class Patience:
    """Spaces out the tries of one call, for `seconds` from its first failure."""

    def __init__(self, seconds: float) -> None:
        self._seconds, self._tries, self._until = seconds, 0, 0.0

    def pause_after(self, error: RoostError, retry_after_s: float = 0) -> float:
        """How long to wait. It raises `error` once the time is up."""
        if self._tries == 0:
            self._until = time.monotonic() + self._seconds
        self._tries += 1
        if time.monotonic() >= self._until:
            raise error
        return max(retry_after_s, random.uniform(0.5, 1) * min(2, 0.05 * 2.0 ** min(self._tries, 6)))
