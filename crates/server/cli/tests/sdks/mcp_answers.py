"""Every call gets an answer that its client can read, however large, slow or malformed it is."""

import asyncio
import http.server
import json
import subprocess
import threading

import httpx2
from mcp import Client
from mcp.client.streamable_http import streamable_http_client
from mcp_client import ROOST, TOKEN, URL, over_http, over_stdio, refusal, use


async def the_largest_results_arrive():
    for connection in over_http(TOKEN), over_http(TOKEN, mode="legacy"), over_stdio(TOKEN):
        async with connection as client:
            # JSON takes six bytes for each of these.
            command = "truncate -s 2M zeros; head -c 64K zeros; head -c 64K zeros >&2"
            ran = await use(client, "run", machine="vole", command=command)
            assert ran["stdout"] == ran["stderr"] == "\0" * (64 << 10)
            assert (await use(client, "read_file", machine="vole", path="zeros"))["content"] == "\0" * (2 << 20)
            for path in "new/", "new/.":
                assert "directory" in await refusal(client, "write_file", machine="vole", path=path, content="")


async def a_silent_command_has_a_head_and_keepalives():
    pieces = asyncio.Queue()

    class Counted(httpx2.AsyncByteStream):
        def __init__(self, stream):
            self.stream, self.aclose = stream, stream.aclose

        async def __aiter__(self):
            async for piece in self.stream:
                pieces.put_nowait(piece)
                yield piece

    async def count(response):
        if b"until" in response.request.content:
            response.stream = Counted(response.stream)

    http = httpx2.AsyncClient(headers={"Authorization": f"Bearer {TOKEN}"}, timeout=60, event_hooks={"response": [count]})
    async with Client(streamable_http_client(URL + "/mcp", http_client=http)) as client:
        command = "until [ -e heard ]; do sleep 0.2; done; echo done"
        call = asyncio.create_task(use(client, "run", machine="vole", command=command, timeout_s=900))
        for _ in range(3):
            await pieces.get()
        await use(client, "write_file", machine="vole", path="heard", content="")
        assert (await call)["stdout"] == "done\n"


def greeted(urls):
    """Starts `roost mcp`, and gives a function that sends it a line and returns the answer."""
    env = {"ROOST_URL": urls, "ROOST_TOKEN": TOKEN}
    server = subprocess.Popen([ROOST, "mcp"], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(line):
        server.stdin.write(line + b"\r\n")
        server.stdin.flush()
        return json.loads(server.stdout.readline())

    hello = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "", "version": ""}}
    ask(json.dumps({"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": hello}).encode("utf-8-sig"))
    server.stdin.write(b'{"jsonrpc": "2.0", "method": "notifications/initialized"}\n\nnoise\n')
    return ask


def a_malformed_call_is_refused_by_its_id():
    ask = greeted(URL)
    call = b'"jsonrpc": "2.0", "method": "tools/call", "params": {"name": "list_machines", "arguments": {"label": %s}}'
    for label in rb'"\ud83d"', b'"\xff"', b"[" * 999 + b"]" * 999, b'"%s"' % bytes(b"x" * (17 << 20)):
        answer = ask(b'{%s, "id": "last"}' % (call % label))
        assert answer["id"] == "last" and answer["error"]["message"], answer
    for label in b"NaN", b'"\t"', b'"':
        assert ask(b'{"id": 7, %s}' % (call % label))["id"] == 7
    assert not ask(b'{"id": 8, %s}' % (call % b"null"))["result"]["isError"]


def a_host_that_is_cut_off_is_left():
    class CutOff(http.server.BaseHTTPRequestHandler):
        """It still knows the machine, and cannot reach it."""

        def do_GET(self):
            self.rfile.read(int(self.headers.get("content-length", 0)))
            self.send_response(200 if self.command == "GET" else 503)
            self.send_header("roost-error", "unavailable")
            self.send_header("content-length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

        do_POST = do_GET

    host = http.server.ThreadingHTTPServer(("127.0.0.1", 0), CutOff)
    threading.Thread(target=host.serve_forever, daemon=True).start()
    urls = f"http://127.0.0.1:{host.server_port},{URL}"
    params = {"name": "run", "arguments": {"machine": "vole", "command": "true"}}
    answer = greeted(urls)(json.dumps({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params}).encode())
    assert not answer["result"]["isError"], answer
    subprocess.run([ROOST, "cp", __file__, "vole:"], env={"ROOST_URL": urls, "ROOST_TOKEN": TOKEN}, check=True)


if __name__ == "__main__":
    asyncio.run(the_largest_results_arrive())
    asyncio.run(a_silent_command_has_a_head_and_keepalives())
    a_malformed_call_is_refused_by_its_id()
    a_host_that_is_cut_off_is_left()
