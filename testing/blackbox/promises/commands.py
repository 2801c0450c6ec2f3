#!/usr/bin/env python3
"""Runs `roost exec` with input and output, `roost cp` and uploads, while the machines' hosts crash and hand over.

A command may fail aloud in a crash. But one that exits with 0 has passed every byte, and a move must not make it fail.
"""
import contextlib, hashlib, itertools, os, random, re, shutil, socket, subprocess, threading, time
from rig import PORT, ROOST, TOKEN, given, now
from trial import Trial, Verdict, main

PRINT = "import time\nfor n in range({}):\n    print(n, flush=True)\n    n % 20 or time.sleep(0.05)"


def digest(data):
    return hashlib.sha256(data).hexdigest()


def listing(tree):
    return "".join(sorted(f"./{path.relative_to(tree)} {path.stat().st_mode & 0o777:o} {path.read_text()}" for path in tree.rglob("*") if path.is_file()))


class Commands(Trial):
    FAULTS, PAUSE_S = "kill kill power term drain", 9

    def clients(self):
        self.numbers = itertools.count(1)
        self.fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 64})
        for name, volume in ("shell", None), ("store", "v"):
            made = self.fleet.insist("POST", "/v1/machines", {"name": name, "image": "base", "idle_timeout_ms": 0, "volume": volume})
            given(made.status == 201 and self.fleet.sh(name, "python3 -c pass").returncode == 0, f"no machine: {made}")
        return [lambda task=task: self.repeat(task) for task in (self.feed, self.print, self.copy, self.upload)]

    def victim(self):
        """A flush shortly before the fault makes a crash go back to the middle of each command."""
        self.call("flush", "shell", "POST", "/v1/machines/shell/flush"), self.faults.wait(0.5, 2)
        return self.owner(self.dice.choice(["shell"] * 4 + ["store"]))

    def roost(self, op, arguments, chunks=(), **facts):
        """Runs the command through one host that is not the owner, and feeds it the chunks slowly."""
        owner = self.owner("shell")
        via, sent = random.choice([host for host in self.fleet.hosts if host != owner] or [owner]), now()
        process = subprocess.Popen([ROOST, *map(str, arguments)], stdin=(pipe := os.pipe())[0], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                                   env={**os.environ, "ROOST_TOKEN": TOKEN, "ROOST_URL": f"http://{self.fleet.ip(via)}:{PORT}"})

        def feed():
            with contextlib.suppress(OSError), open(pipe[1], "wb", buffering=0) as file:
                for chunk in chunks:
                    file.write(chunk), time.sleep(0.05)
        os.close(pipe[0]), threading.Thread(target=feed, daemon=True).start()
        try:
            output, errors = process.communicate(timeout=150)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        line = dict(op=op, name="shell", via=via, sent=sent, done=now(), status=200 if process.returncode == 0 else -1, exit=process.returncode,
                    errors=errors[-300:], **facts)
        return line, output

    def feed(self):
        chunks = [os.urandom(random.choice([10, 1000, 20000])) for _ in range(random.randint(100, 300))]
        line, output = self.roost("input", ["exec", "shell", "--", "sha256sum"], chunks)
        self.write_down(**line, expected=digest(b"".join(chunks)), got=output[:64])

    def print(self):
        count = random.randint(2000, 5000)
        line, output = self.roost("output", ["exec", "shell", "--", "python3", "-c", PRINT.format(count)])
        numbers = output.splitlines()
        wrong = next((f"line {at} is {text}" for at, text in enumerate(numbers) if text != str(at)), None)
        self.write_down(**line, expected=f"{count} lines", got=wrong or f"{len(numbers)} lines")

    def copy(self):
        """Copies a tree in, lists it there, and copies it out again."""
        tree = self.fleet.dir / (folder := f"tree{next(self.numbers)}")
        for number in range(random.randint(60, 150)):
            (file := tree / f"d{number % 5}" / f"f{number}").parent.mkdir(parents=True, exist_ok=True)
            file.write_text(os.urandom(8).hex() + "\n"), file.chmod(random.choice([0o600, 0o644, 0o755]))
        line, _ = self.roost("copy-in", ["cp", tree, f"shell:{folder}"])
        self.write_down(**line, folder=folder, expected=listing(tree))
        if line["exit"] == 0:
            self.insist(lambda: self.shell("list", "shell", f"export LC_ALL=C; cd {folder} && grep -r . . | sort | sha256sum", folder=folder))
            line, _ = self.roost("copy-out", ["cp", f"shell:{folder}", back := tree.with_suffix(".back")])
            self.write_down(**line, folder=folder, got=listing(back))
            shutil.rmtree(back, ignore_errors=True)
        shutil.rmtree(tree)

    def upload(self):
        """Replaces one file on the volume, or begins to and breaks off, and reads it back."""
        data, path = os.urandom(8) * random.choice([10, 10_000, 100_000]), "/files?path=/volume/file"
        if random.random() < 0.3:
            with contextlib.suppress(OSError), socket.create_connection((self.fleet.ip(self.via()), PORT), 5) as client:
                client.sendall(f"POST {path} HTTP/1.1\r\nHost: 49983-store.localhost\r\nRoost-Token: {TOKEN}\r\nContent-Length: 9000000\r\n\r\n".encode() + data)
                time.sleep(1)
            self.write_down(note="broken-off", at=now()), time.sleep(1)
        else:
            self.record("upload", "store", self.fleet.call("POST", path, data, to="49983-store", via=self.via()), digest=digest(data), json=None)
        reply = self.fleet.call("GET", path, to="49983-store", via=self.via())
        self.record("download", "store", reply, digest=digest(reply.body), size=len(reply.body), json=None), time.sleep(1)


class CommandsVerdict(Verdict):
    NEEDS = ["L14", "E4"]

    def judge(self):
        for op in self.of(None, "input", "output", "copy-in", "copy-out"):
            self.ends_well(op)
        for op in (op for op in self.of(None, "input", "output") if op.ok):
            self.expect("L14", op.got == op.expected, f"exec exited with 0, and its {op.op} was not whole", op, self.during(op.sent, op.done))
        for copy in (op for op in self.of(None, "copy-in") if op.ok):
            self.copied(copy)
        self.uploads()

    def ends_well(self, op):
        """Only a crash, or the loss of the very host that the command talks to, may make it fail."""
        self.expect("answer-in-time", op.done - op.sent < 149, "a command did not end", op, self.during(op.sent, op.done))
        faults = self.during(op.sent - 10, op.done)
        if not self.crashes(op.sent - 30, op.done) and not any(op.via in f.hosts for f in faults if f.fault == "term"):
            self.expect("exec-follows" if op.op in ("input", "output") else "drain", op.ok, f"the {op.op} failed though nothing crashed", op, faults)

    def copied(self, copy):
        """A crash may take the tree away once the copy has ended, but a copy that it cut in two must not exit with 0."""
        lines = "".join(re.sub(r" \d+ ", ":", line) for line in copy.expected.splitlines(True))
        expected = digest("".join(sorted(lines.splitlines(True))).encode())
        for op in (op for op in self.of(None, "list", "copy-out") if op.ok and op.folder == copy.folder and not self.crashes(copy.done - 0.5, op.done)):
            whole = op.output[:64] == expected if op.op == "list" else op.got == copy.expected
            self.expect("L14", whole, f"cp exited with 0, and the {op.op} shows another tree", copy, op, self.during(copy.sent, op.done))
            if not whole:
                return

    def uploads(self):
        """The file is that of the last acknowledged upload, or of one whose fate is unknown. One that was broken off writes nothing."""
        last, unknown, since = None, set(), 0
        for op in self.of("store", "upload", "download"):
            if op.op == "upload" and op.ok:
                last, since = op, op.done
            elif op.op == "upload" and op.unknown:
                unknown.add(op.digest)
            elif op.op == "download" and last and op.status in (200, 404):
                broken_off = any(since < note.at < op.done for note in self.notes["broken-off"])
                held = op.digest == last.digest or op.digest in unknown
                self.expect("plain-http" if broken_off else "E4", held, "the file is not that of any upload that may be the last", last, op, self.during(since, op.done))
                last = last if held else None


if __name__ == "__main__":
    main(Commands, CommandsVerdict)
