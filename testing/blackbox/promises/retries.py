#!/usr/bin/env python3
"""Runs the commands that destroy something through a balancer that loses their answers.

While the command waits for the answer that never comes, another client makes the machine again or writes to it. That later work must
survive, whatever the command does next.
"""
import contextlib, itertools, os, socket, subprocess, threading
from rig import PORT, ROOST, TOKEN, given, now
from trial import Trial, Verdict, main

BAD_GATEWAY = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class Retries(Trial):
    LINUX, FAULTS, PAUSE_S = False, "term drain", 8

    def clients(self):
        self.numbers = itertools.count(1)
        return [lambda: self.repeat(self.round)] * 3

    def relay(self, client, meanwhile, last_words):
        """Passes one connection on. The answer to the first call that is not a GET is dropped."""
        with contextlib.suppress(OSError), client, socket.create_connection((self.fleet.ip(self.via()), PORT)) as host:
            changes = threading.Event()

            def upward():
                with contextlib.suppress(OSError):
                    while data := client.recv(65536):
                        data.startswith((b"POST", b"DELETE")) and changes.set()
                        host.sendall(data)
                    host.shutdown(socket.SHUT_RDWR)
            threading.Thread(target=upward, daemon=True).start()
            while data := host.recv(65536):
                if changes.is_set() and meanwhile and data.startswith(b"HTTP/1.1 2"):
                    meanwhile.pop()(), client.sendall(last_words)
                    break
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)

    def command(self, arguments, meanwhile):
        last_words, meanwhile = self.faults.deal(b"", BAD_GATEWAY, b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"), [meanwhile]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            def accept():
                with contextlib.suppress(OSError):
                    while True:
                        threading.Thread(target=self.relay, args=[listener.accept()[0], meanwhile, last_words], daemon=True).start()
            threading.Thread(target=accept, daemon=True).start()
            env = {**os.environ, "ROOST_TOKEN": TOKEN, "ROOST_URL": f"http://127.0.0.1:{listener.getsockname()[1]}"}
            done = subprocess.run([ROOST, *arguments], env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
            listener.shutdown(socket.SHUT_RDWR)
        return {"exit": done.returncode, "errors": done.stderr[-300:], "was_lost": not meanwhile, "last_words": last_words[9:12].decode()}

    def round(self):
        kind, name, sent, later = self.faults.deal("rm", "restore", "reboot", "volume"), f"m{next(self.numbers)}", now(), []
        ask = lambda *arguments, **options: self.fleet.insist(*arguments, headers={"Idempotency-Key": f"key{next(self.numbers)}"}, **options)
        make = lambda: ask("POST", *(("/v1/volumes", {"name": name, "size_mib": 1}) if kind == "volume" else ("/v1/machines", {"name": name})))
        path = f"/v1/{'volumes' if kind == 'volume' else 'machines'}/{name}"

        def meanwhile():
            if kind in ("rm", "volume"):
                later.append(make().status == 201)
            if kind != "volume":
                later.append(ask("PUT", "/memory/16", b"x" * 4096, to=name).status == 204)
        given(make().status == 201, "nothing was made")
        arguments = {"rm": ["rm", name], "reboot": ["reboot", name], "volume": ["volume", "rm", name]}.get(kind) or \
            ["restore", name, ask("POST", f"{path}/checkpoints").json["id"]]
        facts = self.command(arguments, meanwhile)
        kept = ask("GET", path).status == 200 and (kind == "volume" or ask("GET", "/memory/16", to=name).body == b"x" * 4096)
        self.write_down(op=kind, name=name, sent=sent, done=now(), status=200, kept=kept, worked=bool(later) and all(later), **facts)
        ask("DELETE", path)


class RetriesVerdict(Verdict):
    NEEDS = ["A12"]

    def judge(self):
        for op in (op for op in self.ops if op.was_lost and op.worked):
            self.expect("A12", op.kept, "a command repeated itself, and destroyed later work", op)


if __name__ == "__main__":
    main(Retries, RetriesVerdict)
