"""A fleet."""

from collections.abc import AsyncIterator, Mapping, Sequence
from typing import Any, Self, Unpack
from urllib.parse import quote

from .. import types
from .hosts import BRIEF_S, AsyncHosts, new_key
from .machine import AsyncMachine


class AsyncRoost:
    """A fleet, as one token may use it.

    `url` is any host's, or several hosts'. It, `token` and `ca_cert` default to ROOST_URL, ROOST_TOKEN and
    ROOST_CA_CERT. A call that fails is repeated for `retry_s`, whenever that is safe.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_cert: str | None = None,
        retry_s: float = 120,
    ) -> None:
        self._hosts = AsyncHosts(url, token, ca_cert, retry_s)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Closes its connections. Its machines live on."""
        await self._hosts.http.aclose()

    async def create(self, **settings: Unpack[types.NewMachine]) -> AsyncMachine:
        """Makes a machine, by default of the image `base`."""
        parts: dict[str, Any] = {"json": {**settings, "image": settings.get("image") or "base"}, "headers": new_key()}
        answer = await self._hosts.send("POST", "/v1/machines", is_repeatable=True, silence_s=BRIEF_S, **parts)
        return AsyncMachine(self._hosts, answer.json())

    async def machine(self, name: str) -> AsyncMachine:
        """The machine that has this name. This does not wake it."""
        answer = await self._hosts.send("GET", f"/v1/machines/{quote(name, safe='')}")
        machine = AsyncMachine(self._hosts, answer.json())
        machine._history.recognize(answer)
        return machine

    async def machines(self, labels: Mapping[str, str] | None = None) -> AsyncIterator[AsyncMachine]:
        """The machines that have all of `labels`, by name. The list may lag by a moment."""
        query = {"label": [f"{key}={value}" for key, value in (labels or {}).items()], "after": [""]}
        while True:
            page = (await self._hosts.send("GET", "/v1/machines", params=query)).json()
            for status in page["machines"]:
                yield AsyncMachine(self._hosts, status)
            if page["next"] is None:
                return
            query["after"] = [page["next"]]

    async def call(self, method: str, path: str, body: object = None) -> Any:
        """Makes any other call of the API, and gives its JSON. It is repeated only while it has had no effect."""
        answer = await self._hosts.send(method.upper(), path, json=body)
        return answer.json() if answer.content else None
