#!/usr/bin/env python3
"""Moves machines that must stay awake, each for another reason, and sends them no request.

Only their status is read, which is not activity. Soon after each fault, each of them must be running again.
"""
import time
from rig import given, in_parallel, now, until
from trial import Trial, Verdict, main

# A host that is drained, signalled or cut off hands its machines over (`drain`, F8), though it takes 4 s to find itself cut off.
# After a crash or a restart of the fleet they may be orphaned for 20 s (F6), and then have 10 s to wake (B10). A crashed
# process's lease ends within a second (F6).
LIMITS_S = {"term": 15, "drain": 15, "isolate": 4 + 15, "restart": 20 + 10, "kill": 1 + 20 + 10}


class Awake(Trial):
    FAULTS, PAUSE_S = "term drain isolate restart kill", 3

    def clients(self):
        self.fleet.insist("POST", "/v1/machines", {"name": "never", "idle_timeout_ms": 0})
        self.fleet.insist("POST", "/v1/machines", {"name": "job", "image": "base", "idle_timeout_ms": 3000})
        sandbox = self.fleet.insist("POST", "/sandboxes", {"templateID": "base", "timeout": 3600})
        given(sandbox.status == 201, f"no sandbox: {sandbox}")
        given(self.fleet.cli("exec", "job", "--detach", "--keep-awake", "--", "sleep", "3600").returncode == 0, "no job")
        self.reasons = {"never": "no idle timeout", "job": "a command that keeps it awake", sandbox.json["sandboxID"]: "a sandbox's timeout"}
        self.fleet.insist("POST", "/v1/machines/job/flush")
        return []

    def victim(self):
        return self.owner(self.faults.deal(*self.reasons))

    def inflict(self, kind, host):
        in_parallel(lambda name: self.insist(lambda: self.call("wake", name, "POST", f"/v1/machines/{name}/wake")), self.reasons)
        struck = now()
        if kind == "restart":
            with self.faults.fault("restart", self.faults.hosts):
                in_parallel(self.fleet.terminate, self.faults.hosts), in_parallel(self.faults.start, self.faults.hosts)
        else:
            super().inflict(kind, host)
        began = struck if kind in ("kill", "isolate") else now()
        in_parallel(lambda name: self.watch(name, kind, began), self.reasons)

    def watch(self, name, kind, began):
        """It must run, and must still do so once its idle timeout has passed."""
        state = lambda: self.insist(lambda: self.call("status", name, "GET", f"/v1/machines/{name}")).json.get("state")
        until(lambda: state() == "running", 45, 0.25)
        took = now() - began
        time.sleep(5)
        self.write_down(note="watched", name=name, reason=self.reasons[name], after=kind, state=state(), began=began, took=took)


class AwakeVerdict(Verdict):
    NEEDS = ["keep-awake"]

    def judge(self):
        for note in self.notes["watched"]:
            self.expect("keep-awake", note.state == "running", "a machine that must stay awake was left asleep", note)
            self.expect("keep-awake", note.took <= LIMITS_S[note.after], "a machine that must stay awake ran again too late", note)


if __name__ == "__main__":
    main(Awake, AwakeVerdict)
