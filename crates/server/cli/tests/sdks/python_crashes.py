"""E2B's Python SDK, unmodified, while hosts crash.

Run by tests/e2e/linux/e2b.rs, which crashes the host whose name is printed. HOSTS has their addresses.
"""

import contextlib
import json
import os
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import e2b
from e2b import Sandbox, SandboxState
from python_sdk import Case, every, is_asleep, out, roost, until

HOSTS = json.loads(os.environ["HOSTS"])


@contextlib.contextmanager
def crashed(host):
    input(f"{host}\n")
    try:
        yield
    finally:
        input("\n")


def through(address):
    return {"api_url": f"http://{address}", "sandbox_url": f"http://{address}"}


def owner_and_others(name):
    owner = roost.get(f"/v1/machines/{name}").json()["host"]
    return owner, *(host for host in HOSTS if host != owner)


def is_rescued(sandbox, crashed_host):
    survivor = next(address for host, address in HOSTS.items() if host != crashed_host)
    machine = roost.get(f"http://{survivor}/v1/machines/{sandbox.sandbox_id}").json()
    return machine.get("host") not in [None, crashed_host]


def balancer(*hosts):
    """The address of a load balancer, which gives each connection to the first host that takes it."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while client := listener.accept()[0]:
            for host in hosts:
                with contextlib.suppress(OSError):
                    server = socket.create_connection(HOSTS[host].split(":"))
                    for ends in [(client, server), (server, client)]:
                        threading.Thread(target=copy, args=ends, daemon=True).start()
                    break

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


class Crashes(Case):
    def assert_fails_but_not_as_killed(self, call):
        with self.assertRaises(Exception) as failed:
            call()
        self.assertNotIsInstance(failed.exception, e2b.SandboxNotRunningException)

    def assert_runs_on(self, sandbox, crashed_host):
        """It counts as running before its rescue and after it, though nothing has woken it."""
        while not is_rescued(sandbox, crashed_host):
            self.assertTrue(sandbox.is_running())
            time.sleep(0.1)
        self.assertTrue(sandbox.is_running())

    def test_the_owner_crashes(self):
        name = self.create().sandbox_id
        owner, other, _ = owner_and_others(name)
        sandbox = Sandbox.connect(name, **through(HOSTS[other]))
        handle = sandbox.commands.run("sleep 1000", background=True)
        with crashed(owner):
            self.assert_fails_but_not_as_killed(handle.wait)
            self.assert_runs_on(sandbox, owner)
            self.assertEqual(sandbox.get_info().state, SandboxState.RUNNING)
            listed = every(Sandbox.list(**through(HOSTS[other])))
            self.assertEqual([it.state for it in listed], [SandboxState.RUNNING])
            self.assertRaisesRegex(e2b.SandboxException, "may have gone back", sandbox.pause)
            self.assertFalse(sandbox.is_running())
            sandbox.connect()
            self.assertEqual((sandbox.pause(), sandbox.is_running()), (True, False))
            self.assertEqual(out(sandbox, "echo back"), "back\n")

    def test_the_owner_of_a_machine_with_no_timeout_crashes(self):
        self.crash_the_owner_of_a_machine(idle_timeout_ms=0)

    def test_the_owner_of_a_machine_that_no_record_shows_to_be_running_crashes(self):
        self.crash_the_owner_of_a_machine(idle_timeout_ms=600_000)

    def crash_the_owner_of_a_machine(self, idle_timeout_ms):
        made = roost.post("/v1/machines", json={"image": "base", "idle_timeout_ms": idle_timeout_ms})
        name = made.raise_for_status().json()["name"]
        self.addCleanup(Sandbox.kill, name)
        owner, other, _ = owner_and_others(name)
        sandbox = Sandbox.connect(name, **through(HOSTS[other]))
        handle = sandbox.commands.run("head -c1; touch fed; sleep 1000", background=True, stdin=True)
        # This call is unanswered at the crash, since the command stops reading.
        feeding = ThreadPoolExecutor().submit(handle.send_stdin, "x" * 200_000)
        until("the call has arrived", lambda: sandbox.files.exists("fed"))
        with crashed(owner):
            self.assert_fails_but_not_as_killed(feeding.result)
            until("it is rescued", lambda: is_rescued(sandbox, owner))
            self.assert_fails_but_not_as_killed(handle.wait)
            self.assertEqual(out(sandbox, "echo back"), "back\n")

    def test_the_host_that_the_client_talks_to_crashes(self):
        name = self.create().sandbox_id
        for entry_is_owner in [False, True]:
            owner, other, third = owner_and_others(name)
            entry = owner if entry_is_owner else other
            sandbox = Sandbox.connect(name, **through(balancer(entry, third)))
            handle = sandbox.commands.run("head -1", background=True, stdin=True)
            with crashed(entry):
                self.assert_fails_but_not_as_killed(handle.wait)
                self.assert_runs_on(sandbox, entry)
                self.assertEqual(out(sandbox, "echo back"), "back\n")
                self.assertEqual(sandbox.commands.kill(handle.pid), not entry_is_owner)

    def test_a_paused_sandbox_stays_paused(self):
        name = self.create().sandbox_id
        owner, other, _ = owner_and_others(name)
        sandbox = Sandbox.connect(name, **through(HOSTS[other]))
        sandbox.pause()
        with crashed(owner):
            # No host can know that it was not woken just before the crash.
            self.assertRaisesRegex(Exception, "may have been running", sandbox.is_running)
            self.assertTrue(is_asleep(sandbox))

    def test_a_sandbox_that_roost_suspends_is_paused_whatever_its_timeout(self):
        sandbox = self.create()
        roost.post(f"/v1/machines/{sandbox.sandbox_id}/suspend").raise_for_status()
        self.assertEqual((sandbox.is_running(), is_asleep(sandbox)), (False, True))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
