"""A machine that is made in the dashboard gets a row, however many have come and gone while its list was open."""

from rig import Fleet, in_parallel, verdict
from setups import TRIGGER, dashboard, step


def create(name):
    step(fleet, "POST", "/v1/machines", {"name": name, "memory_mib": 1, "disk_mib": 1})


def has_row(name):
    for _ in range(20):
        if page.locator("#machines").get_by_role("link", name=name, exact=True).count():
            return True
        page.wait_for_timeout(500)
    return False


with Fleet() as fleet:
    fleet.start(1)
    create("first")
    with dashboard(fleet) as page:
        for batch in range(12 if TRIGGER else 1):
            names = [f"job-{batch}-{it}" for it in range(12)]
            in_parallel(create, names)
            has_row(names[-1])
            in_parallel(lambda name: step(fleet, "DELETE", f"/v1/machines/{name}"), names)
            page.wait_for_timeout(2000)
        page.get_by_label("New machine's name").fill("wanted")
        page.get_by_label("New machine's name").press("Enter")
        page.wait_for_timeout(3000)
        step(fleet, "GET", "/v1/machines/wanted")
        is_shown = has_row("wanted")
    verdict(is_shown, f"the new machine exists, and has {'a' if is_shown else 'no'} row")
