"""The guest's end of a stream that is a command's input and output."""

import os
import signal

from ends import Stdio
from play import greet, note, play_until_leaving

os.chdir(os.path.dirname(__file__))
name = greet(Stdio())


def hang_up(*_):
    note(name, "outcome", "error: SIGHUP")
    os._exit(1)


signal.signal(signal.SIGHUP, hang_up)
outcome, leave = play_until_leaving(Stdio(), name, "inside", "answerer")
note(name, "outcome", outcome)
leave()
