"""A rolling restart as an operator makes it: each batch waits until the fleet has settled from the last."""

import json
import os
import time
from collections.abc import Callable

from . import notices
from .fleet import Fleet, get
from .schedule import Phase


class Roll:
    """One computer's part. Batches are numbered through all the phases, by `(phase.at, first host)`."""

    def __init__(self, fleet: Fleet, me: str) -> None:
        self.fleet, self.me = fleet, me
        self.progress = {"begun": [0, 0], "ended": [0, 0]}

    def run(self, phase: Phase, restart: Callable[[list[int]], None]) -> None:
        """Restarts this computer's hosts of each batch whose turn comes before the phase's end."""
        size = phase.settings["at-once"]
        for first in range(0, self.fleet.size, size):
            batch = phase.victims[first : first + size]
            if mine := [host for host in batch if self.fleet.computer_of[host] == self.me]:
                while not self.is_due(phase, phase.victims[max(0, first - size) : first], batch):
                    time.sleep(0.5)
                    if time.time() > phase.end:
                        return
                self.progress["begun"] = [phase.at, first]
                restart(mine)
                self.progress["ended"] = [phase.at, first]

    def is_due(self, phase: Phase, last: list[int], batch: list[int]) -> bool:
        """Once one computer has begun a batch the fleet is not settled, so the others follow that one."""

        def have(step: str, hosts: list[int]) -> list[bool]:
            computers = {self.fleet.computer_of[host] for host in hosts}
            pages = (notices.read(it, notices.ROLE_PORT, "/roll") for it in computers)
            return [it.get(step, []) >= [phase.at, hosts[0]] for it in pages]

        if not all(have("ended", last)):
            return False
        return any(have("begun", batch)) or self.has_settled((last or batch)[-1])

    def has_settled(self, asked: int) -> bool:
        """A build that does not say whether it has settled only has to be alive."""
        listing = get(self.fleet.address(asked), "/v1/hosts", 5, os.environ["ROOST_TOKEN"])
        hosts = json.loads(listing)["hosts"] if listing else []
        alive = {it["name"] for it in hosts if it["status"] == "alive"}
        return len(alive) >= self.fleet.size and all(it.get("settled", True) for it in hosts)
