"""However a `run` is cut short, nothing that it has started is left. It takes any agent, in the machine `vole`."""

import asyncio
import json
import os
import signal
import subprocess

import httpx2
from mcp import Client
from mcp.client.streamable_http import streamable_http_client
from mcp_client import ROOST, TOKEN, URL, over_http, over_stdio, use


def family(mark):
    """Four processes that sleep for `mark` seconds: in a session, as root, as an orphan and in a group of its own."""
    return f"setsid sleep {mark} & sudo sleep {mark} & (nohup sleep {mark} &>/dev/null &); timeout 999 sleep {mark} | tail"


async def sh(command):
    async with over_http(TOKEN) as client:
        ran = await use(client, "run", machine="vole", command=command, timeout_s=90)
    assert ran["exit_code"] == 0, (command, ran)
    return ran["stdout"].strip()


async def until_there_are(count, mark):
    await sh(f"until [ $(pgrep -cfx 'sleep {mark}') = {count} ]; do sleep 0.2; done")


def behind_a_balancer():
    """A legacy client, whose cancels go to another host than its calls."""

    async def divert(request):
        if b"notifications/cancelled" in request.content:
            request.url = httpx2.URL(os.environ["OTHER_URL"] + "/mcp")

    http = httpx2.AsyncClient(headers={"Authorization": f"Bearer {TOKEN}"}, timeout=None, event_hooks={"request": [divert]})
    return Client(streamable_http_client(URL + "/mcp", http_client=http), mode="legacy")


async def started(client, mark):
    call = asyncio.create_task(use(client, "run", machine="vole", command=family(mark), timeout_s=900))
    await until_there_are(4, mark)
    return call


async def a_cancel_kills_all_of_its_own_command_and_no_other():
    # Its call has the same token and the same id as those of the other legacy clients.
    async with over_http(TOKEN, mode="legacy") as bystander:
        spared = await started(bystander, 7000)
        for connection in over_http(TOKEN), over_http(TOKEN, mode="legacy"), behind_a_balancer(), over_stdio(TOKEN):
            async with connection as client:
                assert (await started(client, 7001)).cancel()
                await until_there_are(0, 7001)
        await until_there_are(4, 7000)
        assert spared.cancel()


async def a_timeout_kills_all_before_it_is_answered():
    async with over_http(TOKEN) as client:
        ran = await use(client, "run", machine="vole", command=family(7002), timeout_s=4)
    assert (ran["timed_out"], ran["exit_code"]) == (True, 137), ran
    assert await sh("pgrep -cfx 'sleep 7002'; true") == "0"


async def a_timeout_spares_what_a_command_that_has_exited_has_left():
    # The server looks like a filter, so its output is still waited for at the timeout.
    async with over_http(TOKEN) as client:
        ran = await use(client, "run", machine="vole", command=": > >(exec sleep 7004)", timeout_s=8)
    assert (ran["timed_out"], ran["exit_code"]) == (False, 0), ran
    await sh("sleep 1; pkill -fx 'sleep 7004'")


async def a_command_does_not_outlive_roost_mcp():
    for end, timeout_s in (None, 900), (signal.SIGTERM, 900), (signal.SIGKILL, 8):
        env = {"ROOST_URL": URL, "ROOST_TOKEN": TOKEN}
        server = subprocess.Popen([ROOST, "mcp"], env=env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        hello = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "", "version": ""}}
        run = {"machine": "vole", "command": f"touch began; {family(7003)}", "timeout_s": timeout_s}
        for message in (
            {"id": 0, "method": "initialize", "params": hello},
            {"method": "notifications/initialized"},
            {"id": 1, "method": "tools/call", "params": {"name": "run", "arguments": run}},
        ):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)
        await sh("until rm began; do sleep 0.2; done; sleep 2")
        server.send_signal(end) if end else server.stdin.close()
        server.wait()
        await sh("while pgrep -f 'sleep 700[3]'; do sleep 0.2; done")


async def a_written_file_keeps_its_owner():
    await sh("sudo install -o www-data -g 4321 -m 640 /dev/null /etc/app; ln -s /etc/app link")
    async with over_http(TOKEN) as client:
        for path in "/etc/app", "link", "new":
            await use(client, "write_file", machine="vole", path=path, content=path)
    assert await sh("stat -c '%U %g %a %s' /etc/app; stat -c %U new") == "www-data 4321 640 4\nuser"


async def a_name_that_anybody_could_make_gives_no_file_away():
    await sh("sudo -u nobody sh -c 'umask 0; mkdir /tmp/made; touch /tmp/key /tmp/made/key'")
    async with over_http(TOKEN) as client:
        for path in "/tmp/key", "/tmp/made/key":
            await use(client, "write_file", machine="vole", path=path, content="secret")
    assert await sh("stat -c %U /tmp/key /tmp/made/key") == "user\nuser"


async def a_relative_path_is_the_same_whoever_is_to_own_its_file():
    async with over_http(TOKEN) as client:
        await use(client, "write_file", machine="vole", path="roots", content="text", user="root")
    assert await sh("stat -c %U ~/roots") == "root"


async def a_clock_that_is_set_forward_brings_no_timeout_nearer():
    await sh("sleep 3; sudo date -s '+5 minutes'; sleep 3")


async def main():
    await a_timeout_kills_all_before_it_is_answered()
    await a_cancel_kills_all_of_its_own_command_and_no_other()
    await a_command_does_not_outlive_roost_mcp()
    await a_written_file_keeps_its_owner()
    await a_name_that_anybody_could_make_gives_no_file_away()
    await a_relative_path_is_the_same_whoever_is_to_own_its_file()
    await a_timeout_spares_what_a_command_that_has_exited_has_left()
    await a_clock_that_is_set_forward_brings_no_timeout_nearer()


if __name__ == "__main__":
    asyncio.run(main())
