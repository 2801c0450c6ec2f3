#!/usr/bin/env python3
"""`roost cp` should keep a private file private. An account that has made its directory and its name under /volume gets it.

Cause: `may_be_planted` in crates/guest/agent/src/files/transfer.rs trusts that file, so the copy keeps its owner.
"""

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 256}).status == 201, "volume")
    given(fleet.cli("create", "m", "--image", "base", "--volume", "v").returncode == 0, "create")
    (fleet.dir / "key").write_text("secret")
    (fleet.dir / "key").chmod(0o600)

    def as_nobody(script):
        return fleet.cli("exec", "-u", "nobody", "m", "--", "sh", "-c", script)

    given(as_nobody("mkdir -m 777 /volume/keys && touch /volume/keys/planted").returncode == 0, "plant")
    given(fleet.cli("cp", fleet.dir / "key", "m:/volume/keys/fresh").returncode == 0, "copy to a new name")
    given("Permission denied" in as_nobody("cat /volume/keys/fresh").stderr, "a copy with a new name is not private")
    copied = fleet.cli("cp", fleet.dir / "key", "m:/volume/keys/planted")
    seen = as_nobody("ls -l /volume/keys/planted; cat /volume/keys/planted").stdout
    given("planted" in seen, "no listing")
    verdict("secret" not in seen, f"cp exited with {copied.returncode}, and the account nobody sees {seen!r}")
