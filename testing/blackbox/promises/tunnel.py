"""A client of a tunnel to a probe's own port."""

import contextlib
import http.client
import socket

from rig import PORT, Fleet


class Tunnel:
    """`end` is None while it is open, "clean" once Roost has said that the data has ended, and otherwise "broken"."""

    def __init__(self, via: int, name: str, token: str) -> None:
        self.via, self.name, self.status, self.end, self.wire = via, name, 0, "broken", socket.socket()
        self.wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        self.wire.settimeout(60)
        self.reader = self.wire.makefile("rb")
        with contextlib.suppress(OSError, ValueError):
            self.wire.connect((Fleet.ip(via), PORT))
            self.wire.sendall(
                f"GET /v1/machines/{name}/tunnel HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {token}\r\n"
                "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n".encode()
            )
            self.status = int(self.reader.readline()[9:12])
            headers = http.client.parse_headers(self.reader)
            if self.status == 101:
                self.epoch, self.host, self.end = int(headers["roost-epoch"]), headers["roost-host"], None

    def close(self) -> None:
        self.reader.close()
        self.wire.close()

    def send(self, data: bytes) -> None:
        """It goes in several small messages, which must arrive in order."""
        parts = [data[at : at + 20] for at in range(0, len(data), 20)]
        with contextlib.suppress(OSError):
            self.wire.sendall(b"".join(bytes([0x82, 0x80 + len(part), 0, 0, 0, 0]) + part for part in parts))

    def read(self, size: int) -> bytes:
        if len(data := self.reader.read(size)) < size:
            raise ConnectionResetError
        return data

    def receive(self) -> bytes:
        """The next message, or nothing at the end."""
        with contextlib.suppress(OSError):
            while not self.end:
                kind, size = self.read(2)
                data = self.read(size if size < 126 else int.from_bytes(self.read(2 if size == 126 else 8), "big"))
                if kind == 0x88:
                    self.end = "clean" if int.from_bytes(data[:2], "big") == 1000 else "broken"
                elif kind == 0x89:
                    self.wire.sendall(bytes([0x8A, 0x80 + len(data), 0, 0, 0, 0]) + data)
                elif data:
                    return data
                else:
                    self.end = "clean"
        self.end = self.end or "broken"
        return b""
