"""The role of a computer with one of the bucket's servers."""

import json
import signal

from .fleet import BUCKET_PORT, get
from .processes import Program
from .role import Role

ADDRESS = f"127.0.0.1:{BUCKET_PORT}"


class Bucket(Role):
    def up(self):
        self.server, self.totals = Program(self.scratch, "bucket"), {}
        self.programs = [self.server]
        if not self.server.pid():
            self.server.start(
                [self.args.binary, "bucket", "--listen", f"0.0.0.0:{BUCKET_PORT}"]
                + ["--dir", self.scratch / "bucket", "--get-ms=25", "--put-ms=50"]
                + self.args.bucket_arg
            )

    def begin(self, phase):
        if phase.kind == "freeze":
            self.server.signal(signal.SIGSTOP)

    def end(self, phase):
        self.server.signal(signal.SIGCONT)

    def sample(self):
        if not self.server.pid():
            self.trouble(f"the bucket's server has ended: {self.server.last_words()}")
        if not (stats := get(ADDRESS, "/_stats")):
            return {}
        before, self.totals = self.totals, json.loads(stats)
        return {"counters": {name: it - before.get(name, it) for name, it in self.totals.items()}}


def status(scratch):
    stats = get(ADDRESS, "/_stats")
    if not stats:
        return f"the bucket is not answering: {Program(scratch, 'bucket').last_words()}"
    return f"the bucket holds {json.loads(stats)['stored_bytes'] / 1e9:.1f} GB"
