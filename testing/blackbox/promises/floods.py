#!/usr/bin/env python3
"""Floods a host in one way after another, while a client calls a quiet machine there through every host.

Every flood is bounded: it ends after a few seconds, or once any host has grown by 1.25 GiB.
"""
import contextlib, itertools, re, resource, socket, time
from pathlib import Path
from rig import PORT, given, in_parallel, now
from trial import Trial, Verdict, main

FLOOD_S, STOP_MIB = 7, 1280
ALLOWED_MIB = 1024  # Four times what SECURITY.md allows for unread answers.
FLOODS = "bodies unread_http2 waiting_calls unread_http1 idle_connections unknown_names keyed_forks strangers".split()


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def header(name, value):
    """A header in HPACK, with a name and a value of less than 127 bytes."""
    return b"\0" + b"".join(bytes([len(text)]) + text.encode() for text in (name, value))


def http2(method, path, flags, more=b""):
    """A connection's first 1,000 requests, with a window that lets no body come back."""
    head = header(":method", method) + header(":scheme", "http") + header(":path", path) + header(":authority", "api") + more
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"\0\4\0\0\0\0") + b"".join(frame(1, flags, 1 + 2 * n, head) for n in range(1000))


class Floods(Trial):
    LINUX, HOSTS, PAUSE_S = False, 6, 1

    def clients(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        others = range(1, self.HOSTS)
        in_parallel(self.fleet.terminate, others)  # So that the machines are placed on h0.
        for name in "quiet", "busy", "gone":
            self.fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": 0, "public": name == "busy"})
            given(self.fleet.insist("GET", "/", to=name).status == 200, f"{name} does not answer")
        in_parallel(self.faults.start, others)
        self.dead_token = self.fleet.insist("POST", "/v1/tokens", {"machines": ["gone"]}).json["token"]
        self.fleet.insist("DELETE", "/v1/machines/gone")
        return [self.quiet_client, self.flooder]

    def quiet_client(self):
        for via in itertools.cycle(range(self.HOSTS)):
            if self.stop.wait(0.1):
                return
            self.record("quiet", "quiet", self.fleet.call("POST", "/work", b"{}".ljust(4096), to="quiet", via=via, timeout=20))

    def resident_mib(self):
        pages = (Path(f"/proc/{self.fleet.processes[host].pid}/statm").read_text().split()[1] for host in range(self.HOSTS))
        return [int(count) >> 8 for count in pages]

    def reads(self):
        stats = self.fleet.stats()
        return stats["gets"] + stats["lists"]

    def lookups(self):
        pages = (self.fleet.insist("GET", "/metrics", via=host).body for host in range(self.HOSTS))
        return sum(int(count) for page in pages for count in re.findall(rb"^roost_lookups_total (\d+)", page, re.M))

    def flooder(self):
        before = self.reads()
        time.sleep(5)
        usual_reads = (self.reads() - before) / 5
        for kind in itertools.cycle(self.dice.sample(FLOODS, len(FLOODS))):
            if self.stop.wait(3):
                return
            self.sockets, self.grown, self.deadline, before = [], 0, now() + FLOOD_S, self.reads()
            self.usual_mib, lookups_before = self.resident_mib(), self.lookups()
            with self.faults.fault("flood", [0], how=kind) as facts:
                getattr(self, kind)()
                while self.may_go_on():
                    time.sleep(0.2)
                facts.update(grown_mib=self.grown, reads=self.reads() - before, usual_reads=usual_reads)
                for wire in self.sockets:
                    wire.close()
                facts["lookups"] = self.lookups() - lookups_before

    def may_go_on(self):
        self.grown = max(self.grown, *(mib - usual for mib, usual in zip(self.resident_mib(), self.usual_mib)))
        return now() < self.deadline and self.grown < STOP_MIB

    def hold(self, count, data, via=lambda number: 0, pause_s=0):
        """Opens connections, sends on each, and reads nothing."""
        for number in range(count):
            if (pause_s or number % 50 == 0) and not self.may_go_on():
                return
            with contextlib.suppress(OSError):
                self.sockets.append(wire := socket.create_connection((self.fleet.ip(via(number)), PORT), 1))
                wire.sendall(data)
            time.sleep(pause_s)

    def hammer(self, request):
        def worker(first):
            for number in itertools.takewhile(lambda _: now() < self.deadline, itertools.count(first, 8)):
                request(f"none{int(self.deadline)}x{number}")
        in_parallel(worker, range(8))

    def bodies(self):
        """Unfinished uploads keep a public machine busy, and whole bodies wait behind them."""
        put = "PUT /memory/16 HTTP/1.1\r\nHost: busy.localhost\r\nContent-Length: {}\r\n\r\n".format
        self.hold(130, put(1 << 20).encode() + b"x")
        self.hold(1250, put(128 << 10).encode() + bytes(128 << 10), via=lambda number: 1 + number % (self.HOSTS - 2))

    def unread_http2(self):
        self.hold(150, http2("GET", "/healthz", flags=5), pause_s=0.04)

    def waiting_calls(self):
        """Calls with a deleted machine's token, many headers, and a body that never comes."""
        headers = header("x-api-key", self.dead_token) + b"\x40\1a\0" + b"\xbe" * 1900
        self.hold(12, http2("POST", "/sandboxes/gone/connect", flags=4, more=headers), pause_s=0.4)

    def unread_http1(self):
        self.hold(500, b"GET /openapi.json HTTP/1.1\r\nHost: api\r\n\r\n" * 100)

    def idle_connections(self):
        self.hold(5000, b"GET / HTTP/1.1\r\nHost: ")

    def unknown_names(self):
        self.hammer(lambda name: self.fleet.call("GET", "/", to=name, via=0))

    def keyed_forks(self):
        self.hammer(lambda name: self.fleet.call("POST", "/v1/machines/gone/fork", {"name": "gone"}, via=0, token=self.dead_token, headers={"Idempotency-Key": name}))

    def strangers(self):
        self.hammer(lambda name: self.fleet.call("GET", "/", to=name, via=0, token=""))


class FloodsVerdict(Verdict):
    NEEDS = ["floods", "overload"]

    def judge(self):
        calls = self.of("quiet", "quiet")
        for op in calls:
            self.expect("overload", op.ok and op.done - op.sent < 10.5, "the quiet machine was not served", op, self.during(op.sent - 1, op.done))
        for a, b in itertools.pairwise(op for op in calls if op.ok):
            self.expect("back-only-on-crash", a.json["boot_id"] == b.json["boot_id"] and a.json["counter"] < b.json["counter"], a, b)
        for flood in self.during(0, float("inf"), {"flood"}):
            seconds = flood.end - flood.start
            budget = 0 if flood.how == "strangers" else 1000 + 100 * seconds
            reads_each = 3 if flood.how == "keyed_forks" else 2  # A name that has a log takes two listings and the log's last entry.
            self.expect("floods", flood.grown_mib <= ALLOWED_MIB, "a host's memory is not bounded", flood)
            self.expect("S16", flood.lookups <= budget, "too many lookups", flood)
            self.expect("S16", flood.reads <= reads_each * flood.lookups + 2 * flood.usual_reads * seconds + 300, "reads that no lookup accounts for", flood)


if __name__ == "__main__":
    main(Floods, FloodsVerdict)
