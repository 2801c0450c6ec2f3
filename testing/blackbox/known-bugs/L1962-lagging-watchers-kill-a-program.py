#!/usr/bin/env python3
"""A program that keeps within the commands' memory should not be killed. Many watchers of one busy directory get it killed.

Cause: nothing counts the kernel's queues of the watchers in crates/guest/agent/src/files/watch.rs.
"""

from rig import Fleet, given, verdict

WATCHERS = 64
# The program holds 120 MiB of the 154 that commands may have, and the files are made until it has died.
SCRIPT = """
dd if=/dev/zero bs=120M count=1 iflag=fullblock of=>(head -c 1 >ready; exec sleep 999 2>&-) >&- 2>&- & program=$!
until test -s ready; do kill -0 $program || exit 1; sleep 0.2; done
cd watched
for batch in $(seq 32); do
    seq -f "$batch-%0240g" 250 | xargs touch
    kill -0 $program || { echo "killed after $((batch * 250)) files"; exit; }
done
echo alive
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.cli("create", "m", "--image", "base").returncode == 0, "create")
    given(fleet.sh("m", "mkdir watched").returncode == 0, "no directory")
    for _ in range(WATCHERS):
        reply = fleet.insist("POST", "/filesystem.Filesystem/CreateWatcher", {"path": "watched"}, to="49983-m")
        given(reply.status == 200, f"no watcher: {reply}")
    done = fleet.sh("m", SCRIPT, timeout=400)
    outcome = done.stdout.strip()
    given(outcome.startswith(("alive", "killed")), f"the script failed: {done.stderr}")
    verdict(outcome == "alive", f"beside {WATCHERS} watchers, the program was {outcome}")
