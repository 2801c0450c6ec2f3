"""Readers of every kind, for the end-to-end test that has them meet faults in the machine `vole`.

This prints a line once all are reading. The fault is over when its input ends, and it then prints what each has had.
"""

import json
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from roost import Output, Process, Result, Roost, RoostError

WANTED = b"began\n" + "".join(f"{it + 1}\n" for it in range(400_000)).encode()
SLOW_BYTES_PER_S = 50_000
GATE = uuid.uuid4().hex
COMMAND = ["sh", "-c", f"echo began; until [ -e {GATE} ]; do sleep 0.5; done; seq 400000"]
roost, begun, is_over = Roost(), threading.Semaphore(0), threading.Event()
Take = Callable[[Output], None]


def record(kind: str, read: Callable[[Take], Result | None]) -> dict[str, object]:
    got = bytearray()

    def take(piece: Output) -> None:
        if not got:
            begun.release()
        got.extend(piece.data)
        if kind != "quick":
            is_over.wait(len(piece.data) / SLOW_BYTES_PER_S if kind == "slow" else None)

    try:
        result = read(take)
        end = "truncated" if result and result.truncated else "whole" if got == WANTED else "cut short"
    except RoostError as error:
        end = f"error: {error!r}"
    is_right = WANTED.endswith(got.removeprefix(b"began\n")) if end == "truncated" else WANTED.startswith(got)
    return {"kind": kind, "bytes": len(got), "is_right": is_right, "end": end}


def execute(take: Take) -> Result:
    return roost.machine("vole").exec(COMMAND, timeout_s=0, on_output=take)


def follow(process: Process) -> Callable[[Take], None]:
    def read(take: Take) -> None:
        for piece in process.output():
            take(piece)

    return read


def leave_and_come_back(take: Take) -> Result:
    process = roost.machine("vole").start(COMMAND)
    take(next(process.output()))
    return process.wait(on_output=take)


machine = roost.machine("vole")
shared = machine.start(COMMAND)
readers = [
    ("slow", execute),
    ("paused", execute),
    ("cancelled", leave_and_come_back),
    ("quick", follow(shared)),
    ("slow", follow(machine.process(shared.pid))),
]
with ThreadPoolExecutor(len(readers)) as pool:
    records = [pool.submit(record, *it) for it in readers]
    for _ in readers:
        begun.acquire()
    machine.write(GATE, "")
    time.sleep(3)
    print("reading", flush=True)
    sys.stdin.read()
    is_over.set()
print(json.dumps([it.result() for it in records]))
