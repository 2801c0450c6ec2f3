"""The faults in which a host comes straight back, with the cache that it had or with a spoilt one. They are part of `Faults`."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from rig import ROOST, descendants, now, until

READ_BALLAST = {"read": [{"space": "memory", "page": 16, "count": 256}]}
# This passes for Roost when the host tries it out, and fails when it has taken the host's place.
DYING = '#!/bin/sh\n[ $$ = {pid} ] && exit 3\nexec {roost} "$@"\n'


def program_of(pid: int) -> int | None:
    """The inode of what a process runs, or None if it has ended."""
    try:
        return os.stat(f"/proc/{pid}/exe").st_ino
    except OSError:
        return None


def copy_sparse(source: Path, target: Path) -> None:
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


class Restarts:
    @contextlib.contextmanager
    def sleeper(self, host: int) -> Iterator[dict]:
        """A machine of that host sleeps through the restart, and is read before and after. Set `left` when the host has gone."""
        name, facts = self.ballast(host, 1), {}
        if name:
            before = self.fleet.insist("POST", "/work", READ_BALLAST, to=name)
            asleep = self.fleet.insist("POST", f"/v1/machines/{name}/suspend")
        yield facts
        if not name:
            return
        away_s = now() - facts["left"]
        self.wait(2, 3)
        after = self.fleet.insist("POST", "/work", READ_BALLAST, to=name)
        if before.host == asleep.json.get("host") == f"h{host}":
            digests = {"before": before.json["digest"], "after": after.json.get("digest")}
            woke = {"wake": after.wake, "woke_on": after.host, "epochs": [before.epoch, after.epoch]}
            self.write_down(note="sleeper", name=name, host=host, away_s=away_s, **digests, **woke, **facts)
        self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def restart(self, host: int, killed: bool = False, spoilt: bool = False) -> None:
        if spoilt:
            copy_sparse(self.cache_file(host), self.fleet.dir / "older.cache")
        with self.sleeper(host) as facts:
            with self.fault("kill" if killed else "term", [host]) as leaving:
                leaving["status"] = self.fleet.kill(host) if killed else self.fleet.terminate(host)
            facts.update(left=now(), killed=killed, spoilt=spoilt and self.spoil_cache(host))
            self.start(host)

    def restart_spoilt(self, host: int) -> None:
        self.restart(host, spoilt=True)

    def restart_killed(self, host: int) -> None:
        self.restart(host, killed=True)

    def restart_killed_and_spoilt(self, host: int) -> None:
        self.restart(host, killed=True, spoilt=True)

    def cache_file(self, host: int) -> Path:
        return max(self.cache_folder(host).glob("*.cache"), key=lambda path: path.stat().st_mtime)

    def spoil_cache(self, host: int) -> str:
        """The host is down, and so has no unsaved state that this could cost."""
        path, how = self.cache_file(host), self.deal("older", "another's", "flipped", "shuffled", "cut")
        size = path.stat().st_size
        if how == "older":
            copy_sparse(self.fleet.dir / "older.cache", path)
        elif how == "another's":
            copy_sparse(self.cache_file((host + 1) % len(self.hosts)), path)
        elif how == "cut":
            os.truncate(path, self.random.randrange(size))
        else:
            with open(path, "r+b") as file:
                pages = {at: os.pread(file.fileno(), 4096, at) for at in range(4096, min(size, 2**28), 4096)}
                used = [at for at, page in pages.items() if page != bytes(4096)]
                for at in self.random.sample(used, len(used) // 10):
                    if how == "flipped":
                        os.pwrite(file.fileno(), b"junk", at + self.random.randrange(4092))
                    else:
                        os.pwrite(file.fileno(), pages[self.random.choice(used)], at)
        return how

    def binary(self, host: int) -> Path:
        """A host that will be upgraded in place has a binary of its own."""
        if not self.kinds & {"upgrade", "failed_upgrade"}:
            return Path(ROOST)
        if not (path := self.fleet.dir / f"roost-{host}").exists():
            copy_sparse(Path(ROOST), path)
        return path

    def install(self, host: int, content: bytes) -> None:
        """Another process writes the file, because a child of this one could inherit it while it is open."""
        subprocess.run(["install", "/dev/stdin", self.fleet.dir / "next"], input=content, check=True)
        os.rename(self.fleet.dir / "next", self.binary(host))

    def upgrade(self, host: int, binary: str = "good") -> None:
        process, good = self.fleet.processes[host], Path(ROOST).read_bytes()
        old, dying = program_of(process.pid), DYING.format(pid=process.pid, roost=ROOST).encode()
        self.install(host, {"good": good, "junk": good[:100_000], "dying": dying}[binary])
        strays = []
        if binary == "junk":
            process.send_signal(signal.SIGUSR2)
            self.wait(2, 3)
        else:
            with self.sleeper(host) as facts:
                children = descendants(process.pid)[1:]
                with self.fault("term", [host], in_place=binary):
                    process.send_signal(signal.SIGUSR2)
                    until(lambda: program_of(process.pid) != old, 120, 0.01)
                facts.update(left=now(), in_place=binary)
                with self.fault("start", [host]):
                    until(lambda: process.poll() is not None or self.is_healthy(host), 60)
                if binary == "dying" and process.poll() is not None:
                    until(lambda: not any(map(program_of, children)), 5)
                    strays = list(filter(program_of, children))
                    self.install(host, good)
                    self.start(host)
        runs = None if process.poll() is not None else "old" if program_of(process.pid) == old else "new"
        self.write_down(note="upgraded", host=host, at=now(), binary=binary, runs=runs, strays=strays)
        if binary == "junk":
            self.install(host, good)

    def failed_upgrade(self, host: int) -> None:
        self.upgrade(host, self.deal("junk", "dying"))

    def is_healthy(self, host: int) -> bool:
        return self.fleet.exchange(host, "GET", "/healthz", timeout=2).status == 200
