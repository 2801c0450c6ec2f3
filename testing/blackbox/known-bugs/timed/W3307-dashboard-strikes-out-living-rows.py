"""The dashboard strikes a machine out only if it has gone, and not because a burst of new ones sorts before it."""

from rig import Fleet, verdict
from setups import TRIGGER, dashboard, small_probes, step

with Fleet() as fleet:
    fleet.start(1)
    step(fleet, "POST", "/v1/machines", {"name": "zebra"})
    with dashboard(fleet) as page:
        small_probes(fleet, 60 if TRIGGER else 5)
        page.wait_for_timeout(8000)
        struck = page.locator("#machines tr[aria-disabled] a").all_inner_texts()
    verdict(not struck, f"no machine was deleted, and {len(struck)} are struck out, such as {struck[:3]}")
