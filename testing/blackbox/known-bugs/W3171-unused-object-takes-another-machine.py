"""An SDK's object that is first used after a restore should not delete another machine of its name."""

from rig import PORT, TOKEN, Fleet, given, verdict
from roost import Roost

with Fleet() as fleet:
    fleet.start(1)
    given(fleet.cli("export", fleet.dir / "backup.tar", *fleet.store).returncode == 0, "no export")
    unused = Roost(f"http://{fleet.ip(0)}:{PORT}", TOKEN).create(name="m", image="probe")
    fleet.kill(0)
    fleet.store[1] = "s3://roost/restored"
    given(fleet.cli("import", fleet.dir / "backup.tar", *fleet.store).returncode == 0, "no import")
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m"}).status == 201, "no second machine")
    unused.delete()
    status = fleet.insist("GET", "/v1/machines/m").status
    verdict(status == 200, f"the other machine's status is {status}")
