"""Opens every kind of stream to `vole`, in each direction and as far as each point, has all cut, and judges their ends.

Its arguments are the binary, the cut, the side that makes it, and the process and the directory of the internet.
If the fleet is to make the cut, this prints a line when it is time, and reads one when it is done. See ../cuts.rs.
"""

import ast
import compileall
import ctypes
import itertools
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from py_compile import PycInvalidationMode
from select import POLLOUT
from threading import Lock, Thread

from ends import PIECE, Grpc, Http1, Http2, Socket, WebSocket, exactly, is_ready
from play import PATTERN, greet, introduce, play, shut_gate

ROOST, CUT, CUTTER, INTERNET_PID, INTERNET_DIRECTORY = sys.argv[1:]
OPENED_OUTSIDE = "tunnel", "tunnel-on-stdio", "ssh-session", "ssh-local-forward", "exec", "grpc", "websocket"
OPENED_INSIDE = "ssh-remote-forward", "intercepted-http1", "intercepted-http2"
OTHER = {"outside": "inside", "inside": "outside"}
POINTS = (
    "start",  # Nothing has been sent.
    "flowing",  # Data is sent and read all through the cut.
    "full",  # The reader has paused, and the sender has no more room.
    "end",  # All has been sent and ended, and none has been read.
)
# Only a failing test waits so long for the next note.
PATIENCE_S = 90
FILE = PATTERN * 8
children = []


def names(kinds):
    return [" ".join([*it, CUT, CUTTER]) for it in itertools.product(kinds, OTHER, POINTS)]


def complaint(name, seen):
    """The rule. `seen` has the notes of each side's end. A sender's total is noted only if it ends its data."""
    kind, sender, point, _, _ = name.split()
    outcomes = {side: it.get("outcome", "waiting").split(":")[0] for side, it in seen.items()}
    reader = OTHER[sender]
    sent, received = seen[sender].get("total"), seen[reader].get("total")
    if "wrong" in outcomes.values():
        return "an end was given what nobody had sent"
    # A command outlives an `exec` that is killed or has failed, and waits for another to attach.
    may_wait = kind == "exec" and CUT != "close" and outcomes["outside"] in ("cut", "error")
    if "waiting" in outcomes.values() and not may_wait:
        return "an end was told nothing"
    # SSH has no message that resets one channel, so OpenSSH closes its socket. See W1250.
    if kind.endswith("forward") and (CUT, CUTTER) == ("reset", "inside"):
        return None
    if received not in (None, sent):
        return "a break looked like the end"
    # An answer is confirmed by nobody. And as in TCP, a reader's close may be taken for the end of its own data.
    is_answer = kind.startswith(("ssh-session", "exec", "grpc") if sender == "inside" else "intercepted")
    if outcomes[sender] == "success" and received is None and not is_answer and (CUT, CUTTER) != ("close", reader):
        return "the sender was not told of the loss"
    is_sound = CUT == "nothing" or (CUT, kind) == ("drain", "exec")
    # Whoever closes a call before its answer has given it up.
    is_given_up = kind.startswith(("grpc", "intercepted")) and not is_answer
    has_ended_well = (CUT, CUTTER) == ("close", sender) and sent is not None and not is_given_up
    if (is_sound and set(outcomes.values()) != {"success"}) or (has_ended_well and received is None):
        return "a success looked like a break"


def start(function, *arguments):
    Thread(target=function, args=arguments, daemon=True).start()


def inside(script, *flags):
    words = [ROOST, "exec", "vole", "--url", os.environ["SURVIVOR_URL"], "--cwd", "cuts", *flags, "--", "sh", "-c", script]
    return subprocess.run(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=True).stdout


class Child:
    """A program's input and output. That has ended well only if the program then exits with 0."""

    close_is_finish = True

    def __init__(self, *words):
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(words, stdin=pipe, stdout=pipe, bufsize=0, start_new_session=True)
        self.send, self.finish = self.process.stdin.write, self.process.stdin.close
        children.append(self)

    def room(self):
        return PIECE if is_ready(self.process.stdin, POLLOUT) else 0

    def receive(self, most):
        if not (data := self.process.stdout.read(most)):
            self.finish()
            if code := self.process.wait():
                raise OSError(f"it exited with {code}")
        return data

    def close(self):
        self.finish()
        self.process.stdout.close()

    def reset(self):
        with suppress(ProcessLookupError):
            if self.process.returncode is None:
                os.killpg(self.process.pid, signal.SIGKILL)


class Forwarded(Socket):
    """OpenSSH closes its sockets in good order whatever has happened, so only its exit tells of a break."""

    turn = Lock()

    def receive(self, most):
        if not (data := super().receive(most)):
            with self.turn:
                if forwarder.process.returncode is not None:
                    raise OSError("ssh has exited")
                forwarder.send(b"?")
                exactly(forwarder, 1)
        return data


class Sftp:
    """A copy by OpenSSH's `sftp`, which is stopped once the first bytes are in their file. It has no other point."""

    def __init__(self, verb):
        Path(verb).write_text(f"{verb} cuts/file cuts/copy\n")
        self.verb, self.child = verb, Child("sftp", "-qF", "config", "-B1024", "-R1", "-b", verb, "vole.roost")
        wait = "until [ -s copy ]; do sleep 0.05; done"
        inside(wait) if verb == "put" else subprocess.run(["sh", "-c", wait], cwd="cuts", check=True)
        self.child.process.send_signal(signal.SIGSTOP)

    def complaint(self):
        code = self.child.process.wait(PATIENCE_S)
        copy = inside("cat copy") if self.verb == "put" else Path("cuts/copy").read_bytes()
        has_failed_rightly = code != 0 and CUT != "nothing" and FILE.startswith(copy)
        if (code, copy) != (0, FILE) and not has_failed_rightly:
            return f"sftp {self.verb} exited with {code}, and copied {len(copy)} of {len(FILE)} bytes"


def call(name):
    kind, role = name.split()[0], None
    if kind in ("ssh-session", "exec"):
        end, role = Child(ROOST, kind.split("-")[0], "vole", "--", "python3", "-S", "cuts/command.py"), "caller"
    elif kind == "tunnel":
        end = Socket(connect(proxy_address))
    elif kind == "tunnel-on-stdio":
        end = Child(ROOST, "proxy", "vole", "7000")
    elif kind == "ssh-local-forward":
        end = Forwarded(connect("127.0.0.1:7000"))
    else:
        port, protocol, role = (7002, Grpc, "caller") if kind == "grpc" else (7001, WebSocket, None)
        headers = {"host": f"{port}-vole.localhost", "roost-token": os.environ["ROOST_TOKEN"]}
        end = protocol(Socket(connect(os.environ["ROOST_URL"].removeprefix("http://"))), headers)
    introduce(end, name)
    start(play, end, name, "outside", role)


def connect(address):
    return socket.create_connection(address.split(":"))


def answer_forwarded(connection):
    end = Forwarded(connection)
    play(end, greet(end), "outside")


def answer_intercepted(connection):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(f"{INTERNET_DIRECTORY}/cert.pem", f"{INTERNET_DIRECTORY}/key.pem")
    tls.set_alpn_protocols(["h2", "http/1.1"])
    connection = tls.wrap_socket(connection, server_side=True)
    end = (Http2 if connection.selected_alpn_protocol() == "h2" else Http1)(Socket(connection))
    play(end, greet(end), "outside", "answerer")


def accept(listener, answer):
    while True:
        start(answer, listener.accept()[0])


def listen_in_the_internet():
    """This moves its thread into that network namespace."""
    with open(f"/proc/{INTERNET_PID}/ns/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    return socket.create_server(("203.0.113.2", 443))


def read_notes():
    seen = defaultdict(lambda: {side: {} for side in OTHER})
    for side, text in ("inside", inside("cat notes").decode()), ("outside", Path("notes").read_text()):
        for name, key, value in map(ast.literal_eval, text.split("\n")[:-1]):
            seen[name][side].setdefault(key, value)
    return seen


def wait_until_none(complain, among):
    """Fails once the notes have not changed for a long time, or can change no more."""
    last, since = None, time.monotonic()
    while True:
        seen = read_notes()
        found = {name: why for name in among if (why := complain(name, seen[name]))}
        if not found:
            return
        if seen != last:
            last, since = seen, time.monotonic()
        is_final = all("outcome" in it for name in found for it in seen[name].values())
        if is_final or time.monotonic() > since + PATIENCE_S:
            lines = [f"{name}: {why}: {seen[name]}" for name, why in found.items()]
            sys.exit("\n".join([inside("cat log").decode(), *lines]))
        time.sleep(1)


def lacks(key, *sides):
    return lambda _, seen: not all(key in seen[side] for side in sides) and f"no note of {key!r}"


def install():
    shutil.copytree(Path(__file__).parent, "cuts")
    for package in map(__import__, ["h2", "hpack", "hyperframe"]):
        shutil.copytree(package.__path__[0], f"cuts/{package.__name__}")
    # An emulated guest is slow to compile.
    compileall.compile_dir("cuts", quiet=1, force=True, invalidation_mode=PycInvalidationMode.UNCHECKED_HASH)
    Path("cuts/file").write_bytes(FILE)
    subprocess.run([ROOST, "cp", "cuts", "vole:"], stdout=sys.stderr, check=True)
    inside("mkfifo go-begin go-cut; touch notes")
    Path("notes").touch()


try:
    install()
    begin, gate, everything = shut_gate("begin"), shut_gate("cut"), names(OPENED_OUTSIDE + OPENED_INSIDE)
    Path("config").write_bytes(subprocess.check_output([ROOST, "ssh-config"]))
    with ThreadPoolExecutor() as pool:
        far = pool.submit(listen_in_the_internet).result()
    start(accept, far, answer_intercepted)
    start(accept, socket.create_server(("127.0.0.1", 7003)), answer_forwarded)
    forwarder = Child("ssh", "-F", "config", "-L7000:127.0.0.1:7000", "-R7003:127.0.0.1:7003", "vole.roost", "echo; cat")
    exactly(forwarder, 1)
    proxy = Child(ROOST, "proxy", "vole", "7000", "--listen", "127.0.0.1:0")
    proxy_address = proxy.process.stdout.readline().split()[0].decode()
    inside(f"exec python3 server.py {' '.join(map(repr, names(OPENED_INSIDE)))} >log 2>&1", "--detach")
    wait_until_none(lacks("ready", "inside"), ["server"])
    for name in names(OPENED_OUTSIDE):
        call(name)
    copies = [Sftp("put"), Sftp("get")]
    begin.close()
    inside(": >go-begin")
    wait_until_none(lacks("ready", *OTHER), everything)

    ending = signal.SIGTERM if CUT == "close" else signal.SIGKILL
    if CUTTER == "fleet":
        print(flush=True)
        input()
    elif CUTTER == "outside":
        if CUT == "reset":
            # OpenSSH would pass a reset of its socket on as the end of the data.
            forwarder.reset()
            forwarder.process.wait()
        gate.close()
        for it in copies:
            it.child.process.send_signal(ending)
    else:
        inside(f": >go-cut; kill -{ending} $(pgrep -f 'guest-ssh sft[p]') || true")
    if CUTTER != "fleet":
        wait_until_none(lacks("outcome", CUTTER), everything)

    gate.close()
    if CUTTER != "inside":
        inside(": >go-cut")
    for it in copies:
        it.child.process.send_signal(signal.SIGCONT)
    wait_until_none(complaint, everything)
    sys.exit("\n".join(filter(None, map(Sftp.complaint, copies))) or None)
finally:
    for child in children:
        child.reset()
