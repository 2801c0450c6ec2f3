"""`token-scope`: POSTs that wait in a host's queue do not reach the guest once that host has revoked their token."""

import time

from rig import Fleet, given, verdict
from setups import TRIGGER, ask, in_background, linux_server, step

# A busy guest is given only a few requests at a time, and those cannot be called back.
POSTS, IN_THE_GUEST_AT_MOST = 70, 9


def post_all():
    calls = []
    for _ in range(POSTS):
        calls.append(in_background(fleet.call, "POST", "/spin/50", to="m", token=token["token"]))
        time.sleep(0.002)
    time.sleep(0.05)
    return calls


with Fleet(linux=True) as fleet:
    linux_server(fleet)
    for _ in range(15):
        ask(fleet, "/spin/50")
    token = step(fleet, "POST", "/v1/tokens", {"machines": ["m"]}).json
    calls = post_all() if TRIGGER else []
    revoked_at = step(fleet, "DELETE", f"/v1/tokens/{token['id']}").done
    given(ask(fleet, "/", token=token["token"]).status == 401, "the token is still good")
    # The control sends its POSTs only now, so that none of them waits in the queue.
    replies = [it.result() for it in calls or post_all()]
    time.sleep(3)
    answered = sum(it.status == 200 and it.done < revoked_at for it in replies)
    reached = int(step(fleet, "GET", "/", to="m").body)
    verdict(
        reached <= answered + IN_THE_GUEST_AT_MOST,
        f"{answered} POSTs had been answered at the revocation, and {reached} reached the guest",
    )
