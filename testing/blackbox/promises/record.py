#!/usr/bin/env python3
"""Runs load and faults on a real fleet, and writes down everything that happened. It judges nothing.

The history has one JSON object on each line: a client's `op` with its answer, a `fault`, or a `note`.
Every write has a seed of its own, so a page that is read back names the write that it came from (0: none, -1: junk).
"""
import argparse, functools, importlib, itertools, multiprocessing, re, socket, struct
from collections.abc import Callable
from faults import Faults
from rig import *

GOLDEN, MASK, K1, K2 = 0x9E3779B97F4A7C15, 2**64 - 1, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
ONES, STEPS = (sum(word(i) << 128 * i for i in range(512)) for word in (lambda i: 1, lambda i: (i + 1) * GOLDEN & MASK))
FIRST = {"memory": 16, "disk": 0, "volume": 0}
CRASHES, GENTLE = "kill kill power stop_long blackout many guest_kill cut_bucket", "term drain stop_short guest_stop"
SPLITS, OUTAGES = "minority even one_way", "freeze_short freeze_long bucket_kill brownout"
TROUBLES = "mute", "slow", "500", "503", "lost", "lost500", "late"
CALLS = ("", "PUT /roost/machines", "PUT /roost/volumes", "PUT /roost/(index|forks|tokens)", "GET /roost/(machines|volumes)", "list-type", "delete",
         "(machines|volumes)", "GET /roost/lease")  # The bucket calls that a trouble may be confined to.
EVERYTHING = f"{CRASHES} {GENTLE} {SPLITS} {OUTAGES} flaky picky zombie"
MIXES = {  # name: (faults at once, pause between them in seconds, faults)
    "calm": (0, 0, ""), "single": (1, 14, EVERYTHING), "crashes": (2, 3, CRASHES), "moves": (2, 1, "term drain term drain term_all"),
    "gentle": (3, 3, f"{GENTLE} {SPLITS} {OUTAGES}"),  # None of these excuses any loss.
    "bucket": (2, 2, f"flaky flaky picky picky kill power term guest_kill {OUTAGES}"), "cache": (2, 3, "cache cache kill term"),
    "starve": (2, 4, "starve starve drain minority"), "zombies": (2, 3, "zombie zombie flaky term"), "minute": (2, 8, "unsaved"),
    "storm": (3, 2, EVERYTHING),
    "slow-link": (1, 3, "slow_link slow_link slow_split"), "narrow-link": (1, 3, "narrow_link"),
    "listings": (3, 2, "slow_listings slow_listings bad_listings bad_listings zombie stop_long term"),
    "sick-cache": (1, 3, "cache_stall cache_stall cache_full cache_full_at_start"), "clocks": (2, 3, "wrong_clock wrong_clock wrong_clock kill term"),
    "tight": (1, 3, "kill power term drain minority guest_kill"),  # One host at a time, since two have room for all machines.
    "last-resorts": (1, 6, "term_twice set_key"),
    "rolling": (1, 3, "roll"), "rolling-crashes": (1, 2, "roll roll roll kill power minority"),
    "zones": (1, 10, "zone_silent zone_silent zone_cut_off zone_cut_off zone_split"),
    "zones-outage": (1, 22, "zone_wide_outage"),
    "restarts": (1, 3, "restart restart_spoilt restart_spoilt restart_killed restart_killed_and_spoilt"),
    "silent": (1, 12, "stop_long"), "in-place": (1, 3, "upgrade upgrade failed_upgrade"),
    "short-of-cpu": (1, 4, "starve_hard"), "all-short-of-cpu": (1, 8, "starve_all")}


def mix(z, mask=MASK):
    """The probe's `mix`. With a wider mask it works on many words at once, 128 bits apart."""
    z = ((z ^ z >> 30) & mask) * K1 & mask
    z = ((z ^ z >> 27) & mask) * K2 & mask
    return (z ^ z >> 31) & mask


def unmix(z):
    z = (z ^ z >> 31 ^ z >> 62) * pow(K2, -1, 2**64) & MASK
    z = (z ^ z >> 27 ^ z >> 54) * pow(K1, -1, 2**64) & MASK
    return z ^ z >> 30 ^ z >> 60


def page(seed, number):
    words = mix(((mix(seed) + number * 512 * GOLDEN & MASK) * ONES + STEPS) & MASK * ONES, MASK * ONES)
    return memoryview(words.to_bytes(8192, "little")).cast("Q")[::2].tobytes()


@functools.lru_cache(8192)
def seed_of(data, number):
    seed = unmix(unmix(struct.unpack_from("<Q", data)[0]) - (number * 512 + 1) * GOLDEN & MASK)
    return 0 if data == bytes(4096) else seed if page(seed, number) == data else -1


def write_down(**line):
    os.write(HISTORY, json.dumps(line, separators=(",", ":")).encode() + b"\n")


def send(op, name, method, path, body=None, via=None, token=TOKEN, **facts):
    """One try. A path outside /v1 goes to the machine's address."""
    headers = {header: str(facts[fact]) for fact, header in (("key", "Idempotency-Key"), ("if_epoch", "Roost-If-Epoch"),
                                                             ("length", "Content-Length")) if facts.get(fact)}
    guest = not path.startswith("/v1")
    reply = FLEET.call(method, path, body, name if guest else None, random.randrange(ARGS.hosts) if via is None else via, token, headers, 60)
    if op == "read" and reply.status == 200:
        facts["seeds"] = [seed_of(reply.body[at:at + 4096].ljust(4096), facts["page"] + at // 4096) for at in range(0, len(reply.body), 4096)]
    elif reply.body:
        with contextlib.suppress(ValueError):
            facts["json"] = reply.json
    if op == "list" and reply.status == 200:
        facts["json"] = [[row["name"], row["epoch"], row["public_ports"]] for row in reply.json["machines"]]
    if op == "volumes" and reply.status == 200:
        facts["json"] = [[row["name"], row["machine"]] for row in reply.json["volumes"]]
    facts.update(host=reply.host, wake=reply.wake, error=reply.headers.get("roost-error"), retry=reply.headers.get("retry-after"),
                 id=reply.headers.get("roost-request-id"), guest=guest)
    write_down(op=op, name=name, via=reply.via, sent=round(reply.sent, 6), done=round(reply.done, 6), status=reply.status,
               epoch=reply.epoch, **{key: value for key, value in facts.items() if value is not None})
    return reply


def connect(via, timeout):
    return FLEET.connect(via, timeout) if ARGS.http2 else socket.create_connection((FLEET.ip(via), PORT), timeout)


def insist(*arguments, **facts):
    deadline = now() + 90
    while (reply := send(*arguments, **facts)).retryable and now() < deadline:
        time.sleep(0.3)
    return reply


class Family:
    """One name, or two names that compete for one volume. Its fields are only hints for choosing the next action."""

    def __init__(self, number, kin):
        self.kind, self.kin = ("plain", "volume", "fork", "plain", "volume", "steady")[number // ARGS.workers % 6], kin
        self.volume = f"v{number}" if self.kind == "volume" else None
        self.names = [f"a{number}", f"b{number}"] if self.volume else [f"{self.kind}{number}"]
        self.name, self.epoch, self.checkpoints, self.tokens, self.again = self.names[0], 0, [], [], []
        self.visited = set()  # The names and epochs of the guests that have answered.
        self.lock, self.room, self.versions = threading.Lock(), threading.Semaphore(8), itertools.count(1000 + number * 400)
        self.spaces = ["memory", "disk"] + ["volume"] * bool(self.volume)
        self.weights = [1, random.choice([0.03, 0.3, 1]), random.choice([0.03, 0.3, 1])][:len(self.spaces)]

    def call(self, op, method, tail="", body=None, how=send, **facts):
        if how is send and random.random() < 0.15:
            facts["if_epoch"] = max(1, self.epoch - random.choice([0, 0, 1]))
        return how(op, self.name, method, f"/v1/machines/{self.name}{tail}", body, **facts)

    def visit(self, op, *arguments, **facts):
        """A request to the guest. Whoever first sees a new epoch reads everything back."""
        if (reply := send(op, name := self.name, *arguments, **facts)).status == 200:
            self.visited.add((name, reply.epoch))
        if reply.epoch > self.epoch:
            self.epoch = reply.epoch
            self.read_back(send)

    def read_back(self, how):
        for space in reversed(self.spaces):
            how("read", self.name, "GET", f"/{space}/{FIRST[space]}?count={ARGS.pages}", space=space, page=FIRST[space], count=ARGS.pages)
        how("get", self.name, "GET", "/")

    def run(self, space):
        count = random.choice([1, 1, 2, 3, ARGS.pages // 4])
        return {"space": space, "page": FIRST[space] + random.randrange(ARGS.pages - count + 1), "count": count}

    def settings(self):
        return {"idle_timeout_ms": 0 if self.kind == "steady" else random.choice([1, 20, 100, 400, 2000, 0]),
                "pause": random.random() < 0.5, "public": random.random() < 0.3, "public_ports": [next(self.versions)]}

    def work(self):
        seed, runs = random.getrandbits(52) + 1, [self.run(space) for space in set(random.choices(self.spaces, self.weights, k=2))]
        self.visit("work", "POST", "/work", {"write": [{**run, "seed": seed} for run in runs]}, seed=seed, runs=runs)

    def put(self, seconds=0, abort=False):
        seed, run = random.getrandbits(52) + 1, self.run(random.choices(self.spaces, self.weights)[0])
        data = b"".join(page(seed, run["page"] + i) for i in range(run["count"]))

        def body():
            yield data[:-100]
            time.sleep(seconds)
            if abort:
                raise OSError
            yield data[-100:]
        self.visit("put", "PUT", f"/{run['space']}/{run['page']}", body(), length=len(data), seed=seed, runs=[run], slow=seconds, abort=abort)

    def read(self):
        run = self.run(random.choice(self.spaces))
        self.visit("read", "GET", "/{space}/{page}?count={count}".format(**run), **run)

    def stream(self):
        """A WebSocket. Each message is written down as a request of its own, with the epoch that accepted the socket."""
        name, via = self.name, random.randrange(ARGS.hosts)
        with contextlib.suppress(OSError), connect(via, 40) as wire, wire.makefile("rb") as reader:
            wire.sendall(f"GET /echo HTTP/1.1\r\nHost: {name}.localhost\r\nRoost-Token: {TOKEN}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                         "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n".encode())
            opened, accepted, headers = now(), b" 101 " in reader.readline(), http.client.parse_headers(reader)
            for _ in range(random.randint(1, 12) * accepted):
                time.sleep(random.choice([0, 0.1, 0.1, 1]))
                sent, message, echo = now(), random.randbytes(100), b""
                with contextlib.suppress(OSError):
                    wire.sendall(b"\x82\xe4\0\0\0\0" + message)
                    echo = reader.read(102)
                ended = len(echo) < 102 or echo[0] == 0x88
                write_down(op="echo", name=name, via=via, sent=sent, done=now(), status=-1 if ended else 200, opened=opened,
                           epoch=int(headers["roost-epoch"]), host=headers["roost-host"], intact=echo[2:] == message)
                if ended:
                    return

    def checkpoint(self):
        key = f"k{random.getrandbits(60)}"
        again = functools.partial(insist, "checkpoint", self.name, "POST", f"/v1/machines/{self.name}/checkpoints", key=key)
        if (reply := self.call("checkpoint", "POST", "/checkpoints", key=key)).unknown or reply.status == 201 and random.random() < 0.3:
            reply = again()
        if reply.status == 201:
            self.checkpoints.append(reply.json["id"])
            if random.random() < 0.2:
                self.restore(reply.json["id"])
        while len(self.checkpoints) > 3:
            old = self.checkpoints.pop(0)
            self.call("drop", "DELETE", f"/checkpoints/{old}", checkpoint=old)

    def list_checkpoints(self, how: Callable = send) -> None:
        """The guest that a silent host had is then restored, forked and deleted as any checkpoint is."""
        if (reply := self.call("checkpoints", "GET", "/checkpoints", how=how)).status == 200:
            for id in (row["id"] for row in reply.json["checkpoints"] if row["id"].startswith("superseded-")):
                if (self.name, int(id.removeprefix("superseded-"))) in self.visited and id not in self.checkpoints:
                    self.checkpoints.append(id)

    def restore(self, id=None, how=send):
        if id := id or random.choice(self.checkpoints or [None]):
            self.call("restore", "POST", "/restore", {"checkpoint": id}, how, checkpoint=id)

    def patch(self):
        settings = self.settings()
        if random.random() < 0.3:  # New sizes wait for the next boot, and must cost no memory.
            settings.update(memory_mib=ARGS.pages // 256 + random.randint(2, 5), disk_mib=ARGS.pages // 256 + 2 + int(now() / 10))
        self.show(self.call("patch", "PATCH", "", settings, settings=settings))

    def show(self, reply):
        """Asks the host that has just answered a call what it now knows."""
        if 200 <= reply.status < 300:
            send("list", None, "GET", "/v1/machines?limit=1000", via=reply.via)
            self.volume and send("volumes", None, "GET", "/v1/volumes?limit=1000", via=reply.via)
            self.call("status", "GET", via=reply.via)

    def token(self):
        name, seconds, via = self.name, random.choice([3, 3600, 3600]), None
        if len(self.tokens) < 2 or random.random() < 0.1:
            if (reply := send("token", name, "POST", "/v1/tokens", {"machines": [name], "expires_in_s": seconds}, seconds=seconds)).status == 201:
                self.tokens.append((name, reply.json))
        if self.tokens:
            name, token = random.choice(self.tokens[-6:])
            if random.random() < 0.1:
                via = send("revoke", name, "DELETE", f"/v1/tokens/{token['id']}", bearer=token["id"]).via
            name = name if random.random() < 0.8 else random.choice(self.kin).name
            op, method, tail = random.choice([("get", "GET", None), ("status", "GET", ""), ("flush", "POST", "/flush"), ("service", "GET", "/service")])
            send(op, name, method, "/" if tail is None else f"/v1/machines/{name}{tail}", via=via, token=token["token"], bearer=token["id"])

    def birth(self, name, key):
        if self.kind == "fork":
            parent = random.choice([other for other in self.kin if other is not self and other.kind != "steady"])
            id = random.choice(parent.checkpoints + [None])
            return functools.partial(insist, "fork", name, "POST", f"/v1/machines/{parent.name}/fork", {"name": name, "checkpoint": id},
                                     key=key, parent=parent.name, checkpoint=id)
        settings, size = self.settings(), ARGS.pages // 256 + 2
        body = {"name": name, "volume": self.volume, "memory_mib": size, "disk_mib": size, **settings}
        return functools.partial(insist, "create", name, "POST", "/v1/machines", body, key=key, volume=self.volume, settings=settings)

    def renew(self, first=False):
        """Deletes the machine and makes another, often in a race with a repeat or a rival. Or repeats the last create."""
        if not self.lock.acquire(blocking=False):
            return
        try:
            if self.again and random.random() < 0.3:
                return self.again[0]()
            for name in [] if first else self.names:
                self.show(insist("delete", name, "DELETE", f"/v1/machines/{name}"))
            if self.volume and (first or random.random() < 0.15 and insist("unvolume", self.volume, "DELETE", f"/v1/volumes/{self.volume}").status != 409):
                insist("volume", self.volume, "POST", "/v1/volumes", {"name": self.volume, "size_mib": ARGS.pages // 256 + 1}, key=f"k{random.getrandbits(60)}")
            names = random.choices(self.names, k=2)
            one, rival = (self.birth(name, f"k{random.getrandbits(60)}") for name in names)
            births = random.choice([[one], [one, one], [one, rival]])
            self.checkpoints, self.again, self.epoch = [], [], 0
            for birth, reply in zip(births, in_parallel(lambda birth: birth(), births)):
                if reply.status == 201:
                    self.name, self.again = reply.json["name"], [birth]
                    self.show(reply)
        finally:
            self.lock.release()

    def act(self):
        actions = [(30, self.work), (10, self.put), (20, self.read), (2, lambda: self.read_back(send)), (4, self.token),
                   (8, lambda: self.visit("count", "POST", "/count")), (5, lambda: self.visit("get", "GET", "/")),
                   (1, lambda: self.put(random.uniform(0.1, 3), random.random() < 0.3)), (4, lambda: self.call("status", "GET")),
                   (1, lambda: send("get", self.name, "GET", "/", token="", bearer="none")), (0.3, self.stream)]
        calls = [(2, lambda: self.call("suspend", "POST", "/suspend")), (2, lambda: self.call("flush", "POST", "/flush")),
                 (0.5, lambda: self.call("wake", "POST", "/wake")), (0.4, lambda: self.call("reboot", "POST", "/reboot")),
                 (1.5, self.checkpoint), (0.6, self.restore), (0.5, self.list_checkpoints),
                 (1, self.patch), (0.5 * bool(self.volume), lambda: send("attached", self.volume, "GET", f"/v1/volumes/{self.volume}")),
                 (20 if not self.again else 1.5 if self.kind == "fork" else 0.4, self.renew)]
        weights, choices = zip(*actions, *[(weight * ARGS.calls, call) for weight, call in calls if self.kind != "steady"])
        try:
            random.choices(choices, weights)[0]()
        finally:
            self.room.release()

    def audit(self):
        self.read_back(insist), [again() for again in self.again]
        self.call("status", "GET", how=insist), self.list_checkpoints(insist)
        for name, token in self.tokens:
            insist("get", name, "GET", "/", token=token["token"], bearer=token["id"])
        for id in list(self.checkpoints):
            self.restore(id, insist), self.read_back(insist)


def client(number, steps, stop):
    """One process of clients. Actions arrive at a fixed rate however slow the answers are, up to 8 at once for a machine."""
    random.seed(ARGS.seed * 100 + number)
    threading.excepthook = lambda error: write_down(note="bug", text="".join(traceback.format_exception(error.exc_value)))
    families = []
    families += [Family(n, families) for n in range(number, ARGS.machines, ARGS.workers)]
    in_parallel(lambda family: family.renew(first=True), families)
    popularity = random.sample([1 / (rank + 1) for rank in range(len(families))], len(families))
    steps.wait()
    while not stop.is_set():
        time.sleep(random.expovariate(ARGS.rate / ARGS.workers))
        if (family := random.choices(families, popularity)[0]).room.acquire(blocking=False):
            threading.Thread(target=family.act).start()
    for thread in threading.enumerate()[1:]:
        thread.daemon or thread.join()
    time.sleep(4), [family.call("status", "GET", how=insist, quiet=True) for family in families]
    steps.wait(), steps.wait()
    in_parallel(Family.audit, families)


class Nemesis(Faults):
    """Each fault is a method, here or in faults.py. One that takes a host's process has that host to itself."""

    def __init__(self, kinds):
        super().__init__(FLEET, write_down, ARGS.seed, ARGS.hosts, kinds, proxied=bool({"flaky", "picky", "zombie", "unsaved"} & {*kinds}))
        self.locks = collections.defaultdict(threading.Lock)
        self.odds = [{key: multiprocessing.Value("d") for key in itertools.product(TROUBLES, CALLS)} for _ in range(ARGS.hosts)]
        [multiprocessing.Process(target=self.proxy, args=[host], daemon=True).start() for host in range(ARGS.hosts * self.proxied)]

    def start(self, host):
        super().start(host)
        send("list", None, "GET", "/v1/machines?limit=1000", via=host, healthy=True)

    def kill(self, host, power_cut=False, then=lambda: None):
        guests = [pid for pid in descendants(FLEET.processes[host].pid) if self.is_guest(pid)]
        with self.fault("power" if power_cut else "kill", [host]):
            FLEET.kill(host, power_cut)
        then(), write_down(note="guests", host=host, at=now(), gone=until(lambda: not any(map(self.is_guest, guests)), 5))
        self.wait(0, self.random.choice([1, 5, 14])), self.start(host)

    def blackout(self, _, count=None):
        """All hosts lose their power, or some do and stay away until the others must have taken over."""
        with self.fault("power", hosts := self.random.sample(range(ARGS.hosts), count or ARGS.hosts)):
            in_parallel(lambda host: FLEET.kill(host, power_cut=True), hosts)
        count and self.wait(13, 25), in_parallel(self.start, hosts)

    def term_all(self, _):
        in_parallel(self.term, range(ARGS.hosts))

    def term_twice(self, host):
        """The host's guests hang, so that it cannot leave until it is signalled again. That counts as a crash."""
        process = FLEET.processes[host]
        guests = [pid for pid in descendants(process.pid) if self.is_guest(pid)]
        with self.fault("guest_stop", [host]), self.fault("kill", [host]):
            send_signal(guests, signal.SIGSTOP), process.terminate()
            until(lambda: process.poll() is not None, self.random.uniform(8, 14))
            waited = process.poll() is None
            process.terminate(), until(lambda: process.poll() is not None, 55)
            write_down(note="signalled", host=host, at=now(), waited=waited, status=process.poll(), right=process.poll() == int(waited))
            FLEET.kill(host)
        self.start(host)

    def set_key(self, host):
        """The cluster key is replaced while one host is frozen and the others have left. That one must exit when it continues."""
        others, process = [other for other in self.hosts if other != host], FLEET.processes[host]
        self.secrets = {"ROOST_CLUSTER_KEY": f"{self.random.getrandbits(160):040x}"}
        replace = lambda: subprocess.run([ROOST, "fleet", "set-key", *FLEET.store], env={**os.environ, **SECRETS, **self.secrets}, capture_output=True).returncode
        too_soon = replace()
        with self.fault("term", others) as facts:
            facts["status"] = max(map(FLEET.terminate, others), key=abs)
        with self.fault("stop", [host]), self.fault("kill", [host]):
            with FLEET.frozen(host):
                replaced = replace()
                in_parallel(self.start, others), self.wait(0, 5)
            until(lambda: process.poll() is not None, 30)
            write_down(note="rekeyed", at=now(), statuses=(statuses := [too_soon, replaced, process.poll()]), right=statuses == [1, 0, 1])
            FLEET.kill(host)
        self.start(host)

    def zombie(self, host):
        """The host's last calls land in the bucket after it has died, or while it is stopped."""
        with self.fault("flaky", [host], how="late"), self.trouble([host], "late", 1):
            self.wait(0.05, 1)
        self.kill(host, self.random.random() < 0.5) if self.random.random() < 0.7 else self.stop(host, 3, 10)

    def unsaved(self, host):
        """For over a minute the host can renew its lease and write volumes, but save no machine. Then it dies."""
        with self.fault("flaky", [host], how="503"), self.trouble([host], "503", 1, CALLS[1]):
            self.wait(65, 80), self.kill(host, power_cut=True)

    def drain(self, host):
        with self.fault("drain", [host]):
            send("drain", None, "POST", f"/v1/hosts/h{host}/drain"), self.wait(1, 6)
            insist("undrain", None, "DELETE", f"/v1/hosts/h{host}/drain", via=host)

    def stop(self, key, least, most):
        with self.fault(*(("outage",) if key == "bucket" else ("stop", [key]))), FLEET.frozen(key):
            self.wait(least, most)

    def bucket_kill(self, _):
        with self.fault("outage"):
            FLEET.kill("bucket"), self.wait(0, 9), FLEET.start_bucket()

    def brownout(self, _):
        """The bucket is slow, or takes few calls, for all hosts alike."""
        usual, delay = FLEET.bucket_flags, self.random.choice([300, 600, 1000, 2000])
        flags = self.random.choice([("--get-ms", delay // 2, "--put-ms", delay)] * 2 + [("--max-rps", self.random.choice([10, 30, 100]))])
        with self.fault("outage", flags=flags):
            for FLEET.bucket_flags, seconds in ((flags, self.random.uniform(10, 25)), (usual, 0)):
                FLEET.kill("bucket"), FLEET.start_bucket(), time.sleep(seconds)

    def split(self, size, both_ways=True):
        hosts = self.random.sample(range(ARGS.hosts), ARGS.hosts)
        sides = self.random.sample([hosts[:size], hosts[size:]], 2)
        with self.fault("split", sides[0], both_ways=both_ways), FLEET.cut(*sides, both_ways):
            self.wait(2, 16)

    def cut_bucket(self, host):
        with self.fault("cut_bucket", [host]), FLEET.cut([host], ["bucket"]), self.trouble([host], "mute", 1):
            self.wait(1, 14)

    def flaky(self, host):
        hosts, how = self.random.choice([[host], range(ARGS.hosts)]), self.random.choice(TROUBLES[1:])
        with self.fault("flaky", hosts, how=how), self.trouble(hosts, how, self.random.choice([0.05, 0.2, 0.5])):
            self.wait(3, 12)

    def picky(self, host):
        """One kind of bucket call goes wrong nearly always, and the host may die before that ends."""
        hosts, how, calls = self.random.choice([[host], range(ARGS.hosts)]), self.random.choice(TROUBLES[1:]), self.random.choice(CALLS[1:3] + CALLS[1:])
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.fault("flaky", hosts, how=how, calls=calls))
            stack.enter_context(self.trouble(hosts, how, self.random.choice([0.7, 1]), calls))
            self.wait(1, 10)
            if (end := self.random.random()) < 0.75:
                self.guest("guest_kill") if end < 0.25 else self.kill(host, end < 0.5, stack.close)

    @contextlib.contextmanager
    def trouble(self, hosts, how, odds, calls=""):
        for sign in 1, -1:
            for host in hosts:
                self.odds[host][how, calls].value += sign * odds
            if sign > 0:
                yield

    def proxy(self, host):
        """Each host's proxy is a process of its own, and sheds calls that pile up, or it would itself be the worst fault."""
        def rule(method, path, body, send):
            if threading.active_count() < 300 or "lease" in path:
                return self.relay(host, method, path, body, lambda: self.links[host].carry(method, path, body, send))
        self.later, self.renewed, Proxy(host).rule = ThreadPoolExecutor(100), now(), rule
        threading.Event().wait()

    def relay(self, host, method, path, body, send):
        how = next((how for (how, calls), odds in self.odds[host].items() if random.random() < odds.value and re.search(calls, f"{method} {path}")), None)
        failure = lambda status, code: (status, [], f"<Error><Code>{code}</Code><Message>fault</Message></Error>".encode())
        if how == "mute":
            return until(lambda: self.odds[host]["mute", ""].value < 0.5, 30) and None
        if how == "late":  # The store applies the call after its caller has given up.
            due = now() + random.uniform(0.1, ARGS.late)
            return self.later.submit(lambda: now() < due and (time.sleep(max(due - now(), 0)), send())) and None
        if how in ("500", "503"):
            return failure(int(how), "SlowDown" if how == "503" else "InternalError")
        sent = now()
        time.sleep(random.uniform(0, 1) * (how == "slow"))
        answer = send()
        time.sleep(random.uniform(0, 1) * (how == "slow"))
        if how in ("lost", "lost500"):
            return None if how == "lost" else failure(500, "InternalError")
        if method == "PUT" and "lease" in path and answer[0] == 200:  # Says for how long the host was really kept from its lease.
            if now() - self.renewed > 2:
                write_down(note="unrenewed", host=host, start=self.renewed, end=now())
            self.renewed = max(self.renewed, sent)
        return answer

    @staticmethod
    def is_guest(pid):
        with contextlib.suppress(OSError):
            return "(roost-probe) " in (stat := Path(f"/proc/{pid}/stat").read_text()) and ") Z" not in stat

    def guest(self, kind):
        for _ in range(4):
            listed = FLEET.call("GET", "/v1/machines", via=random.randrange(ARGS.hosts), timeout=3)
            name = self.random.choice(listed.json["machines"])["name"] if listed.status == 200 and listed.json["machines"] else "plain0"
            if (reply := send("get", name, "GET", "/")).status == 200 and self.is_guest(pid := reply.json["pid"]):
                with self.fault(kind, name=name):
                    if kind == "guest_stop":
                        send_signal([pid], signal.SIGSTOP), self.wait(0.1, self.random.choice([1, 12]))
                    send_signal([pid], signal.SIGCONT if kind == "guest_stop" else signal.SIGKILL)

    def cache(self, host):
        with self.fault("cache", [host]):
            for path in (FLEET.dir / f"cache-{host}").glob("*"):
                with open(path, "r+b") as file:
                    how, size = self.random.choice(["delete", "cut", "flip", "flip"]), min(path.stat().st_size, 2**25) + 1
                    path.unlink() if how == "delete" else file.truncate(random.randrange(size)) if how == "cut" else \
                        [os.pwrite(file.fileno(), b"junk", random.randrange(size)) for _ in range(2000)]

    def starve(self, host):
        def pin(cores):
            for pid in descendants(FLEET.processes[host].pid):
                with contextlib.suppress(OSError):
                    [os.sched_setaffinity(int(task), cores) for task in os.listdir(f"/proc/{pid}/task")]
        core, count = self.random.choice(sorted(os.sched_getaffinity(0))), self.random.choice([4, 12, 30])
        with self.fault("starve", [host], spinners=count):
            spinners = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for _ in range(count)]
            pin({core}), self.wait(4, 15), pin(os.sched_getaffinity(0)), pin(os.sched_getaffinity(0))
            [(spinner.kill(), spinner.wait()) for spinner in spinners]

    def lane(self, deadline):
        _, pause, kinds = MIXES[ARGS.mix]
        faults = {"power": lambda host: self.kill(host, True), "stop_short": lambda host: self.stop(host, 0.2, 1.2),
                  "stop_long": lambda host: self.stop(host, 2.5, 13), "freeze_short": lambda _: self.stop("bucket", 0.5, 4.5),
                  "freeze_long": lambda _: self.stop("bucket", 6, 16), "minority": lambda _: self.split(self.random.randint(1, max(1, (ARGS.hosts - 1) // 2))),
                  "zone_wide_outage": lambda _: self.stop("bucket", 20, 29.5),
                  "even": lambda _: self.split(ARGS.hosts // 2), "one_way": lambda _: self.split(self.random.randint(1, ARGS.hosts // 2), False),
                  "many": lambda _: self.blackout(_, self.random.randrange(1, ARGS.hosts)),
                  "guest_kill": lambda _: self.guest("guest_kill"), "guest_stop": lambda _: self.guest("guest_stop")}
        while self.wait(pause / 2, pause * 1.5) or now() < deadline:
            kind, host = self.random.choice((ARGS.faults or kinds).split()), self.random.randrange(ARGS.hosts)
            needs = range(ARGS.hosts) if kind in ("blackout", "many", "term_all") else ["bucket"] if kind in OUTAGES.split() else \
                [] if kind in f"{SPLITS} flaky cut_bucket guest_kill guest_stop slow_listings bad_listings".split() else [host]
            if len(needs) == 1 and any(self.locks[key].locked() for key in needs):
                continue
            with contextlib.ExitStack() as held:
                for key in needs:
                    held.enter_context(self.locks[key])
                    self.revive(key)
                (faults.get(kind) or getattr(self, kind))(host)


def replicas():
    """Waits for the replicas to agree, and then has every host list its machines."""
    digests = lambda: {FLEET.call("GET", "/v1/replica", via=host).body for host in range(ARGS.hosts)}
    began, agreed = now(), until(lambda: len(digests()) == 1, 60, 0.5)
    write_down(note="replicas", at=began, seconds=now() - began, agreed=agreed)
    time.sleep(3)
    for host, (op, path) in itertools.product(range(ARGS.hosts), {"list": "machines?limit=1000", "volumes": "volumes?limit=1000", "hosts": "hosts"}.items()):
        send(op, None, "GET", f"/v1/{path}", via=host, settled=True)
    send("tokens", None, "GET", "/v1/tokens?limit=1000")


def record(arguments, path):
    global ARGS, FLEET, HISTORY
    ARGS, (lanes, _, kinds) = arguments, MIXES[arguments.mix]
    with (importlib.import_module("http2").Http2Fleet if ARGS.http2 else Fleet)(host_flags=ARGS.host_flags.split()) as FLEET:
        HISTORY = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o644)
        write_down(note="run", clock=time.time() - now(), has_zones="zone_" in (ARGS.faults or kinds), **vars(ARGS))
        steps, stop = multiprocessing.Barrier(ARGS.workers + 1, timeout=300), multiprocessing.Event()
        clients = [multiprocessing.Process(target=client, args=(n, steps, stop), daemon=True) for n in range(ARGS.workers)]
        nemesis = Nemesis((ARGS.faults or kinds).split())
        try:
            in_parallel(nemesis.start, range(ARGS.hosts))
            [process.start() for process in clients], steps.wait()
            deadline = now() + ARGS.seconds
            in_parallel(nemesis.lane, [deadline] * lanes)
            flags = ARGS.host_flags.split()  # Clients must still be asking at a takeover, which F7 puts off by the ride-out less 4 s.
            longer_s = int(flags[flags.index("--ride-out-s") + 1]) - 4 if "--ride-out-s" in flags else 0
            time.sleep(max(deadline - now(), 15 + longer_s)), stop.set(), steps.wait()
            [nemesis.revive(host) for host in range(ARGS.hosts)], replicas()
            nemesis.blackout(None), steps.wait()
            [process.join(400) for process in clients], [nemesis.revive(host) for host in range(ARGS.hosts)], replicas()
            garbage = lambda: json.loads(FLEET.cli("fsck", *FLEET.store, "--json").stdout)["garbage"]["objects"]
            if ARGS.linger:  # `collected` allows 300 s.
                write_down(note="garbage", none=until(lambda: not garbage(), ARGS.linger, 5), at=now())
            fsck = FLEET.cli("fsck", *FLEET.store)
            write_down(note="fsck", status=fsck.returncode, text=(fsck.stdout + fsck.stderr)[-2000:])
            write_down(note="end", load=os.getloadavg()[0], clients=[process.exitcode for process in clients])
        finally:
            nemesis.close()
            [shutil.copy(log, Path(path).parent) for log in FLEET.dir.glob("*.log")]


def options():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default, meaning in (
            ("seed", 1, ""), ("seconds", 60, "for how long faults begin"), ("hosts", 5, ""), ("machines", 48, "at most 120"),
            ("workers", 4, "processes of clients"), ("rate", 400, "actions a second"), ("pages", 24, "pages used in each space"),
            ("calls", 1.0, "scales the share of API calls"), ("late", 5.0, "how many seconds late a bucket call may land"),
            ("linger", 0, "seconds to wait for the garbage to go; 0 for no check"), ("faults", "", "these faults, in place of the mix's"),
            ("host-flags", "", "for `roost host`"), ("out", "", "where the history goes")):
        parser.add_argument("--" + name, type=type(default), default=default, help=meaning)
    parser.add_argument("--http2", action="store_true", help="hosts have a certificate, and clients share connections in HTTP/2")
    parser.add_argument("--mix", choices=MIXES, default="storm")
    return parser.parse_args()


if __name__ == "__main__":
    record(arguments := options(), arguments.out or "history.jsonl")
