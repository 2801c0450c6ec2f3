"""`x-exec-result`: a script's exit code is its own, also in an account that has Debian's `.bash_logout`."""

from rig import Fleet, given, verdict
from setups import TRIGGER, linux_machine, run

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 1)
    made = run(fleet, "useradd --create-home ada" + ("" if TRIGGER else " && rm ~ada/.bash_logout"), user="root")
    given(made["exit_code"] == 0, f"no account: {made}")
    code = run(fleet, "set -e; exit 0", user="ada")["exit_code"]
    verdict(code == 0, f"`exit 0` gave {code}")
