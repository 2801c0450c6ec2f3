"""`drain`: a rolling restart of a busy fleet holds no more than 1% of its requests for over 2 s."""

import time

from rig import Fleet, given, in_parallel, verdict
from setups import MACHINE, TRIGGER, ask, in_background, linux_server, step

NAMES = [f"w{it}" for it in range(18)]

with Fleet(linux=True, host_flags=("--cache-mib", "600")) as fleet:
    linux_server(fleet, 3)
    step(fleet, "POST", f"{MACHINE}/suspend")
    for name in NAMES:
        step(fleet, "POST", f"{MACHINE}/fork", {"name": name})
        step(fleet, "GET", "/spin/50", to=name)
    waits, is_over = [], False

    def client(name):
        while not is_over:
            began = time.monotonic()
            while ask(fleet, "/spin/50", name).status != 200 and time.monotonic() - began < 30:
                time.sleep(0.1)
            waits.append(time.monotonic() - began)
            time.sleep(0.5)

    clients = in_background(in_parallel, client, NAMES)
    time.sleep(10)
    given(max(waits) < 2, "requests stalled with no restart")
    waits.clear()
    for host in range(3):
        given(not TRIGGER or fleet.terminate(host) == 0 and fleet.start_host(host), "a host did not restart")
        time.sleep(2)
    is_over = True
    clients.result()
    p99 = sorted(waits)[len(waits) * 99 // 100]
    verdict(p99 <= 2, f"the p99 of {len(waits)} requests was {p99:.1f} s")
