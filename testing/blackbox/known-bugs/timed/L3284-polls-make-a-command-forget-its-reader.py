"""`x-exec-events`: a command keeps a `reader`'s output for 30 s after a break, however often others poll meanwhile."""

import time

from rig import Fleet, given, now, verdict
from setups import MACHINE, TRIGGER, Events, linux_machine, run, step

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 1)
    pid = run(fleet, "mkfifo /tmp/go; read </tmp/go; head -c 4M /dev/zero", detach=True)["pid"]
    output = f"{MACHINE}/processes/{pid}/output?offset=0"
    stream = Events(fleet, "GET", f"{output}&reader=7")
    given(next(iter(stream))["type"] == "start", "the stream did not start")
    stream.cut()
    cut_at = now()
    time.sleep(6)
    for _ in range(80 if TRIGGER else 5):
        step(fleet, "GET", output)
    run(fleet, "echo >/tmp/go")
    time.sleep(6)
    start = next(iter(Events(fleet, "GET", f"{output}&reader=7")))
    given(now() - cut_at < 29, "the reader came back too late")
    verdict(start["offset"] == 0, f"the reader was away for {now() - cut_at:.0f} s, and lost {start['offset']} bytes")
