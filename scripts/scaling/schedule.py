"""A schedule: a start time and a list of phases, such as `steady:s=60,lose:hosts=10%:rest=60`.

A phase is a fault that lasts `s` seconds, and then `rest` seconds in which nothing is done.
"""

import dataclasses
import math

from .fleet import Fleet

# Each kind of phase, with its settings' defaults. `from` is the first computer to be harmed; by
# default each phase goes on where the last one stopped, so that its hosts have all their machines.
KINDS = {
    "steady": {"s": 60, "rest": 0},
    "freeze": {"s": 5, "rest": 45},
    "lose": {"s": 20, "rest": 45, "hosts": "1", "from": None, "zone": None},
    "burst": {"rest": 53, "forks": None, "per-s": None},
    "cut": {"s": 30, "rest": 60, "hosts": "10%", "from": None},
    "split": {"s": 60, "rest": 60},
    "starve": {"s": 60, "rest": 50, "cores": 1, "loops": 8, "from": None},
    "slow": {"s": 60, "rest": 40, "runs-ms": 300, "withheld-ms": 300, "from": None},
    "wipe": {"s": 1, "rest": 179},
    "restart": {"s": 1, "rest": 89, "ride-out": None},
    "roll": {"s": 240, "rest": 40, "hosts": "100%", "at-once": None, "every-s": None},
    "audit": {"s": 0, "rest": 0},
}
NAMED = {
    "table": "steady,freeze,lose,split,starve,freeze:s=90:rest=75,cut,lose:hosts=10%:rest=60,wipe",
    "ride-out": "restart:ride-out=55,steady:s=30,freeze:s=45:rest=50",
    "target": "steady,burst,steady:s=30,lose:zone=0:s=60:rest=90",
    "proof": "target,steady:s=30,slow,freeze:s=30:rest=45,roll:s=480",
    "main": "steady:s=40,slow:rest=25,slow:s=30:rest=25:runs-ms=100:withheld-ms=900,"
    "lose:zone=2:s=60:rest=90,roll:hosts=25%:every-s=45:s=210:rest=30",
    "linux": "steady:s=600,lose:s=30:rest=60,roll",
}
# The targets give a fleet this long to recover, and then its wakes are measured for so long.
RECOVERY_S, MEASURED_S = 15, 20
# A burst's forks for each host, and in each second. With 600 hosts that is 32,000, at 5,000 a second.
FORKS_A_HOST, FORKS_A_HOST_S = 32_000 / 600, 5000 / 600
# A slow host's machines should answer as quickly as the rest after this long.
RELIEF_S = 20
# A rolling restart takes the hosts in so many batches, unless it is told their size.
BATCHES = 20
# A fleet is calm if it has been so for this long.
CALM_S = 10


@dataclasses.dataclass
class Phase:
    """The fault lasts from `at` to `end`, and the phase to `until`, in whole Unix seconds."""

    kind: str
    settings: dict
    at: int
    end: int
    until: int
    victims: list

    def windows(self):
        """The spans of time for which waits are kept."""
        recovered = self.end + RECOVERY_S
        return {
            "before": (self.at - CALM_S, self.at),
            "first 10 s": (self.at, min(self.at + 10, self.until)),
            "fault": (self.at, self.end),
            "fault, from 5 s": (self.at + 5, self.end),
            "fault, from 20 s": (self.at + RELIEF_S, self.end if self.kind == "slow" else self.at),
            "recovered": (recovered, min(recovered + MEASURED_S, self.until)),
            "all": (self.at, self.until),
        }

    def kills(self):
        return self.kind in ("lose", "wipe", "restart")

    def __str__(self):
        hosts, seconds = f"{len(self.victims)} of the hosts", self.end - self.at
        ride_out, zone, forks, per_s = map(self.settings.get, ("ride-out", "zone", "forks", "per-s"))
        runs_ms, withheld_ms = map(self.settings.get, ("runs-ms", "withheld-ms"))
        return {
            "steady": f"no fault for {seconds} s",
            "freeze": f"the bucket frozen for {seconds} s",
            "lose": f"{hosts}{'' if zone is None else f', all of zone {zone},'} lost silently for {seconds} s",
            "burst": f"{forks} forks at {per_s} a second, which are asked once and deleted",
            "cut": f"{hosts} cut from their peers for {seconds} s",
            "split": f"an even split for {seconds} s",
            "starve": f"one computer starved of CPU for {seconds} s",
            "slow": f"one computer's time withheld, {withheld_ms} ms after every {runs_ms}, for {seconds} s",
            "wipe": "all lost and wiped",
            "restart": "all restarted" + (f" with --ride-out-s {ride_out}" if ride_out else ""),
            "roll": f"{hosts} restarted, {self.settings.get('at-once')} at a time, within {seconds} s",
            "audit": "the load ends, and every volume is read back",
        }[self.kind]


def spelt_out(word):
    return [it for part in NAMED[word].split(",") for it in spelt_out(part)] if word in NAMED else [word]


def parse(text, start, fleet, spread):
    words = [word for named in text.split(",") for word in spelt_out(named)]
    phases, next_computer = [], 0
    for kind, *given in (word.split(":") for word in words if word):
        given = dict(it.partition("=")[::2] for it in given)
        if kind not in KINDS or not given.keys() <= KINDS[kind].keys():
            raise SystemExit(f"not a phase: {kind} with {given}. There are: {KINDS}")
        if phases and phases[-1].kind == "audit":
            raise SystemExit("no phase can follow an audit")
        given = {name: value if name == "hosts" else int(value) for name, value in given.items()}
        settings = KINDS[kind] | given
        if kind == "burst":
            settings["forks"] = given.get("forks", round(FORKS_A_HOST * fleet.size))
            settings["per-s"] = max(1, given.get("per-s", round(FORKS_A_HOST_S * fleet.size)))
            settings["s"] = max(1, math.ceil(settings["forks"] / settings["per-s"]))
        if kind == "roll":
            settings["at-once"] = max(1, given.get("at-once", math.ceil(fleet.size / BATCHES)))
        first_computer = given.get("from", next_computer) if "from" in settings else 0
        victims = choose(kind, settings, fleet, first_computer, spread)
        if "from" in settings:
            next_computer = fleet.computers.index(fleet.computer_of[victims[-1]]) + 1
        end = start + settings["s"]
        phases.append(Phase(kind, settings, start, end, end + settings["rest"], victims))
        start = phases[-1].until
    return phases


def shortened(text: str, most_s: float, fleet: Fleet, spread: bool) -> str:
    """The schedule within `most_s`: each roll gives up to three quarters, and then the last phases go."""
    words = [word for named in text.split(",") for word in spelt_out(named) if word]

    def excess_s() -> int:
        return math.ceil(parse(",".join(words), 0, fleet, spread)[-1].until - most_s)

    for number, phase in enumerate(parse(text, 0, fleet, spread)):
        if phase.kind == "roll" and excess_s() > 0:
            words[number] += f":s={max(phase.settings['s'] // 4, phase.settings['s'] - excess_s())}"
    while len(words) > 1 and excess_s() > 0:
        words.pop()
    return ",".join(words)


def count_of(wanted: str, size: int) -> int:
    return round(size * float(wanted[:-1]) / 100) if wanted.endswith("%") else int(wanted)


def choose(kind, settings, fleet, first_computer, spread):
    """The hosts that a phase harms. On each computer they are the first so many."""
    if kind in ("wipe", "restart"):
        return list(range(fleet.size))
    if kind == "roll":
        # Hosts that share a computer leave apart, since each stands for a computer of its own.
        hosts = sorted(range(fleet.size), key=lambda host: (fleet.zone(host), fleet.slot(host)))
        return hosts[: count_of(settings["hosts"], fleet.size)]
    if kind not in ("lose", "cut", "split", "starve", "slow"):
        return []
    if (zone := settings.get("zone")) is not None:
        if fleet.zones < 2 or not 0 <= zone < fleet.zones:
            raise SystemExit(f"to lose zone {zone}, counted from 0, give --zones {max(2, zone + 1)} or more")
        return [host for host in range(fleet.size) if fleet.zone(host) == zone]
    groups = list(fleet.hosts_on.values())
    first_computer %= len(groups)
    groups = groups[first_computer:] + groups[:first_computer]
    if kind in ("starve", "slow"):
        return list(groups[0])
    wanted = settings.get("hosts", "50%")
    count = count_of(wanted, fleet.size)
    hosts = [host for group in groups for host in group]
    if spread:
        hosts.sort(key=fleet.slot)
    elif kind != "lose":
        # Without a user for each host, the network can only tell whole computers apart.
        wholes = [nth for nth, host in enumerate(hosts) if nth and not fleet.slot(host)]
        count = min(wholes, key=lambda whole: abs(whole - count), default=0)
    if not 0 < count < fleet.size:
        raise SystemExit(f"{kind}: {wanted} of {fleet.size} hosts leaves nobody on one side")
    return hosts[:count]
