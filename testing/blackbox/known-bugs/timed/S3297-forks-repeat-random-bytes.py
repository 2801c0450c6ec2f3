"""Two forks of a running server should not draw the same bytes from OpenSSL, which reseeds only now and then."""

from rig import Fleet, verdict
from setups import MACHINE, linux_server, step

with Fleet(linux=True) as fleet:
    linux_server(fleet)
    step(fleet, "GET", "/random", to="m")
    for name in "ab":
        step(fleet, "POST", f"{MACHINE}/fork", {"name": name})
    drawn = [step(fleet, "GET", "/random", to=name).body.decode() for name in "ab"]
    verdict(drawn[0] != drawn[1], f"the forks drew {drawn}")
