"""`file-whole`: a file with two names is all old or all new, though its guest crashes during an upload onto it."""

from rig import Fleet, given, verdict
from setups import MACHINE, TRIGGER, in_background, linux_machine, run, step

SIZE = 8 << 20

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 1)
    # The agent is throttled, so that its copy is still under way when the guest is ended.
    throttle = "echo 1000 10000 >/sys/fs/cgroup/machine/agent/cpu.max"
    made = run(fleet, f"head -c {SIZE} /dev/zero >/f && ln /f /g && chattr +S /f && sync && {throttle}", user="root")
    given(made["exit_code"] == 0, f"no file: {made}")
    upload = in_background(fleet.call, "PUT", f"{MACHINE}/files?path=/f&user=root", b"n" * SIZE, timeout=200)
    # The agent is stopped once its first bytes are on the disk, and the guest then crashes.
    stop = "echo 1 >/sys/fs/cgroup/machine/agent/cgroup.freeze; sync; echo c >/proc/sysrq-trigger; reboot -f"
    watch = f'until [ "$(head -c 1 /f)" = n ]; do sleep 0.02; done; {stop if TRIGGER else "true"}'
    fleet.call("POST", f"{MACHINE}/exec", {"script": watch, "user": "root", "timeout_s": 0}, timeout=60)
    upload.result()
    step(fleet, "POST", f"{MACHINE}/reboot?force=true")
    new = int(run(fleet, "tr -cd n </g | wc -c", user="root")["stdout"])
    verdict(new in (0, SIZE), f"{new} of its {SIZE} bytes are new")
