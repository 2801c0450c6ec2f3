"""Programs that outlive the role that started them, so that a later schedule can find them."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path


def started_at(pid):
    """With its id, this names one process for good. None if it has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    state, thread_count, start_time = fields[0], fields[17], fields[19]
    return None if state == "Z" and thread_count == "1" else start_time


def threads(pid):
    try:
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def descendants(pid):
    found = []
    for thread in threads(pid):
        with contextlib.suppress(OSError):
            for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                found += [int(child), *descendants(int(child))]
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def wait_until(is_so, seconds, pause_s=0.02):
    give_up = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > give_up:
            return False
        time.sleep(pause_s)
    return True


class Program:
    """One program, known by a file in the scratch directory."""

    def __init__(self, scratch, name):
        self.name, self.record, self.log = name, scratch / f"{name}.pid", scratch / f"{name}.log"

    def remembered(self):
        try:
            return json.loads(self.record.read_text())
        except (OSError, ValueError):
            return {}

    def remember(self, pid, command=()):
        record = {"pid": pid, "started_at": started_at(pid), "command": command}
        replace(self.record, json.dumps(record).encode())

    def pid(self):
        """None unless it is running."""
        it = self.remembered()
        is_running = it.get("started_at") and started_at(it["pid"]) == it["started_at"]
        return it["pid"] if is_running else None

    def start(self, command):
        command = list(map(str, command))
        with open(self.log, "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.remember(process.pid, command)

    def signal(self, number):
        send(filter(None, [self.pid()]), number)

    def tail(self, size: int) -> str:
        with contextlib.suppress(OSError), open(self.log, "rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - size))
            return log.read(size).decode(errors="replace").strip()
        return ""

    def last_words(self):
        return self.tail(300).rpartition("\n")[2]


def families(programs):
    """The programs' processes, each after its descendants."""
    pids = filter(None, (program.pid() for program in programs))
    return [member for pid in pids for member in (*descendants(pid), pid)]


def freeze(programs):
    for program in programs:
        program.signal(signal.SIGSTOP)
    send(families(programs), signal.SIGSTOP)


def kill(programs):
    """As if their computer had lost its power: no crash monitor is left to tell of it."""
    freeze(programs)
    send(families(programs), signal.SIGKILL)
    wait_until(lambda: not any(program.pid() for program in programs), 10)


def pin(programs, cores):
    # Twice, for what was forked during the first pass.
    for _ in range(2):
        for thread in (thread for pid in families(programs)[::-1] for thread in threads(pid)):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread, cores)


def replace(path, content):
    """Whoever reads the file meanwhile gets all of the old or all of the new."""
    draft = path.with_name(f".{path.name}")
    draft.write_bytes(content)
    draft.replace(path)
