"""Runs a command, and ends every process that it leaves behind, however far that has detached itself.

    python3 -m gate.supervisor PARENT_PID COMMAND...

It also ends them all if it gets a signal, or if its parent dies.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
# How long a command that is told to stop has to delete its files.
GRACE_S = 5


def prctl(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value), 0, 0, 0):
        raise OSError(ctypes.get_errno(), "prctl")


def children() -> list[int]:
    """Only this process reaps its children, so none of these ids can pass to another process meanwhile."""
    found = []
    for stat in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if int((stat / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(stat.name))
    return found


def kill_descendants() -> None:
    # The children of each process that dies become this one's.
    while orphans := children():
        for pid in orphans:
            os.kill(pid, signal.SIGKILL)
        for pid in orphans:
            os.waitpid(pid, 0)


def supervise(parent: int, command: list[str]) -> int:
    """Gives the command's exit status, as a shell would."""
    signals: list[int] = []
    for number in STOP_SIGNALS:
        signal.signal(number, lambda number, _: signals.append(number))
    prctl(PR_SET_CHILD_SUBREAPER, 1)
    prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    if os.getppid() != parent:
        return 1
    # Linux shares the cores equally between sessions, so in a new one `nice` would count for nothing.
    child = subprocess.Popen(command, process_group=0)
    deadline = None
    try:
        while deadline is None or time.monotonic() < deadline:
            # Orphans are reaped too, since tests wait for a process's id to go.
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == child.pid and not signals:
                code = os.waitstatus_to_exitcode(status)
                return code if code >= 0 else 128 - code
            if signals and deadline is None:
                deadline = time.monotonic() + GRACE_S
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGTERM)
            if not pid:
                time.sleep(0.02)
    except ChildProcessError:
        pass
    finally:
        kill_descendants()
    return 128 + signals[0]


if __name__ == "__main__":
    sys.exit(supervise(int(sys.argv[1]), sys.argv[2:]))
