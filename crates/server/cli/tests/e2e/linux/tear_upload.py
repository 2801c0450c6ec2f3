"""Makes a file with two names, and stops or kills the agent while that is overwriting it."""

import os
import signal
import sys
import time

directory, is_crash = sys.argv[1:]
SIZE = 33 << 20
os.chdir(directory)
file = os.open("file", os.O_CREAT | os.O_RDWR)
os.truncate(file, SIZE)
os.link("file", "other")
agent = os.getppid()
# The agent cannot run on while this has anything to do.
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
open("/run/ready", "w").close()
while os.pread(file, 1, 0) != b"n":
    time.sleep(0.005)
os.kill(agent, signal.SIGSTOP)
os.fsync(file)
assert os.fstat(file).st_size == SIZE
if is_crash == "false":
    os.kill(agent, signal.SIGKILL)
with open("/dev/console", "w") as console:
    print("torn", directory, is_crash, file=console)
