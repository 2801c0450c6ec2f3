"""The installed package, on a fleet of three hosts. The end-to-end tests `linux::sdk` start one for each class."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import queue
import random
import signal
import socket
import struct
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from roost import AsyncRoost, NotFound, Output, Roost, RoostError, Suspended, WentBack
from roost._sync.machine import _command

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


class HoldingProxy:
    """It keeps a request that begins with `method` to itself, answers 504, and passes the request on at `release`."""

    def __init__(self):
        self.method, self.held, listener = None, queue.Queue(), socket.create_server(("127.0.0.1", 0))
        host, port = next(iter(HOSTS.values()))["address"].rsplit(":", 1)
        self.rewrite = lambda data: data
        self.url, self.host = f"http://127.0.0.1:{listener.getsockname()[1]}", (host, int(port))

        def carry(source, sink):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    if self.method and data.startswith(self.method):
                        self.method = None
                        while data.startswith(b"PUT") and data.endswith(b"\r\n\r\n"):
                            data += source.recv(1 << 16)
                        self.held.put(data)
                        source.sendall(b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n")
                    else:
                        sink.sendall(self.rewrite(data))

        def serve():
            while True:
                client, server = listener.accept()[0], socket.create_connection(self.host)
                for way in (client, server), (server, client):
                    threading.Thread(target=carry, args=way, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()

    def release(self):
        """The status of the answer."""
        with socket.create_connection(self.host) as server:
            server.sendall(self.held.get())
            return int(server.makefile("rb").readline().split()[1])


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


class Histories(Fleet):
    def test_a_try_that_a_proxy_has_held_does_not_undo_a_later_call(self):
        proxy = HoldingProxy()
        self.machine.exec(["true"])
        patient, hasty = (Roost(proxy.url, retry_s=it).machine(self.machine.name) for it in (120, 0))
        proxy.method = b"PUT"
        patient.write("a/f", "first")
        patient.write("a/f", "second")
        self.assertEqual((proxy.release(), patient.read("a/f")), (422, b"second"))
        proxy.method = b"DELETE"
        self.assertRaises(RoostError, hasty.remove, "a")
        hasty.write("a/f", "third")
        self.assertEqual((proxy.release(), patient.read("a/f")), (422, b"third"))

    def test_a_try_that_is_given_up_is_reset_and_one_that_makes_progress_is_not_given_up(self):
        async def send(listener, silence_s, content):
            async with AsyncRoost(f"http://127.0.0.1:{listener.getsockname()[1]}") as roost:
                await roost._hosts.send_once("PUT", "/", silence_s=silence_s, content=content)

        with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
            self.assertRaises(RoostError, asyncio.run, send(listener, 2, bytes(1 << 20)))
            with listener.accept()[0] as client, self.assertRaises(ConnectionResetError):
                while client.recv(1 << 16):
                    pass
            sending = pool.submit(asyncio.run, send(listener, 5, bytes(1 << 20) + b"end"))
            with listener.accept()[0] as client, client.makefile("rb") as body:
                for _ in range(64):
                    time.sleep(0.1)
                    self.assertEqual(len(body.read(1 << 14)), 1 << 14)
                while body.read(1) != b"d":
                    pass
                client.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
                sending.result()

    def test_an_object_never_reaches_a_later_machine_of_its_name(self):
        made = self.roost.create(name="ada", image="probe", labels={"is": "ada"})
        [listed], found = self.roost.machines({"is": "ada"}), self.roost.machine("ada")
        listed.suspend()
        made.delete()
        later = self.roost.create(name="ada", image="probe")
        for old in made, listed, found:
            for call in old.status, old.reboot, old.checkpoint, old.fork, lambda old=old: old.update(pause=True):
                self.assertRaises(NotFound, call)
            old.delete()
        self.assertEqual((later.status()["epoch"], later.status()["pause"]), (later.info["epoch"], False))
        later.delete()

    def test_an_object_never_reaches_a_machine_that_a_restored_fleet_has_under_its_name(self):
        proxy = HoldingProxy()
        roost = self.enterContext(Roost(proxy.url))
        roost.create(name="own2", image="probe").delete()
        made = [roost.create(name=it, image="probe") for it in ("own1", "own2")]
        found, others = [roost.machine(it.name) for it in made], [self.roost.create(name=it, image="probe") for it in ("new1", "new2")]
        for it in made:
            it.checkpoint()
        # One name goes to a machine in the same epoch, and the other to an earlier life in a later epoch.
        while others[1].restore(others[1].checkpoint())["epoch"] <= made[1].info["epoch"]:
            pass
        proxy.rewrite = lambda data: data.replace(b"/v1/machines/own", b"/v1/machines/new")
        for old in *made, *found:
            for call in old.checkpoint, old.status:
                self.assertRaises(NotFound, call)
            old.delete()
        self.assertEqual([it.status()["name"] for it in others], ["new1", "new2"])
        for name in "own1", "own2", "new1", "new2":
            self.roost.machine(name).delete()

    def test_only_a_loss_that_the_object_did_not_ask_for_is_raised_and_only_once(self):
        machine = self.machine
        server = machine.start(["sh", "-c", "echo up; sleep 999"])
        self.assertEqual(next(server.output()).data, b"up\n")
        checkpoint = machine.checkpoint()
        machine.restore(checkpoint)
        server.kill()
        self.assertRaises(WentBack, server.wait)
        self.assertEqual((server.wait().stdout, server.wait().exit_code), ("up\n", 137))
        self.roost.machine(machine.name).restore(checkpoint)
        machine.update(labels={"a": "b"})
        self.assertRaises(WentBack, machine.reboot)
        machine.reboot()

    def test_a_process_leaves_its_machine_a_went_back_of_its_own(self):
        machine = self.machine
        server = machine.start(["sleep", "999"])
        self.roost.machine(machine.name).restore(machine.checkpoint())
        self.assertRaises(WentBack, machine.process(server.pid).kill)
        self.assertRaises(WentBack, server.kill)
        machine.process(server.pid).kill()
        self.assertEqual(server.wait().exit_code, 137)
        self.assertRaises(WentBack, machine.listdir)
        self.assertEqual(machine.listdir(), [])

    def test_a_process_never_reaches_a_later_command_with_its_id(self):
        machine, command = self.machine, ["sh", "-c", "echo up; exec sleep 999"]
        # Ids then repeat after a restore, as they do after a boot under an earlier release's init.
        rewind = ["sh", "-c", "echo 4999 >/proc/sys/kernel/ns_last_pid"]
        checkpoint, earlier = machine.checkpoint(), {}
        for _ in range(20):
            self.assertEqual(machine.exec(rewind, user="root").exit_code, 0)
            if (later := machine.start(command)).pid in earlier:
                break
            earlier[later.pid] = later, (found := machine.process(later.pid))
            found.kill()
            machine.restore(checkpoint)
        for old in earlier[later.pid]:
            self.assertRaises(NotFound, old.kill)
            self.assertRaises(NotFound, old.wait)
        self.assertIn(later.pid, [it["pid"] for it in machine.processes() if it["running"]])

    def test_a_command_that_has_begun_is_in_doubt_whatever_fails_later(self):
        self.machine.exec(["true"])
        limits = []
        with Roost(lossy_proxy(limits), retry_s=0) as roost:
            status = self.machine.status()
            limits += [5000, *[0] * 9]
            with self.assertRaises(RoostError) as failure:
                type(self.machine)(roost._hosts, status).exec(["seq", "99999"])
        self.assertTrue(failure.exception.in_doubt)

    def test_a_forked_worker_has_connections_of_its_own(self):
        def port():
            return self.roost._hosts.send("GET", "/healthz").extensions["network_stream"].get_extra_info("client_addr")[1]

        parents, forking = port(), multiprocessing.get_context("fork")
        worker = forking.Process(target=lambda: os._exit(port() == parents))
        worker.start()
        worker.join()
        self.assertEqual(worker.exitcode, 0)

    def test_a_cancelled_wait_loses_no_output_and_says_that_it_has_left(self):
        async def run():
            async with AsyncRoost() as roost:
                machine, began, sent = await roost.machine(self.machine.name), asyncio.Event(), []
                process = await machine.start(["sh", "-c", "echo began; until rm go 2>&-; do sleep 0.1; done; echo on"])

                async def note(request):
                    sent.append(request.url.path.rsplit("/")[-1])

                async def on_output(_):
                    began.set()

                roost._hosts.http.event_hooks["request"].append(note)
                waiting = asyncio.create_task(process.wait(on_output=on_output))
                await began.wait()
                waiting.cancel()
                await asyncio.wait([waiting])
                self.assertEqual(sent[-1], "acknowledge")
                await machine.write("go", "")
                return [*await asyncio.gather(process.wait(), process.wait()), await process.wait()]

        self.assertEqual([(it.stdout, it.truncated) for it in asyncio.run(run())], [("began\non\n", False)] * 3)
        self.assertEqual(_command("", None, None, None, None, None)["timeout_s"], 0)


if __name__ == "__main__":
    unittest.main()
