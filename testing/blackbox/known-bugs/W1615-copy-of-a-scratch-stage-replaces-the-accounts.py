#!/usr/bin/env python3
"""A `FROM scratch` stage should hold only what was copied into it. A copy of all of it replaces the image's accounts.

With CONTROL=1 only /opt is copied.
"""

import os
import re

from rig import Fleet, given, verdict

PATHS = "/opt /opt" if os.environ.get("CONTROL") else "/ /"
# The last step fails either way, which spares the wait for the image.
DOCKERFILE = f"""FROM scratch AS files
COPY tool /opt/
FROM base
COPY --from=files {PATHS}
RUN echo accounts: $(cut -d: -f1 /etc/passwd); false
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    (context / "tool").write_text("inside\n")
    built = fleet.cli("image", "build", "app", "-f", "-", context, input=DOCKERFILE, timeout=400)
    accounts = re.search(r"accounts: (root.*)", built.stdout + built.stderr)
    given(accounts, f"the last step did not run: {built.stderr[-200:]!r}")
    verdict("www-data" in accounts[1].split(), f"the copy succeeded, and the accounts are then: {accounts[1]}")
