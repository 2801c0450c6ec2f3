"""The installed package, on a fleet of three hosts. The end-to-end tests `linux::sdk` start one for each class."""

import asyncio
import contextlib
import json
import os
import random
import signal
import socket
import struct
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from roost import AsyncRoost, NotFound, Output, Roost, RoostError, Suspended, WentBack

HOSTS = json.loads(os.environ["HOSTS"])


def numbers(count):
    return "".join(f"{it + 1}\n" for it in range(count))


def lossy_proxy(limits):
    """Its URL. Each connection is reset once it has carried the next of `limits` bytes from the host."""
    listener = socket.create_server(("127.0.0.1", 0))
    host, port = next(iter(HOSTS.values()))["address"].rsplit(":", 1)

    def carry(source, sink, left):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data[:left])
                if (left := left - len(data)) < 0:
                    break
        for it in source, sink:
            with contextlib.suppress(OSError):
                it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                it.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in (client, server, 1 << 60), (server, client, limits.pop(0) if limits else 1 << 60):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


class Fleet(unittest.TestCase):
    def setUp(self):
        self.roost = self.enterContext(Roost())
        self.machine = self.roost.create(idle_timeout_ms=0, env={"OWN": "own"})
        self.addCleanup(self.machine.delete)

    def during(self, script, action):
        """Does `action` once a command has begun to print. The command goes on at the file `go`."""
        began, script = threading.Event(), f"echo began; until rm go 2>&-; do sleep 0.1; done; {script}"
        with ThreadPoolExecutor() as pool:
            running = pool.submit(self.machine.exec, ["sh", "-c", script], timeout_s=0, on_output=lambda _: began.set())
            running.add_done_callback(lambda _: began.set())
            began.wait()
            action()
            return running.result()


class Calls(Fleet):
    def test_commands_files_and_forks(self):
        machine, pieces = self.machine, []
        script = "echo $OWN $A $PWD; cat; id -un >&2; exit 3"
        ran = machine.exec(script, stdin=b"\xff", env={"A": "é"}, cwd="/tmp", user="root", on_output=pieces.append)
        self.assertEqual((ran.exit_code, ran.stdout, ran.stderr), (3, "own é /tmp\n\ufffd", "root\n"))
        self.assertEqual((ran.stdout_bytes[-1], ran.truncated, Output("stderr", b"root\n") in pieces), (255, False, True))
        self.assertTrue(machine.exec(["sleep", "999"], timeout_s=1).timed_out)
        cut = machine.exec(["seq", "9"], max_bytes=4)
        self.assertEqual((cut.stdout, cut.truncated), ("1\n2\n", True))
        with self.assertRaisesRegex(RoostError, "no-such-program") as refusal:
            machine.exec(["no-such-program"])
        self.assertEqual((refusal.exception.status, refusal.exception.in_doubt), (422, False))

        process = machine.start(["sh", "-c", "echo up; sleep 999"])
        self.assertEqual(next(process.output()), Output("stdout", b"up\n"))
        self.assertIn(process.pid, [it["pid"] for it in machine.processes() if it["running"]])
        process.kill()
        self.assertEqual((process.wait().exit_code, machine.process(process.pid, 1).wait().stdout), (137, "p\n"))

        data = random.randbytes(300_000)
        machine.write("a b/c&d+é", data, mode=0o755)
        self.assertEqual([(it["name"], it["mode"]) for it in machine.listdir("a b")], [("c&d+é", "755")])
        self.assertRaisesRegex(RoostError, "is a directory", machine.read, "a b")
        checkpoint = machine.checkpoint()
        machine.remove("a b")
        self.assertRaises(NotFound, machine.read, "a b/c&d+é")
        fork = machine.fork(checkpoint=checkpoint, labels={"job": "a=b"})
        machine.restore(checkpoint)
        self.assertTrue(machine.read("a b/c&d+é") == fork.read("a b/c&d+é") == data)
        self.assertEqual([it.name for it in self.roost.machines({"job": "a=b"})], [fork.name])
        fork.delete(), fork.delete()
        self.assertRaises(NotFound, self.roost.machine, fork.name)

    def test_a_wrong_url_or_token_fails_at_once(self):
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{closed.getsockname()[1]}"
            self.assertRaisesRegex(RoostError, "no answer", Roost(url, retry_s=9999).create)
            self.assertEqual(Roost(f"{url},{os.environ['ROOST_URL']}").machine(self.machine.name).name, self.machine.name)
        self.assertRaisesRegex(RoostError, "token", Roost(token="wrong", retry_s=9999).create)
        self.assertRaises(ValueError, Roost, "localhost:7070")

    def test_lost_answers_and_broken_streams_repeat_nothing_and_lose_nothing(self):
        limits = [0, 20]
        with Roost(lossy_proxy(limits)) as roost:
            made = roost.create(image="probe", labels={"made": "once"})
            self.assertEqual([it.name for it in roost.machines({"made": "once"})], [made.name])

        async def run():
            async with AsyncRoost(lossy_proxy(limits)) as roost:
                machine = await roost.machine(self.machine.name)
                return await machine.exec(["sh", "-c", "echo x >>runs; seq 600000; cat runs"], timeout_s=0)

        # The first connection has room for the status, and not for the command's start.
        limits += [1200, 0, 400, *(random.randrange(100_000, 900_000) for _ in range(8))]
        ran = asyncio.run(run())
        self.assertTrue(ran.stdout == numbers(600_000) + "x\n" and not ran.truncated and len(limits) < 6)


class Faults(Fleet):
    def test_a_move_is_followed_and_a_suspend_or_going_back_is_raised(self):
        machine, name = self.machine, self.machine.name

        def drain():
            owner = machine.status()["host"]
            self.roost.call("POST", f"/v1/hosts/{owner}/drain")
            while machine.status()["host"] in (owner, None):
                time.sleep(0.1)
            self.roost.call("DELETE", f"/v1/hosts/{owner}/drain")
            machine.write("go", "")

        self.assertTrue(self.during("seq 200000", drain).stdout == "began\n" + numbers(200_000))

        with self.assertRaises(Suspended) as suspended:
            self.during("echo on", self.roost.machine(name).suspend)
        self.assertEqual(machine.status()["state"], "asleep")
        machine.write("go", "")
        self.assertEqual(machine.process(suspended.exception.pid).wait().stdout, "began\non\n")

        self.roost.machine(name).restore(machine.checkpoint())
        with self.assertRaises(WentBack) as went_back:
            machine.exec(["touch", "ran"])
        self.assertEqual((went_back.exception.in_doubt, machine.listdir()), (False, []))

        # The owner of a sleeping machine leaves, and that loses nothing.
        machine.suspend()
        os.kill(HOSTS[owner := machine.status()["host"]]["pid"], signal.SIGTERM)
        while machine.status()["host"] == owner:
            machine.exec(["true"])
        machine.exec(["true"])

        unused = machine.fork()
        with self.assertRaises(WentBack) as went_back:
            self.during("", lambda: os.kill(HOSTS[machine.status()["host"]]["pid"], signal.SIGKILL))
        self.assertTrue(went_back.exception.in_doubt)
        self.assertEqual([it.exec(["true"]).exit_code for it in (machine, unused)], [0, 0])


if __name__ == "__main__":
    unittest.main()
