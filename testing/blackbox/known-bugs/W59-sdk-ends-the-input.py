#!/usr/bin/env python3
"""`roost exec` does not exit with 0 if its input was lost.

A pipe that is slow to begin feeds `cat` through `roost exec --attach`. Before its first byte another client closes the command's input, as E2B's `close_stdin` does.
With CONTROL=1 nobody does.
"""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    env = {**os.environ, **SECRETS, "ROOST_URL": f"http://{fleet.ip(0)}:{PORT}"}
    start = lambda *words: subprocess.Popen([ROOST, "exec", "m", *words], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    first = start("--", "sh", "-c", "echo $$; cat > dump")
    pid = int(first.stdout.readline())
    first.kill(), first.wait()
    feeder = start("--attach", str(pid), "--offset", "0")
    given(feeder.stdout.readline(), "the second client got nothing")
    if not os.environ.get("CONTROL"):
        headers = {"E2b-Sandbox-Id": "m", "X-Access-Token": TOKEN}
        closed = fleet.exchange(0, "POST", "/process.Process/CloseStdin", {"process": {"pid": pid}}, headers)
        given(closed.status == 200, "the input was not closed")
        until(lambda: feeder.poll() is not None, 20)
    feeder.communicate(b"all the data\n", 60)
    status, dump = feeder.returncode, fleet.sh("m", "cat dump").stdout
    verdict(status != 0 or dump == "all the data\n", f"`roost exec` exited with {status}, and the command got {dump!r}")
