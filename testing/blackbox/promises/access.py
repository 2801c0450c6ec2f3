#!/usr/bin/env python3
"""Uses tokens, links and tunnels through every host, and ends them while hosts fail or are cut off.

In each round a project's or a machine's token makes a link and opens tunnels. It is then revoked, or expires, and every host is
asked until it refuses. Other tunnels carry slow downloads through suspends, moves and crashes.
"""

import contextlib
import json
import random
import time
from collections.abc import Callable, Iterator

from judge import INF, SLACK, Line, group, latest
from rig import TOKEN, given, in_parallel, now
from trial import Trial, Verdict, main
from tunnel import Tunnel

NAMES, PAGES = ["m0", "m1", "m2", "m3"], 4000
RECONCILER_S = 30 + 5  # A host that gossip does not reach begins to look in the bucket within 30 s.
CLOCK_S, TUNNEL_S = 2, 1 + 1  # How far out a host's clock may be, and the most that "about a second" may be.


class Access(Trial):
    LINUX, HOSTS, PAUSE_S, FAULTS = False, 3, 6, "zone_cut_off zone_silent isolate kill term drain upgrade"

    def clients(self) -> list[Callable[[], None]]:
        self.fleet.insist("POST", "/v1/projects", {"name": "acme"})
        self.token = self.fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
        for name in *NAMES, "store":
            given(
                self.fleet.insist("POST", "/v1/machines", {"name": name}, token=self.token).status == 201, "no machine"
            )
        self.fleet.insist(
            "POST", "/work", {"write": [{"space": "disk", "page": 0, "count": PAGES, "seed": 1}]}, to="store"
        )
        self.fleet.insist("POST", "/v1/machines/store/suspend")
        self.stored = self.fleet.insist("GET", f"/disk/0?count={PAGES}", to="store").body
        given(len(self.stored) == PAGES * 4096, "nothing to download")
        return [lambda task=task: self.repeat(task) for task in [self.round] * 6 + [self.download] * 2 + [self.suspend]]

    def suspend(self) -> None:
        if random.random() < 0.05:
            self.call("suspend", "store", "POST", "/v1/machines/store/suspend")

    def download(self) -> None:
        sent, parts = now(), []
        with contextlib.closing(Tunnel(self.via(), "store", TOKEN)) as tunnel:
            tunnel.send(f"GET /disk/0?count={PAGES} HTTP/1.1\r\nHost: store\r\nConnection: close\r\n\r\n".encode())
            for part in iter(tunnel.receive, b""):
                parts.append(part)
                time.sleep(len(part) / 8e6)
        body = b"".join(parts).partition(b"\r\n\r\n")[2]
        facts = {"end": tunnel.end, "size": len(body), "intact": self.stored.startswith(body)}
        self.write_down(op="download", via=tunnel.via, sent=sent, done=now(), status=tunnel.status, **facts)

    def round(self) -> None:
        name, ending = random.choice(NAMES), random.choice(["revoked", "revoked", "expires", "link expires"])
        scope, maker = random.choice([({"project": "acme"}, TOKEN), ({"machines": [name]}, self.token)])
        life = {"expires_in_s": 6 if ending == "expires" else 3600}
        if (made := self.call("token", name, "POST", "/v1/tokens", scope | life, token=maker, **life)).status != 201:
            return
        token, bearer, life = (
            made.json["token"],
            made.json["id"],
            {"expires_in_s": 3 if ending == "link expires" else 3600},
        )
        link = self.call("link", name, "POST", f"/v1/machines/{name}/links", life, token=token, bearer=bearer, **life)
        if link.status != 201:
            return

        def revoke() -> None:
            time.sleep(random.uniform(1, 4) if ending == "revoked" else 10)
            self.insist(lambda: self.call("revoke", name, "DELETE", f"/v1/tokens/{bearer}", token=maker, bearer=bearer))

        secret, hosts = link.json["url"].split("?")[1], range(self.HOSTS)
        tasks = [lambda via=via: self.browse(via, name, secret, bearer) for via in hosts]
        tasks += [lambda via=via: self.talk(via, name, token, bearer) for via in hosts]
        in_parallel(lambda task: task(), [revoke, *tasks])

    def browse(self, via: int, name: str, secret: str, bearer: str) -> None:
        """Uses a link's cookie until that host has refused it five times, and also where it must open nothing."""
        deadline, refusals = now() + 70, 0
        while refusals < 5 and now() < deadline:
            for op, address in ("visit", name), ("stray", random.choice(["store", f"81-{name}", f"49983-{name}"])):
                reply = self.fleet.exchange(via, "GET", "/", headers={"Host": f"{address}.localhost", "Cookie": secret})
                self.record(op, address, reply, bearer=bearer)
                refusals += op == "visit" and reply.status == 401
            time.sleep(0.25)

    def talk(self, via: int, name: str, token: str, bearer: str) -> None:
        deadline = now() + 70
        with contextlib.closing(Tunnel(via, name, token)) as tunnel:
            while not tunnel.end and now() < deadline:
                sent, answer = now(), b""
                tunnel.send(b"POST /count HTTP/1.1\r\nHost: probe\r\nContent-Length: 0\r\n\r\n")
                while not tunnel.end and not answer.endswith(b"}"):
                    answer += tunnel.receive()
                facts = {"status": -1} if tunnel.end else {"status": 200, "json": json.loads(answer.split(b"\r\n")[-1])}
                facts.update(via=via, epoch=tunnel.epoch, host=tunnel.host, end=tunnel.end, bearer=bearer)
                self.write_down(op="talk", name=name, sent=sent, done=now(), **facts)
                time.sleep(0.25)


class AccessVerdict(Verdict):
    NEEDS = ["links", "tunnels"]

    def judge(self) -> None:
        self.uses = group(self.ops, lambda op: (op.op, op.bearer))
        for token in (op for op in self.of(None, "token") if op.ok):
            for link in self.uses["link", token.json["id"]]:
                self.ends(token, link, self.uses["revoke", link.bearer])
        for op in self.of(None, "stray"):
            self.expect("links", op.status in (401, 403, 503, 0, -1), "a link opened something else", op)
        for op in self.of(None, "download"):
            self.expect("tunnels", op.intact and (op.end == "broken" or op.size == PAGES * 4096), op)
        for name in NAMES:
            answers = [op for op in self.of(name, "talk", "visit") if op.ok]
            newest = latest((op.done, self.moment(op)) for op in answers)
            for op in self.of(name, "talk"):
                if op.ok:
                    self.expect("tunnels", self.moment(op) > newest(op.sent), "an outdated copy answered", op)
                    continue
                self.expect("tunnels", op.end == "broken", "a break looked like the end", op)
                if not any(op.via in fault.hosts for fault in self.during(op.sent, op.done, {"cut_bucket"})):
                    self.expect("stream-ends", op.done - op.sent < 10 + SLACK, op, self.during(op.sent, op.done))

    @staticmethod
    def moment(op: Line) -> int:
        return op.epoch << 32 | op.json["counter"]

    def ends(self, token: Line, link: Line, revokes: list[Line]) -> None:
        good_until = min(op.sent + op.expires_in_s - CLOCK_S for op in (token, link))
        good_until = min([good_until] + [op.sent for op in revokes])
        for via, visits in group(self.uses["visit", link.bearer], lambda op: op.via).items():
            token_ends = min(
                [token.done + token.expires_in_s + CLOCK_S] + [self.known(op, via) for op in revokes if op.ok]
            )
            link_ends = min(token_ends, link.done + link.expires_in_s + CLOCK_S)
            for op in visits:
                held = op.sent < link_ends if op.ok else op.status not in (401, 403, 404) or op.done > good_until
                self.expect("links", held, op, link, revokes, self.during(op.sent - 30, op.done))
            if link.expires_in_s >= token.expires_in_s:  # Then the link's refusal shows that the host knows.
                token_ends = min([token_ends] + [op.done for op in visits if op.status == 401])
            for op in self.uses["talk", link.bearer]:
                if op.ok and op.via == via:
                    self.expect("tunnels", op.sent < token_ends + TUNNEL_S, "it outlived its token", op, token_ends)

    def known(self, revoke: Line, via: int) -> float:
        return revoke.done + RECONCILER_S * (via != revoke.via)

    def spoilings(self) -> Iterator[tuple]:
        for op in self.ops:
            if op.op == "revoke" and op.ok:
                for kind, promise in ("visit", "links"), ("talk", "tunnels"):
                    for use in (use for use in self.uses[kind, op.bearer] if use.ok):
                        late, where = self.known(op, use.via) + TUNNEL_S, "its own" if use.via == op.via else "another"
                        later = {"sent": late, "done": INF, "epoch": 10**6}
                        yield f"a {kind} outlives a revocation on {where} host", promise, [(use, later)]
            if op.op == "visit" and op.ok:
                yield "a good link is refused", "links", [(op, {"status": 401})]
            if op.op == "link" and op.ok and any(use.ok for use in self.uses["visit", op.bearer]):
                yield "a link outlives its time", "links", [(op, {"expires_in_s": -CLOCK_S})]
            if op.op == "stray":
                yield "a link opens another port", "links", [(op, {"status": 200})]
            if op.op == "download" and op.size:
                yield "a tunnel changes bytes", "tunnels", [(op, {"intact": False})]
                yield "a short download ends cleanly", "tunnels", [(op, {"end": "clean", "size": op.size - 1})]
            if op.op == "talk" and op.ok and op.epoch > 1:
                yield "an old epoch answers in a tunnel", "tunnels", [(op, {"epoch": 0})]
            if op.op == "talk" and not op.ok and not self.during(op.sent - 11, op.done):
                yield "a cut looks like the end", "tunnels", [(op, {"end": "clean"})]
                yield "a dead tunnel hangs", "stream-ends", [(op, {"sent": op.sent - 11})]


if __name__ == "__main__":
    main(Access, AccessVerdict)
