"""What each end of a stream does, inside the guest and outside. It notes in a file what it has seen.

An end waits at the gate "begin" until all are open, since a host does not let a stream stall for long.
It goes as far as its stream's point, and waits at the gate "cut". Then it makes the cut, or else carries on.
A stream's name has all that its ends must know: its kind, its sender, its point, the cut, and the side that makes that.
"""

import fcntl
import time

from ends import PIECE, exactly

FLOW_PAUSE_S = 0.5
NAME_BYTES = 80
PERIOD = 251
PATTERN = bytes(range(PERIOD)) * 300


def note(name, key, value):
    with open("notes", "a") as notes:
        notes.write(f"{(name, key, value)!r}\n")


def shut_gate(name):
    """It opens when what this returns is closed."""
    gate = open(name, "w")
    fcntl.flock(gate, fcntl.LOCK_EX)
    return gate


def wait_at_gate(name):
    with open(name) as gate:
        fcntl.flock(gate, fcntl.LOCK_SH)


def introduce(end, name):
    end.send(name.ljust(NAME_BYTES).encode())
    exactly(end, 1)


def greet(end):
    name = exactly(end, NAME_BYTES).decode().strip()
    end.send(b">")
    return name


def is_time_to_cut():
    with open("cut") as gate:
        try:
            fcntl.flock(gate, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


class Cut(Exception):
    pass


class Player:
    def __init__(self, end, name, side):
        self.end, self.name, self.side, self.count = end, name, side, 0
        self.kind, self.sender, self.point, self.cut, self.cutter = name.split()

    def send_piece(self, size=PIECE):
        self.end.send(PATTERN[self.count % PERIOD : self.count % PERIOD + size])
        self.count += size

    def receive_piece(self):
        data = self.end.receive(1 << 16)
        assert PATTERN.startswith(data, self.count % PERIOD), f"wrong bytes after {self.count}"
        self.count += len(data)
        return data

    def await_cut(self):
        wait_at_gate("cut")
        if self.side == self.cutter:
            if self.side == self.sender and self.cut == "close" and self.end.close_is_finish:
                note(self.name, "total", self.count)
            raise Cut

    def finish_data(self):
        note(self.name, "total", self.count)
        self.end.finish()

    def send(self):
        while self.point == "full" and (room := self.end.room()):
            self.send_piece(room)
        if self.point == "end":
            for _ in range(8):
                self.send_piece()
            self.finish_data()
        note(self.name, "ready", True)
        while self.point == "flowing" and not is_time_to_cut():
            self.send_piece()
            time.sleep(FLOW_PAUSE_S)
        self.await_cut()
        if self.point != "end":
            # Only an error stops a sender whose reader has left. But a command outlives an `exec` that is killed.
            is_endless = self.cutter != "fleet" and (self.kind, self.cut, self.cutter) != ("exec", "reset", "outside")
            total = self.count + 32 * PIECE
            while is_endless or self.count < total:
                self.send_piece()
            self.finish_data()

    def receive(self):
        note(self.name, "ready", True)
        if self.point != "flowing":
            self.await_cut()
        while self.receive_piece():
            if self.side == self.cutter and is_time_to_cut():
                raise Cut
        note(self.name, "total", self.count)


def play_until_leaving(end, name, side, role):
    """A "caller" ends its data before the "answerer" does. Other streams are the same at both ends."""
    player = Player(end, name, side)
    wait_at_gate("begin")
    try:
        if side == player.sender:
            if role == "answerer":
                assert not end.receive(1)
            player.send()
            assert role == "answerer" or not end.receive(1)
        else:
            if role == "caller":
                end.finish()
            player.receive()
            if role != "caller":
                end.finish()
        return "success", end.close
    except Cut:
        return "cut", getattr(end, player.cut)
    except OSError as error:
        return f"error: {error}", end.reset
    except Exception as error:
        return f"wrong: {error!r}", end.reset


def play(end, name, side, role=None):
    outcome, leave = play_until_leaving(end, name, side, role)
    leave()
    note(name, "outcome", outcome)
