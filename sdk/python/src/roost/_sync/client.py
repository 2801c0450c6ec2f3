# scripts/sdk makes this file. Do not edit it.
# ruff: noqa: I001
"""A fleet."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Self, Unpack
from urllib.parse import quote

from .. import types
from .hosts import BRIEF_S, Hosts, new_key
from .machine import Machine


class Roost:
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
        self._hosts = Hosts(url, token, ca_cert, retry_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections. Its machines live on."""
        self._hosts.http.close()

    def create(self, **settings: Unpack[types.NewMachine]) -> Machine:
        """Makes a machine, by default of the image `base`."""
        parts: dict[str, Any] = {"json": {**settings, "image": settings.get("image") or "base"}, "headers": new_key()}
        answer = self._hosts.send("POST", "/v1/machines", is_repeatable=True, silence_s=BRIEF_S, **parts)
        return Machine(self._hosts, answer.json())

    def machine(self, name: str) -> Machine:
        """The machine that has this name. This does not wake it."""
        answer = self._hosts.send("GET", f"/v1/machines/{quote(name, safe='')}")
        machine = Machine(self._hosts, answer.json())
        machine._history.recognize(answer)
        return machine

    def machines(self, labels: Mapping[str, str] | None = None) -> Iterator[Machine]:
        """The machines that have all of `labels`, by name. The list may lag by a moment."""
        query = {"label": [f"{key}={value}" for key, value in (labels or {}).items()], "after": [""]}
        while True:
            page = (self._hosts.send("GET", "/v1/machines", params=query)).json()
            for status in page["machines"]:
                yield Machine(self._hosts, status)
            if page["next"] is None:
                return
            query["after"] = [page["next"]]

    def call(self, method: str, path: str, body: object = None) -> Any:
        """Makes any other call of the API, and gives its JSON. It is repeated only while it has had no effect."""
        answer = self._hosts.send(method.upper(), path, json=body)
        return answer.json() if answer.content else None
