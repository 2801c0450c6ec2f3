# scripts/sdk makes this file. Do not edit it.
# ruff: noqa: I001
"""Sends a call to some host of a fleet, and repeats it for as long as that is safe."""

import json
import os
import socket
import ssl
import struct
import uuid
from time import sleep
from collections.abc import Generator, Iterator, Sequence
from contextlib import suppress
from typing import Any

import httpx2

from .. import types
from .._shared import RoostError, Tries, error_of, may_pass

# Most calls are answered in 10 s, and a stream is never silent for longer. A save or an upload may take long.
BRIEF_S, LONG_S = 20, 300
PIECE_BYTES = 32 << 10


def new_key() -> dict[str, str]:
    return {"Idempotency-Key": uuid.uuid4().hex}


class Hosts:
    def __init__(self, url: str | Sequence[str] | None, token: str | None, ca_cert: str | None, retry_s: float) -> None:
        url = url or os.environ.get("ROOST_URL") or "http://localhost:7070"
        urls = [it.strip().rstrip("/") for it in (url.split(",") if isinstance(url, str) else url)]
        self._urls = [it for it in urls if it]
        if not self._urls or not all(it.lower().startswith(("http://", "https://")) for it in self._urls):
            raise ValueError("a host's URL must begin with http:// or https://")
        token = (token or os.environ.get("ROOST_TOKEN", "")).strip()
        if not token or not (token.isascii() and token.isprintable()):
            raise ValueError("give the fleet's token, or set ROOST_TOKEN to it")
        ca_cert = ca_cert or os.environ.get("ROOST_CA_CERT")
        self.retry_s, self._current, self._has_answered = retry_s, 0, False
        self.abandoned: dict[int, str] = {}
        """The writes and removals that were given up in doubt, each with its machine, which has yet to hear of that."""
        self._token = token
        self._verify = ssl.create_default_context(cafile=ca_cert) if ca_cert else True
        self._pool = os.getpid(), self._new_pool()

    def _new_pool(self) -> httpx2.Client:
        limits = httpx2.Limits(max_connections=None, max_keepalive_connections=100)
        return httpx2.Client(headers={"Authorization": f"Bearer {self._token}"}, verify=self._verify, limits=limits)

    @property
    def http(self) -> httpx2.Client:
        """This process's connections. On those that a fork has inherited, it would read other processes' answers."""
        if self._pool[0] != os.getpid():
            self._pool = os.getpid(), self._new_pool()
        return self._pool[1]

    def send(self, method: str, path: str, *, is_repeatable: bool = False, **parts: Any) -> httpx2.Response:
        """The first answer that is a success. After a try that may have had effect, only a GET or a call that
        `is_repeatable` is sent again."""
        tries, unreached = Tries(self.retry_s, method, is_repeatable), 0
        while True:
            try:
                return self.send_once(method, path, **parts)
            except RoostError as error:
                unreached += error.status is None and not error.in_doubt
                tries.note(error)
                # A fleet that has never answered is more likely to have a wrong URL than to be restarting.
                if unreached >= len(self._urls) and not self._has_answered:
                    raise
                sleep(tries.pause_after(error))

    def send_once(
        self, method: str, path: str, *, silence_s: float | None = None, stream: bool = False, **parts: Any
    ) -> httpx2.Response:
        """One try. It fails if its host neither takes nor sends anything for `silence_s`. Its connection is then
        reset, and the next try goes to the next host."""
        silence_s = silence_s or (BRIEF_S if stream or method == "GET" else LONG_S)
        # Calls stay with one host while it serves them, since a host always shows its own writes.
        host, http = self._current, self.http
        parts |= {"timeout": httpx2.Timeout(silence_s, connect=min(silence_s, 5)), "extensions": {"trace": _set_up_socket}}
        request = http.build_request(method, self._urls[host] + path, **parts)
        request.stream, request.extensions["host"] = _Pieces(request.content), host
        try:
            answer = http.send(request, stream=stream)
            self._has_answered = True
            if answer.is_success:
                return answer
            answer.read()
        except httpx2.TransportError as failure:
            raise self._no_answer(host, failure) from None
        error = error_of(answer)
        if may_pass(error):
            self._turn_from(host)
        raise error

    def events(self, answer: httpx2.Response) -> Generator[types.CommandEvent, None]:
        """The rest of a try that is answered with a stream."""
        try:
            for message in httpx2.EventSource(answer):
                yield json.loads(message.data)
        except httpx2.TransportError as failure:
            raise self._no_answer(answer.request.extensions["host"], failure) from None
        finally:
            answer.close()

    def _no_answer(self, host: int, failure: httpx2.TransportError) -> RoostError:
        self._turn_from(host)
        is_unsent = isinstance(failure, httpx2.ConnectError | httpx2.ConnectTimeout)
        return RoostError(f"no answer from {self._urls[host]}: {failure!r}", "no_answer", None, not is_unsent)

    def _turn_from(self, host: int) -> None:
        if self._current == host:
            self._current = (host + 1) % len(self._urls)


class _Pieces(httpx2.SyncByteStream):
    """A request's body. The time limit applies to each piece, so an upload that makes progress is not cut."""

    def __init__(self, body: bytes) -> None:
        self._body = body

    def __iter__(self) -> Iterator[bytes]:
        for start in range(0, len(self._body), PIECE_BYTES):
            yield self._body[start : start + PIECE_BYTES]


def _set_up_socket(event: str, details: dict[str, Any]) -> None:
    """A transport could be given these options, but a client with its own transport ignores HTTPS_PROXY."""
    if event.endswith("connect_tcp.complete"):
        connection = details["return_value"].get_extra_info("socket")
        with suppress(OSError):
            # A close is then a reset. Otherwise the kernel would go on sending a try that has been given up.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("HH" if os.name == "nt" else "ii", 1, 0))
            # Otherwise the kernel would take megabytes at once, and the time to send them would pass for silence.
            if hasattr(socket, "TCP_NOTSENT_LOWAT"):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_BYTES)
