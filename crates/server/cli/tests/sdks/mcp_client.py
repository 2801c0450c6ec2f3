"""MCP's official client, on a host's /mcp and on `roost mcp`."""

import asyncio
import base64
import json
import os
import sys
import urllib.request

import httpx2
from mcp import Client, StdioServerParameters
from mcp.client.stdio import stdio_client
from mcp.client.streamable_http import streamable_http_client

URL, TOKEN, ROOST = os.environ["E2B_API_URL"], os.environ["E2B_API_KEY"], sys.argv[1]


def api(method, path, body=None):
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    request = urllib.request.Request(URL + path, body and json.dumps(body).encode(), headers, method=method)
    with urllib.request.urlopen(request) as answer:
        return json.loads(answer.read() or "{}")


def over_http(token, **options):
    http = httpx2.AsyncClient(headers={"Authorization": f"Bearer {token}"}, timeout=None)
    return Client(streamable_http_client(URL + "/mcp", http_client=http), **options)


def over_stdio(token, **options):
    server = StdioServerParameters(command=ROOST, args=["mcp"], env={"ROOST_URL": URL, "ROOST_TOKEN": token})
    return Client(stdio_client(server), **options)


async def use(client, tool, **arguments):
    result = await client.call_tool(tool, arguments)
    assert not result.is_error, (tool, result.content)
    return result.structured_content


async def refusal(client, tool, **arguments):
    result = await client.call_tool(tool, arguments)
    assert result.is_error, (tool, result.content)
    return result.content[0].text


async def every_tool(client, machine):
    async def do(tool, **arguments):
        return await use(client, tool, **{"machine": machine, **arguments})

    assert all(tool.description for tool in (await client.list_tools()).tools)
    await use(client, "create_machine", name=machine)
    ran = await do("run", command="echo $WORD $PWD; id -un >&2; exit 3", env={"WORD": "né"}, cwd="/tmp", user="root")
    assert ran == {"exit_code": 3, "stdout": "né /tmp\n", "stderr": "root\n", "timed_out": False}, ran

    await do("write_file", path="a b/c&d", content="before")
    saved = (await do("checkpoint"))["id"]
    await do("write_file", path="a b/c&d", content=base64.encodebytes(b"\xff" * 99).decode(), base64=True)
    child = (await do("fork"))["name"]
    assert (await do("restore", checkpoint=saved))["memory_kept"]
    assert await do("read_file", path="a b/c&d") == {"content": "before", "base64": False}
    assert await do("read_file", machine=child, path="a b/c&d") == {"content": "/" * 132, "base64": True}
    await do("delete_machine", machine=child)
    listed = [it["name"] for it in (await use(client, "list_machines"))["machines"]]
    assert machine in listed and child not in listed, listed

    pid = (await do("run", command="sleep 1000", background=True))["pid"]
    assert (await do("run", command=f"kill {pid}"))["exit_code"] == 0
    link = (await do("link", port=3000))["url"]
    assert link.startswith(f"http://3000-{machine}.localhost:{URL.rsplit(':', 1)[1]}/"), link


async def limits(client, machine):
    ran = await use(client, "run", machine=machine, command="seq 500000")
    assert ran["stdout"].startswith("1\n2\n") and ran["stdout"].endswith("\n500000\n")
    assert f"[{3388895 - 65536} bytes are left out]" in ran["stdout"]
    ran = await use(client, "run", machine=machine, command="sleep 1000", timeout_s=1)
    assert (ran["timed_out"], ran["exit_code"]) == (True, 137), ran
    await use(client, "run", machine=machine, command="truncate -s 3M large")
    assert "`run` can read a part" in await refusal(client, "read_file", machine=machine, path="large")
    assert "nothing" in await refusal(client, "read_file", machine=machine, path="nothing")
    assert "began" not in await refusal(client, "run", machine=machine, command="true", cwd="/nowhere")
    assert "effect" not in await refusal(client, "run", machine="nobody", command="true")
    assert "3600" in await refusal(client, "run", machine=machine, command="true", timeout_s=9999)
    assert "name" in await refusal(client, "checkpoint", machine="../tokens")


async def a_command_follows_its_machine(client, machine):
    command = "echo before; touch began; until [ -e moved ]; do sleep 0.2; done; echo after"
    running = asyncio.create_task(use(client, "run", machine=machine, command=command, timeout_s=300))
    await use(client, "run", machine=machine, command="until [ -e began ]; do sleep 0.2; done")
    owner = api("GET", f"/v1/machines/{machine}")["host"]
    api("POST", f"/v1/hosts/{owner}/drain")
    while api("GET", f"/v1/machines/{machine}")["host"] in (owner, None):
        await asyncio.sleep(0.2)
    await use(client, "write_file", machine=machine, path="moved", content="")
    assert (await running)["stdout"] == "before\nafter\n"


async def tokens_keep_their_scope():
    async with httpx2.AsyncClient() as http:
        assert (await http.post(URL + "/mcp", json={})).status_code == 401
    async with over_http(api("POST", "/v1/tokens", {"machines": ["wren"], "expires_in_s": 900})["token"]) as client:
        assert (await use(client, "run", machine="wren", command="true"))["exit_code"] == 0
        await refusal(client, "run", machine="vole", command="true")
        assert "forbidden" in await refusal(client, "create_machine")
    api("POST", "/v1/projects", {"name": "other"})
    token = api("POST", "/v1/tokens", {"project": "other", "expires_in_s": 900})["token"]
    for connect in (over_http, over_stdio):
        async with connect(token, mode="legacy") as client:
            assert (await use(client, "list_machines"))["machines"] == []
            assert "not found" in await refusal(client, "read_file", machine="wren", path="/etc/passwd")
            assert "not_found" in await refusal(client, "delete_machine", machine="wren")


async def main():
    async with over_stdio(TOKEN) as client:
        await every_tool(client, "vole")
    async with over_http(TOKEN) as client:
        await every_tool(client, "wren")
        await limits(client, "wren")
        await a_command_follows_its_machine(client, "wren")
    await tokens_keep_their_scope()


if __name__ == "__main__":
    asyncio.run(main())
