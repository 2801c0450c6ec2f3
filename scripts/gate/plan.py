"""Decides when each stage starts, and on which cores. It does no I/O."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

# Stages that only compute share every core, and the second kind yields to the first.
SHARING = ("shared", "spare")
# A build wants memory for each core that it sees, so a small computer runs few at once.
CORES_A_SHARING_STAGE = 4


@dataclass(frozen=True)
class Stage:
    name: str
    # One of SHARING, or how many cores it has to itself.
    cores: str
    needs: tuple[str, ...] = ()

    @property
    def is_sharing(self) -> bool:
        return self.cores in SHARING


def parse(rows: Iterable[str]) -> list[Stage]:
    """Reads rows of `NAME CORES [NEEDED STAGE...]`."""
    stages: dict[str, Stage] = {}
    for row in rows:
        name, cores, *needs = row.split()
        stage = Stage(name, cores, tuple(needs))
        if not stage.is_sharing and not (cores.isdigit() and int(cores) > 0):
            raise ValueError(f"the cores of {name} must be a number, or one of: {', '.join(SHARING)}")
        if name in stages or any(need not in stages for need in needs):
            raise ValueError(f"{name} must be listed once, and after the stages that it needs")
        if stage.is_sharing and not all(stages[need].is_sharing for need in needs):
            raise ValueError(f"{name} shares its cores, so it cannot need a stage that has its own")
        stages[name] = stage
    return list(stages.values())


def select(stages: Sequence[Stage], names: Iterable[str]) -> list[Stage]:
    """The stages of these names, and all that they need."""
    wanted = set(names)
    if unknown := wanted - {it.name for it in stages}:
        raise ValueError(f"no stage {', '.join(sorted(unknown))}; there are: {' '.join(it.name for it in stages)}")
    for stage in reversed(stages):
        if stage.name in wanted:
            wanted.update(stage.needs)
    return [it for it in stages if it.name in wanted]


class Schedule:
    """The sharing stages run first. Then each other stage starts, in order, once its cores are free."""

    def __init__(self, stages: Sequence[Stage], cores: Iterable[int]) -> None:
        self.cores = sorted(cores)
        self.waiting = list(stages)
        self.running: dict[Stage, list[int]] = {}
        self.passed: set[str] = set()

    def start_next(self) -> tuple[Stage, list[int]] | None:
        for stage in self.waiting:
            if self.passed.issuperset(stage.needs) and (cores := self._cores_for(stage)):
                self.waiting.remove(stage)
                self.running[stage] = cores
                return stage, cores
        return None

    def finish(self, stage: Stage, has_passed: bool) -> None:
        del self.running[stage]
        if has_passed:
            self.passed.add(stage.name)
            return
        failed = {stage.name}
        for other in list(self.waiting):
            if failed.intersection(other.needs):
                failed.add(other.name)
                self.waiting.remove(other)

    def _cores_for(self, stage: Stage) -> list[int]:
        if stage.is_sharing:
            return self.cores if len(self.running) < max(1, len(self.cores) // CORES_A_SHARING_STAGE) else []
        if any(it.is_sharing for it in (*self.waiting, *self.running)):
            return []
        free = [core for core in self.cores if not any(core in held for held in self.running.values())]
        wanted = min(int(stage.cores), len(self.cores))
        if len(free) < wanted:
            return []
        return free if self.waiting == [stage] else free[:wanted]
