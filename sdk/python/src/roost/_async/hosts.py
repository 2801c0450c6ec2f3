"""Sends a call to some host of a fleet, and repeats it for as long as that is safe."""

import os
import ssl
import uuid
from asyncio import sleep
from collections.abc import Sequence
from typing import Any

import httpx2

from .._shared import Patience, RoostError, error_of

# Most calls are answered in 10 s, and a stream is never silent for longer. A save or an upload may take long.
BRIEF_S, LONG_S = 20, 300


def new_key() -> dict[str, str]:
    return {"Idempotency-Key": uuid.uuid4().hex}


class AsyncHosts:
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
        self.http = httpx2.AsyncClient(
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=ca_cert) if ca_cert else True,
            limits=httpx2.Limits(max_connections=None, max_keepalive_connections=100),
        )

    async def send(
        self,
        method: str,
        path: str,
        *,
        is_repeatable: bool = False,
        is_patient: bool = True,
        is_brief: bool = False,
        stream: bool = False,
        **parts: Any,
    ) -> httpx2.Response:
        """The first answer that is a success. After a try that may have had effect, only a GET or a call that
        `is_repeatable` is sent again."""
        patience, in_doubt, unreached = Patience(self.retry_s if is_patient else 0), False, 0
        timeout = httpx2.Timeout(BRIEF_S if is_brief or stream or method == "GET" else LONG_S, connect=5)
        while True:
            # Calls stay with one host while it serves them, since a host always shows its own writes.
            host, retry_after = self._current, ""
            try:
                request = self.http.build_request(method, self._urls[host] + path, timeout=timeout, **parts)
                answer = await self.http.send(request, stream=stream)
                self._has_answered = True
                if answer.is_success:
                    return answer
                await answer.aread()
                error, retry_after = error_of(answer), answer.headers.get("retry-after", "")
            except httpx2.TransportError as failure:
                is_unsent = isinstance(failure, httpx2.ConnectError | httpx2.ConnectTimeout)
                error = RoostError(f"no answer from {self._urls[host]}: {failure!r}", "no_answer", None, not is_unsent)
                unreached += is_unsent
            error.in_doubt = in_doubt = method != "GET" and (in_doubt or error.in_doubt)
            if error.status not in (None, 502, 503, 504) or error.code == "damaged":
                raise error
            if self._current == host:
                self._current = (host + 1) % len(self._urls)
            # A fleet that has never answered is more likely to have a wrong URL than to be restarting.
            if in_doubt and not is_repeatable or unreached >= len(self._urls) and not self._has_answered:
                raise error
            await sleep(patience.pause_after(error, min(int(retry_after), 2) if retry_after.isdecimal() else 0))
