#!/usr/bin/env python3
"""A job in the background should delay its command's end by 2 s at most. One whose input is a spent pipe delays it by 10 s.

Cause: `unread_by_filter` in crates/guest/agent/src/commands/drain.rs takes that job for a filter.
"""

from rig import Fleet, given, now, verdict

START_SERVER = "echo password | env --default-signal=INT sleep 999 & until grep -qx sleep /proc/$!/comm; do sleep 0.1; done"
# A busy computer only makes the wait longer, so it cannot hide the bug.
LIMIT_S = 8

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.cli("create", "m", "--image", "base").returncode == 0, "create")
    given(fleet.sh("m", "env --default-signal=INT true").returncode == 0, "warm up")
    began = now()
    given(fleet.sh("m", START_SERVER).returncode == 0, "no server")
    took_s = now() - began
    verdict(took_s < LIMIT_S, f"the command took {took_s:.1f} s to end")
