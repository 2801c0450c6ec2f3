"""`collected`: once a machine's checkpoints are deleted, its moves have not left more in the bucket than it uses."""

import re

from rig import Fleet, until, verdict
from setups import MACHINE, TRIGGER, step

CHECKPOINTS, MOVES = 150, 50


def checkpoint(number):
    step(fleet, "POST", "/work", {"write": [{"space": "memory", "page": 20 + number, "count": 1, "seed": 1}]}, to="m")
    return step(fleet, "POST", f"{MACHINE}/checkpoints").json["id"]


def kept_kib():
    """What `roost fsck` counts as in use, and as the records of changes of owner."""
    report = fleet.cli("fsck", *fleet.store).stdout
    sizes = [re.search(rf"{kind} .* objects +([\d.]+) (\w)", report) for kind in ("in use", "fence records")]
    return [round(float(it[1]) * 1024 ** "BKMG".index(it[2]) / 1024) for it in sizes]


with Fleet() as fleet:
    fleet.start(2)
    step(fleet, "POST", "/v1/machines", {"name": "m"})
    checkpoints = [checkpoint(it) for it in range(CHECKPOINTS)]
    for _ in range(MOVES if TRIGGER else 0):
        step(fleet, "POST", f"{MACHINE}/move")
    for it in checkpoints:
        step(fleet, "DELETE", f"{MACHINE}/checkpoints/{it}")
    step(fleet, "POST", f"{MACHINE}/suspend")
    is_small = until(lambda: (kib := kept_kib())[1] <= kib[0], 120, 15)
    verdict(is_small, "the machine uses {} KiB, and its moves keep {} KiB".format(*kept_kib()))
