"""What the smaller checks share: a run that writes a history, and a verdict that is reached from that history alone.

A check is a subclass of `Trial`, which makes requests, and one of `Verdict`, which judges them. It calls `main` with both.
"""
import argparse, base64, collections, json, os, random, shutil, struct, sys, threading, time, traceback
from pathlib import Path
from faults import Faults
from judge import INF, Line, group, judge_restarts, load
from rig import TOKEN, Fleet, in_parallel, now

CRASHES = {"kill", "power", "cache"}


class Trial:
    LINUX, HOSTS, FAULTS, PAUSE_S, HOST_FLAGS = True, 3, "", 10, ""

    @staticmethod
    def add_options(parser):
        pass

    def __init__(self, options, fleet, history):
        self.options, self.fleet, self.history = options, fleet, history
        self.dice, self.stop = random.Random(options.seed), threading.Event()
        self.faults = Faults(fleet, self.write_down, options.seed, self.HOSTS, options.faults.split(), proxied=self.needs_links())
        self.one_fault = threading.RLock()

    def needs_links(self):
        return False

    def clients(self):
        """Sets the fleet up, and returns the functions that make requests, each in a thread, until `stop` is set."""
        raise NotImplementedError

    def repeat(self, task):
        while not self.stop.wait(0.3):
            task()

    def victim(self):
        return self.dice.randrange(self.HOSTS)

    def finish(self):
        """Reads everything back, once the faults have ended."""

    def write_down(self, **line):
        os.write(self.history, json.dumps(line, separators=(",", ":")).encode() + b"\n")

    def record(self, op, name, reply, **facts):
        """Writes a request down with its answer."""
        try:
            facts.setdefault("json", reply.json)
        except ValueError:
            pass
        self.write_down(op=op, name=name, via=reply.via, sent=reply.sent, done=reply.done, status=reply.status, epoch=reply.epoch,
                        host=reply.host, wake=reply.wake, request_id=reply.headers.get("roost-request-id"), **facts)
        return reply

    def via(self):
        return random.choice(self.fleet.hosts or [0])

    def call(self, op, name, method, path, body=None, headers=(), via=None, token=TOKEN, to=None, **facts):
        """One try at the API, or at the address of the machine `to`."""
        reply = self.fleet.call(method, path, body, to, self.via() if via is None else via, token, headers, timeout=90)
        return self.record(op, name, reply, **facts)

    def insist(self, attempt, seconds=90):
        deadline = now() + seconds
        while (reply := attempt()).retryable and now() < deadline:
            time.sleep(0.5)
        return reply

    def shell(self, op, name, script, **facts):
        """One try at running a script, by the call that E2B's SDKs make. An answer that ends before the script has the status -1."""
        start = json.dumps({"process": {"cmd": "/bin/bash", "args": ["-c", script]}}).encode()
        reply = self.fleet.call("POST", "/process.Process/Start", struct.pack(">BI", 0, len(start)) + start, to=f"49983-{name}", via=self.via(),
                                headers={"Content-Type": "application/connect+json"}, timeout=90)
        reply.output, reply.exit = parse_events(reply.body) if reply.status == 200 else ("", None)
        if reply.status == 200 and reply.exit is None:
            reply.status, reply.unknown, reply.retryable = -1, True, True
        return self.record(op, name, reply, output=reply.output, exit=reply.exit, wall=time.time() - now(), **facts)

    def list_all(self, op, name, query="", via=None, token=TOKEN, limit=1000, **facts):
        """Reads every page of a list of machines from one host, and writes them down as one answer. Its `rows` are None if it failed."""
        via, sent, rows, after = self.via() if via is None else via, now(), [], ""
        while after is not None:
            reply = self.fleet.call("GET", f"/v1/machines?limit={limit}&after={after}{query}", via=via, token=token)
            rows, after = (rows + reply.json["machines"], reply.json["next"]) if reply.status == 200 else (None, None)
        reply.sent, reply.rows = sent, rows
        return self.record(op, name, reply, **facts, **({} if rows is None else {
            "json": None, "names": [row["name"] for row in rows], "projects": list({row.get("project") for row in rows})}))

    def owner(self, name):
        reply = self.fleet.insist("GET", f"/v1/machines/{name}", via=self.via(), seconds=5)
        return int(reply.json["host"][1:]) if reply.status == 200 and reply.json["host"] else self.dice.randrange(self.HOSTS)

    def inflict(self, kind, host):
        with self.one_fault:
            self.faults.revive(host)
            getattr(self.faults, kind)(host)

    def run(self):
        for link in self.faults.links if self.faults.proxied else ():
            link.serve()
        threading.excepthook = lambda error: self.write_down(note="bug", text="".join(traceback.format_exception(error.exc_value)))
        in_parallel(self.faults.start, range(self.HOSTS))
        threads = [threading.Thread(target=client) for client in self.clients()]
        for thread in threads:
            thread.start()
        deadline, kinds = now() + self.options.seconds, self.options.faults.split()
        while time.sleep(self.dice.uniform(0.5, 1.5) * self.PAUSE_S) or now() < deadline:
            if kinds:
                self.inflict(self.faults.deal(*kinds), self.victim())
        self.stop.set()
        for thread in threads:
            thread.join()
        for host in range(self.HOSTS):
            self.faults.revive(host)
        self.finish()
        fsck = self.fleet.cli("fsck", *self.fleet.store, timeout=300)
        self.write_down(note="fsck", status=fsck.returncode, text=(fsck.stdout + fsck.stderr)[-1500:])
        self.write_down(note="end", load=os.getloadavg()[0])


def parse_events(body):
    """The output and the exit code in a command's stream of events. The code is None if the stream ended first."""
    output, code = b"", None
    while len(body) >= 5:
        size = struct.unpack(">I", body[1:5])[0]
        event, body = json.loads(body[5:5 + size]).get("event", {}), body[5 + size:]
        output += base64.b64decode(event.get("data", {}).get("stdout", ""))
        code = event["end"].get("exitCode", 0) if "end" in event else code
    return output.decode(errors="replace"), code


class Verdict:
    NEEDS = ()  # A run that has checked none of one of these promises has shown nothing.

    def __init__(self, lines):
        lines = [Line(line) for line in lines]
        self.faults, self.notes = [x for x in lines if x.fault], group(lines, lambda x: x.note)
        self.ops = sorted((x for x in lines if x.op), key=lambda op: op.done)
        for op in self.ops:
            op.ok, op.unknown = 200 <= op.status < 300, op.status in (-1, 502)
        self.checked, self.broken = collections.Counter(), collections.defaultdict(list)
        self.judge()
        judge_restarts(self)
        for note in self.notes["exit"]:
            self.expect("host-survives", False, note)
        for note in self.notes["fsck"]:
            self.expect("bucket-sound", note.status == 0, note.text)

    def judge(self):
        raise NotImplementedError

    def spoilings(self):
        """Yields ways to spoil this history, each as (what, the promise that must break, [(line, new fields)])."""
        return ()

    def expect(self, promise, held, *evidence):
        self.checked[promise] += 1
        if not held:
            self.broken[promise].append(evidence)

    def of(self, name, *kinds):
        return [op for op in self.ops if op.op in kinds and name in (None, op.name)]

    def during(self, since, until, kinds=None):
        return [f for f in self.faults if f.start < until and f.end > since and (f.fault in kinds if kinds else f.fault != "start")]

    def crashes(self, since, until, host=None):
        """The faults that may have cost a guest on that host its unsaved state. A deleted cache may do so until its host restarts."""
        found = [f for f in self.during(-INF, until, CRASHES) if host is None or int(host[1:]) in f.hosts]
        restarted = lambda f: any(start.hosts == f.hosts for start in self.during(f.end, since, {"start"}))
        return [f for f in found if f.end > since or f.fault == "cache" and not restarted(f)]

    def report(self, examples=3):
        """Prints the verdict, and returns 0 if all held, 1 if a promise broke, or 2 if the run shows nothing."""
        for promise, cases in self.broken.items():
            for evidence in cases[:examples]:
                print(f"BROKEN {promise}:", *evidence, sep="\n    ")
        print(f"{'promise':20} {'checked':>9} {'broken':>7}")
        for promise in sorted(self.checked):
            print(f"{promise:20} {self.checked[promise]:9} {len(self.broken.get(promise, ())):7}")
        for bug in self.notes["bug"]:
            print("The checker failed:", bug.text)
        print(f"{len(self.ops)} requests, {len(self.during(-INF, INF))} faults; broken:", {promise: len(cases) for promise, cases in self.broken.items()})
        whole = self.notes["end"] and not self.notes["bug"] and all(self.checked[promise] for promise in self.NEEDS)
        return 1 if self.broken else 0 if whole else 2


def selftest(verdict, lines):
    """Spoils the history in one way at a time. Returns 0 if the verdict caught each, and each promise that it needs was among them."""
    good, caught = verdict(lines), {}
    for what, promise, changes in good.spoilings():
        if (what, promise) not in caught:
            changes = {id(line.line): fields for line, fields in changes}
            spoilt = verdict([{**line, **changes.get(id(line), {})} for line in lines])
            caught[what, promise] = len(spoilt.broken[promise]) > len(good.broken[promise])
            print("caught" if caught[what, promise] else "MISSED", f"{what} ({promise})", flush=True)
    untried = sorted(set(verdict.NEEDS) - {promise for _, promise in caught})
    print(f"{sum(caught.values())} of {len(caught)} caught; not tried: {untried}")
    return int(bool(untried) or not all(caught.values()))


def main(trial, verdict):
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120, help="for how long faults begin")
    parser.add_argument("--faults", default=trial.FAULTS, help="methods of faults.py, with spaces between")
    parser.add_argument("--out", type=Path, default="runs/last", help="where the history and the hosts' logs go")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the history that is there")
    parser.add_argument("--selftest", action="store_true", help="run nothing, and show that the verdict catches that history when it is spoilt")
    trial.add_options(parser)
    options = parser.parse_args()
    if options.selftest:
        sys.exit(selftest(verdict, load(options.out / "history.jsonl")))
    if not options.judge:
        options.out.mkdir(parents=True, exist_ok=True)
        with Fleet(linux=trial.LINUX, host_flags=trial.HOST_FLAGS.split()) as fleet:
            running = trial(options, fleet, os.open(options.out / "history.jsonl", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o644))
            try:
                running.run()
            finally:
                running.stop.set(), running.faults.close()
                for log in fleet.dir.glob("*.log"):
                    shutil.copy(log, options.out)
    sys.exit(verdict(load(options.out / "history.jsonl")).report())
