#!/usr/bin/env python3
"""Interrupts commands at the worst moment: `exec` by a suspend or by detaching, and `cp` by a rollback between two requests.

Output that is read in several sittings has every line once. A copy that exits with 0 has every file.
"""
import itertools, os, random, re, signal, subprocess, time
from rig import PORT, ROOST, TOKEN, given, now, until
from trial import Trial, Verdict, main

PRINT = "import time\nfor n in range({}):\n    print(n, flush=True)\n    n % 10 or time.sleep(0.001)\nexit(3)"
FILES = 300


class Interruptions(Trial):
    PAUSE_S = 2

    def clients(self):
        self.numbers = itertools.count(1)
        for name in "talker", "target":
            made = self.fleet.insist("POST", "/v1/machines", {"name": name, "image": "base", "idle_timeout_ms": 0})
            given(made.status == 201 and self.fleet.sh(name, "python3 -c pass").returncode == 0, f"no machine: {made}")
        (tree := self.fleet.dir / "tree").mkdir()
        for number in range(FILES):
            (tree / f"f{number}").write_text("data")
        return [lambda: self.repeat(lambda: self.faults.deal(self.suspend, self.suspend, self.suspend, self.detach)()), lambda: self.repeat(self.copy)]

    def roost(self, *arguments, via=None):
        env = {**os.environ, "ROOST_TOKEN": TOKEN, "ROOST_URL": f"http://{self.fleet.ip(self.via() if via is None else via)}:{PORT}"}
        return subprocess.Popen([ROOST, *map(str, arguments)], env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)

    def heard(self, op, sent, count, output, errors, status):
        numbers = output.decode().splitlines()
        wrong = next((f"line {at} is {text}" for at, text in enumerate(numbers) if text != str(at)), None)
        self.write_down(op=op, name="talker", sent=sent, done=now(), status=200, exit=status, errors=errors.decode()[-300:],
                        expected=f"{count} lines", got=wrong or f"{len(numbers)} lines")

    def suspend(self):
        """Less than 1 MiB is printed. After the suspend, the client does what `exec` tells it to."""
        sent, count = now(), random.randint(15_000, 30_000)
        client = self.roost("exec", "talker", "--", "python3", "-c", PRINT.format(count))
        first = client.stdout.read(1)
        self.call("suspend", "talker", "POST", "/v1/machines/talker/suspend")
        output, errors = client.communicate(timeout=150)
        if advice := re.search(r"`roost (exec .*?)`", errors.decode()):
            rest, errors = (client := self.roost(*advice[1].split())).communicate(timeout=150)
            output += rest
        self.heard("resumed" if advice else "unbroken", sent, count, first + output, errors, client.returncode)

    def detach(self):
        """The client is stopped now and then, as a distant one would lag, so that the command prints before it has gone."""
        sent, count = now(), random.choice([1, 3000])
        client = self.roost("exec", "talker", "--detach", "--", "sh", "-c", f"seq 0 {count - 1}; exit 3")
        while client.poll() is None:
            client.send_signal(signal.SIGSTOP), time.sleep(0.5), client.send_signal(signal.SIGCONT), time.sleep(0.002)
        if client.returncode == 0:
            time.sleep(1)
            client = self.roost("exec", "talker", "--attach", int(client.stdout.read()))
            self.heard("attached", sent, count, *client.communicate(timeout=150), client.returncode)

    def copy(self):
        """Once some files are there, `cp` is stopped while the machine goes back to before the copy, or only moves."""
        folder, how = f"tree{next(self.numbers)}", self.faults.deal("restore", "kill", "restore", "drain")
        count = lambda: int(self.insist(lambda: self.shell("count", "target", f"ls {folder} | wc -l")).output or -1)
        checkpoint = self.insist(lambda: self.call("checkpoint", "target", "POST", "/v1/machines/target/checkpoints", {}))
        owner, sent = self.owner("target"), now()
        client = self.roost("cp", self.fleet.dir / "tree", f"target:{folder}", via=random.choice([host for host in self.fleet.hosts if host != owner]))

        def has_begun():
            client.send_signal(signal.SIGCONT), time.sleep(0.1), client.send_signal(signal.SIGSTOP)
            return client.poll() is not None or count() > 0
        until(has_begun, 30, 0)
        before = count()
        if how == "restore":
            self.call("restore", "target", "POST", "/v1/machines/target/restore", {"checkpoint": checkpoint.json["id"]})
        else:
            self.inflict(how, owner)
        after, ended_early = count(), client.poll() is not None
        client.send_signal(signal.SIGCONT)
        errors = client.communicate(timeout=150)[1].decode()[-300:]
        if not ended_early:
            self.write_down(op="copy", name="target", sent=sent, done=now(), status=200, how=how, exit=client.returncode, errors=errors,
                            before=before, after=after, arrived=count())


class InterruptionsVerdict(Verdict):
    NEEDS = ["E3", "L14"]

    def judge(self):
        for op in self.of(None, "resumed", "attached", "unbroken"):
            if not self.crashes(op.sent - 10, op.done) and (op.exit == 3 or not self.during(op.sent, op.done)):
                self.expect("L14" if op.op == "unbroken" else "E3", (op.got, op.exit) == (op.expected, 3), "output or the exit code was lost", op, self.during(op.sent, op.done))
        for op in self.of(None, "copy"):
            self.expect("L14", op.exit != 0 or op.arrived == FILES, "cp exited with 0, and files are missing", op)
            if op.how == "drain":
                self.expect("drain", op.exit == 0, "cp failed, though the machine only moved", op)


if __name__ == "__main__":
    main(Interruptions, InterruptionsVerdict)
