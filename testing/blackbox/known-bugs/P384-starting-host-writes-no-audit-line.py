"""A project's call that a starting host refuses must leave an audit line, as every other call does."""

import time

from rig import Fleet, Proxy, given, until, verdict

with Fleet() as fleet:
    fleet.start_host(1)
    fleet.insist("POST", "/v1/projects", {"name": "acme"})
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    slow = Proxy()
    slow.rule = lambda method, path, body, send: time.sleep(0.3) or send()
    fleet.start_host(0, endpoint=slow.endpoint, wait=False)
    until(lambda: fleet.exchange(0, "GET", "/healthz").status > 0, 60, 0.01)
    reply = fleet.call("POST", "/v1/machines", {"name": "m"}, via=0, token=token)
    given(b"this host is starting" in reply.body, f"the host said {reply}")
    line = f"audit request={reply.headers['roost-request-id']}"
    verdict(until(lambda: line in fleet.log(0), 10), f"the log is to have a line for {reply}")
