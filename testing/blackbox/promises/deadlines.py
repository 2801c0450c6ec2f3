#!/usr/bin/env python3
"""Times API calls while the bucket refuses large writes, throttles reads or is narrow, and writes down what it takes.

A call may outlast 10 s only while it moves data and makes progress: the bucket takes some of its machine's bytes in every
10 s, and no more of them than a few saves need.
"""
import itertools, random, threading, time
from rig import TOKEN, Proxy, given, in_parallel, now
from trial import Trial, Verdict, main

MIB, LIMIT_S, SAVES = 24, 10.5, ("suspend", "flush", "checkpoints", "fork")
SLOW_DOWN = 503, [], b"<Error><Code>SlowDown</Code></Error>"


class Deadlines(Trial):
    LINUX, HOSTS, FAULTS, PAUSE_S = False, 2, "small_only throttled narrow", 2

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.numbers, self.wire, self.rule = itertools.count(1), threading.Lock(), None
        self.faults.launch = lambda host: self.fleet.start_host(host, endpoint=proxies[host].endpoint)
        proxies = [Proxy(host) for host in range(self.HOSTS)]
        for host, proxy in enumerate(proxies):
            proxy.rule = lambda *call, host=host: self.carry(host, *call)

    def carry(self, host, method, path, body, send):
        answer = self.rule and self.rule(host, path, body) or send()
        if method == "PUT" and answer[0] == 200 and "/machines/" in path:
            self.write_down(note="taken", path=path, size=len(body), at=now())
        return answer

    def clients(self):
        return []

    def inflict(self, kind, host):
        name = f"m{next(self.numbers)}x"
        getattr(self, kind)(name, host)
        self.rule = None
        self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def create(self, name, via=None):
        given(self.fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": 0}, via=via).status == 201, "no machine")

    def dirty(self, name):
        work = {"write": [{"space": "disk", "page": 0, "count": MIB * 256, "seed": random.getrandbits(50)}]}
        return self.fleet.call("POST", "/work", work, to=name)

    def timed(self, name, method, action, via=None, token=TOKEN):
        reply = self.fleet.call(method, f"/v1/machines/{name}/{action}".rstrip("/"), {} if method in ("POST", "PATCH") else None, via=via, token=token, timeout=60)
        self.record("call", name, reply, method=method, action=action, operator=token == TOKEN)

    def save_with_calls_behind(self, name):
        calls = [("POST", self.faults.deal(*SAVES)), ("GET", ""), ("GET", "checkpoints"), ("GET", "console"), ("PATCH", "")]
        in_parallel(lambda call: time.sleep(calls.index(call)) or self.timed(name, *call), calls)

    def small_only(self, name, _):
        """No save can make progress."""
        self.create(name), self.dirty(name)
        with self.faults.fault("small_only", self.faults.hosts):
            self.rule = lambda host, path, body: len(body) > 1 << 20 and (500, [], b"")
            self.save_with_calls_behind(name)

    def narrow(self, name, _):
        """One save takes 12 s, and the guest rewrites its disk all the while."""
        def rule(host, path, body):
            if len(body) > 1 << 16:
                with self.wire:
                    time.sleep(len(body) / (MIB << 20) * 12)

        def rewrite():
            while not done.wait(3):
                self.dirty(name)
        self.create(name), self.dirty(name)
        with self.faults.fault("narrow", self.faults.hosts):
            self.rule, done = rule, threading.Event()
            (writer := threading.Thread(target=rewrite)).start()
            self.save_with_calls_behind(name), done.set(), writer.join()

    def throttled(self, name, host):
        """A host that is cut off has heard of neither the machine nor its token, and each lookup is slow or fails."""
        other = 1 - host
        self.fleet.insist("POST", f"/v1/hosts/h{host}/drain", via=host)
        with self.faults.fault("throttled", [host]), self.fleet.cut([host], [other]):
            self.create(name, other)
            token, token_returns = self.fleet.insist("POST", "/v1/tokens", {"machines": [name]}, via=other).json["token"], now() + self.faults.deal(2, 3, 5)
            self.rule = lambda asker, path, body: asker == host and ("machines" in path or "index" in path or "tokens" in path and now() < token_returns) and SLOW_DOWN
            calls = [("GET", ""), ("POST", "flush"), ("POST", "wake"), ("POST", "fork"), ("PATCH", ""), ("DELETE", "")]
            in_parallel(lambda call: self.timed(name, *call[0], via=host, token=call[1]), itertools.product(calls, [token, TOKEN]))
        self.rule = None
        self.fleet.insist("DELETE", f"/v1/hosts/h{host}/drain", via=host)


class DeadlinesVerdict(Verdict):
    NEEDS = ["I9", "answer-in-time"]

    def judge(self):
        for op in self.of(None, "call"):
            faults = self.during(op.sent, op.done)
            if op.method != "POST" or op.action not in SAVES:
                self.expect("answer-in-time", op.done - op.sent < LIMIT_S, "a call that moves no data was late", op, faults)
                continue
            taken = [note for note in self.notes["taken"] if f"/{op.name}/" in note.path and op.sent < note.at < op.done]
            times, mib = [op.sent, *sorted(note.at for note in taken), op.done], sum(note.size for note in taken) >> 20
            stall = max(later - earlier for earlier, later in zip(times, times[1:]))
            self.expect("I9", stall < LIMIT_S, f"a save went {stall:.1f} s with neither progress nor an answer", op, faults)
            self.expect("I9", mib < 3.5 * MIB, f"a save of {MIB} MiB had no answer while the bucket took {mib} MiB", op, faults)


if __name__ == "__main__":
    main(Deadlines, DeadlinesVerdict)
