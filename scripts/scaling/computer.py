"""What a computer's time went on, and whether it ran short of anything, by its kernel's counters."""

import collections
import contextlib
import os
import re
from collections.abc import Collection
from pathlib import Path

from . import processes

# The columns of /proc/stat. The shares of these names add up to the whole.
TICKS = ("user", "user", "kernel", "idle", "disk", "packets", "packets", "withheld")
NETWORK_EVENTS = {"resent": "RetransSegs", "datagrams_lost": "RcvbufErrors", "dials_dropped": "ListenDrops"}
TICK_US = 1e6 / os.sysconf("SC_CLK_TCK")


class Meter:
    def __init__(self, cores: Collection[int], programs: list[processes.Program]) -> None:
        self.cores = {f"cpu{it}" for it in cores}
        everyone = {int(it) for it in os.listdir("/proc") if it.isdigit()}
        # Such as the tunnels that carry a virtual network, and these scripts.
        self.strangers = everyone - set(processes.families(programs))
        self.before = self.totals()

    def totals(self) -> collections.Counter[str]:
        totals = collections.Counter[str]()
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            for use, count in zip(TICKS, ticks if name in self.cores else (), strict=False):
                totals[use] += int(count)
        rows = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
        for names, values in zip(rows[::2], rows[1::2], strict=True):
            if names.startswith(("Tcp:", "TcpExt:", "Udp:", "IpExt:")):
                totals.update(dict(zip(names.split()[1:], map(int, values.split()[1:]), strict=True)))
        for resource in ("cpu", "io"):
            with contextlib.suppress(OSError):
                some = re.findall(r"total=(\d+)", Path(f"/proc/pressure/{resource}").read_text())[0]
                totals[f"{resource}_stalled"] = round(int(some) / TICK_US * len(self.cores))
        for pid in self.strangers:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                totals[f"process {pid}"] = int(fields[11]) + int(fields[12])
        return totals

    def read(self) -> dict[str, float]:
        """The figures since the last reading. Shares of time are percentages."""
        before, self.before = self.before, self.totals()
        rises = self.before - before
        rises["busy"] = rises["user"] + rises["kernel"] + rises["packets"]
        rises["strangers"] = sum(rises[f"process {pid}"] for pid in self.strangers)
        whole = max(1, sum(rises[use] for use in set(TICKS)))
        shares = (*TICKS, "busy", "strangers", "cpu_stalled", "io_stalled")
        return {
            **{name: round(100 * rises[name] / whole) for name in shares},
            **{name: rises[counter] for name, counter in NETWORK_EVENTS.items()},
            "sent_mb": round(rises["OutOctets"] / 1e6, 1),
        }
