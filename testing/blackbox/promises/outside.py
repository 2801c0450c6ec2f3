"""A server that guests and webhooks may reach. Roost lets neither reach a host's own addresses, so it gets a network of its own."""

import subprocess
import sys

ADDRESS = "203.0.113.2"


def serve_outside(program: str, history: int) -> None:
    """Runs a Python program at ADDRESS. It writes a line to standard error once it listens, and its output joins the history."""
    server = subprocess.Popen(
        ["unshare", "--net", sys.executable, "-c", program], stdout=history, stderr=subprocess.PIPE
    )
    server.stderr.readline()
    wiring = f"""set -e; ip link add near type veth peer name far netns {server.pid}
        ip address add 203.0.113.1/24 dev near; ip link set near up
        nsenter --net -t {server.pid} sh -c 'ip address add {ADDRESS}/24 dev far; ip link set far up'"""
    subprocess.run(wiring, shell=True, check=True)
