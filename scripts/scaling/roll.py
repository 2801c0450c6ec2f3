"""A rolling restart as an operator makes it: each batch waits until the fleet has settled from the last."""

import json
import math
import os
import time
from collections.abc import Callable, Iterator

from . import notices
from .fleet import Fleet, get
from .schedule import Phase


class Roll:
    """One computer's part. Batches are numbered through all the phases, by `(phase.at, number)`."""

    def __init__(self, fleet: Fleet, me: str) -> None:
        self.fleet, self.me = fleet, me
        self.progress = {"begun": [0, 0], "ended": [0, 0]}

    def run(self, phase: Phase, restart: Callable[[list[int], bool], None]) -> None:
        """Restarts this computer's hosts of each batch whose turn comes before the phase's end.

        `restart` is also told whether the fleet had settled.
        """
        size, every_s = phase.settings["at-once"], phase.settings["every-s"]
        batches = [phase.victims[first : first + size] for first in range(0, len(phase.victims), size)]
        for number, batch in enumerate(batches):
            if mine := [host for host in batch if self.fleet.computer_of[host] == self.me]:
                latest = phase.at + number * every_s if every_s else math.inf
                while not (has_settled := self.is_due(phase, batches, number)) and time.time() < latest:
                    time.sleep(0.5)
                    if time.time() > phase.end:
                        return
                if has_settled:
                    self.progress["begun"] = [phase.at, number]
                restart(mine, has_settled)
                self.progress["ended"] = [phase.at, number]

    def is_due(self, phase: Phase, batches: list[list[int]], number: int) -> bool:
        """Once one computer has begun a batch the fleet is not settled, so the others follow that one."""

        def have(step: str, number: int) -> Iterator[bool]:
            for computer in {self.fleet.computer_of[host] for host in batches[number]}:
                yield notices.read(computer, notices.ROLE_PORT, "/roll").get(step, []) >= [phase.at, number]

        if number and not all(have("ended", number - 1)):
            return False
        return self.has_settled(batches[max(0, number - 1)][-1]) or any(have("begun", number))

    def has_settled(self, asked: int) -> bool:
        """A build that does not say whether it has settled only has to be alive."""
        listing = get(self.fleet.address(asked), "/v1/hosts", 5, os.environ["ROOST_TOKEN"])
        hosts = json.loads(listing)["hosts"] if listing else []
        alive = {it["name"] for it in hosts if it["status"] == "alive"}
        return len(alive) >= self.fleet.size and all(it.get("settled", True) for it in hosts)
