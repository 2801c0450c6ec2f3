"""The errors and the results, which are the same with asyncio and without."""

import inspect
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
        self._retry_after_s = 0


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
    error = kind(message, code or "no_answer", status, status == 502 if code else status >= 500)
    retry_after = answer.headers.get("retry-after", "")
    error._retry_after_s = min(int(retry_after), 2) if retry_after.isdecimal() else 0
    return error


def may_pass(error: RoostError) -> bool:
    """Whether another try, or another host, may do better."""
    return error.status in (None, 502, 503, 504) and error.code != "damaged"


class Patience:
    """Spaces out the tries of one call, for `seconds` from its first failure."""

    def __init__(self, seconds: float) -> None:
        self._seconds, self._tries, self._until = seconds, 0, 0.0

    def pause_after(self, error: RoostError) -> float:
        """How long to wait. It raises `error` once the time is up."""
        if self._tries == 0:
            self._until = time.monotonic() + self._seconds
        self._tries += 1
        if time.monotonic() >= self._until:
            raise error
        return max(error._retry_after_s, random.uniform(0.5, 1) * min(2, 0.05 * 2.0 ** min(self._tries, 6)))


class Tries:
    """What the tries of one call have come to."""

    def __init__(self, seconds: float, method: str, is_repeatable: bool) -> None:
        self.count, self.in_doubt = 0, False
        self._patience, self._is_read, self._is_repeatable = Patience(seconds), method == "GET", is_repeatable

    def note(self, error: RoostError) -> None:
        """Counts a try that has failed. Once one is in doubt, so is every later error."""
        self.count += 1
        error.in_doubt = self.in_doubt = not self._is_read and (self.in_doubt or error.in_doubt)

    def pause_after(self, error: RoostError) -> float:
        """How long to wait. It raises `error` unless another try is both safe and worth making."""
        if not may_pass(error) or self.in_doubt and not self._is_repeatable:
            raise error
        return self._patience.pause_after(error)


class AsyncCallbacks:
    @staticmethod
    async def finish(returned: object) -> None:
        if inspect.isawaitable(returned):
            await returned


class SyncCallbacks:
    @staticmethod
    def finish(returned: object) -> None:
        if inspect.iscoroutine(returned):
            returned.close()
            raise TypeError("only AsyncRoost can run an async callback")
