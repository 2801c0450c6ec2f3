#!/usr/bin/env python3
"""`e2b`: a sandbox's `envs` reach its commands. PATH is the one that an imported image needs, since Docker's settings are dropped.

Create a sandbox with a PATH that has /opt/tool/bin, and run a command as E2B's SDKs do, in `/bin/bash -l -c`. It should have that
PATH. The image's /etc/profile overwrites it, with no word of it in the guide. Other variables arrive, and so does a PATH for
`roost exec`. The same happens to a PATH in the `envs` of one command. E2B's own users report the same of E2B.
"""

from rig import TOKEN, Fleet, given, verdict

PATH = "/opt/tool/bin:/usr/bin:/bin"
with Fleet(linux=True) as fleet:
    fleet.start(1)
    body = {"templateID": "base", "allow_internet_access": False, "envVars": {"PATH": PATH, "OTHER": "kept"}}
    made = fleet.insist("POST", "/v2/sandboxes", body, headers={"X-API-Key": TOKEN})
    given(made.status in (200, 201), f"no sandbox: {made}")
    other, path = fleet.cli(
        "exec", made.json["sandboxID"], "--", "/bin/bash", "-l", "-c", "echo $OTHER $PATH"
    ).stdout.split()
    given(other == "kept", "no variable arrives")
    verdict("/opt/tool/bin" in path.split(":"), f"the sandbox was given PATH={PATH}, and its command has {path}")
