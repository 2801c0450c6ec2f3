"""Where the hosts' time goes: how long each kind of thread ran, and how long it waited for a core or a disk."""

import collections
import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from testing.blackbox import rig

HOST, EMULATOR, GUEST = KINDS = "the hosts' own threads", "QEMU's first threads", "the guests' processors"
RAN, QUEUED, ON_DISK = "ran", "queued", "on disk"
SECOND_NS = 1e9


def threads_of(host: int) -> Iterator[tuple[Path, str]]:
    """Each thread of a host and of its guests, with its kind."""
    for pid in rig.descendants(host):
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                yield Path(f"/proc/{pid}/task/{thread}"), HOST if pid == host else EMULATOR if int(thread) == pid else GUEST


class ThreadTimes:
    """Running totals in seconds, by kind of thread. What a thread did after it was last read is missed."""

    def __init__(self) -> None:
        self.totals = collections.defaultdict[tuple[str, str], float](float)
        self.seen: dict[Path, list[int]] = {}

    def read(self, hosts: Iterable[int], elapsed_s: float) -> dict[tuple[str, str], float]:
        seen = {}
        for thread, kind in (it for host in hosts for it in threads_of(host)):
            with contextlib.suppress(OSError):
                seen[thread] = [int(it) for it in (thread / "schedstat").read_text().split()[:2]]
                for what, after, before in zip((RAN, QUEUED), seen[thread], self.seen.get(thread, (0, 0)), strict=True):
                    self.totals[kind, what] += max(0, after - before) / SECOND_NS
                # The kernel keeps no total of these waits, so they are sampled. A guest's are mostly for its host's pages.
                if seen[thread] != self.seen.get(thread) and (thread / "stat").read_text().rsplit(") ", 1)[1][0] == "D":
                    self.totals[kind, ON_DISK] += elapsed_s
        self.seen = seen
        return dict(self.totals)
