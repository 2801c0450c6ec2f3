"""One end of each kind of stream. All have the same methods, and raise OSError at a break.

`send` and `finish` write data and its end, and `receive` gives nothing at the other side's end.
`close` leaves in good order, without a word in the stream's own protocol, and `reset` leaves as rudely as it can.
`room` says how much can be sent at once, which is nothing once the stream has stalled.
"""

import fcntl
import os
import select
import signal
import socket
import struct

PIECE = 4096  # A pipe that has any room takes so much.
STALL_S = 1
SIOCOUTQNSD = 0x894B  # Asks how many bytes a socket has yet to send.


def is_ready(file, event):
    poll = select.poll()
    poll.register(file, event)
    return bool(poll.poll(STALL_S * 1000))


def exactly(end, count):
    data = b""
    while len(data) < count:
        if not (more := end.receive(count - len(data))):
            raise OSError("it broke off")
        data += more
    return data


class Socket:
    close_is_finish = True

    def __init__(self, connection):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        self.connection, self.send, self.close = connection, connection.sendall, connection.close

    def receive(self, most):
        return self.connection.recv(most)

    def room(self):
        return 8 * PIECE if is_ready(self.connection, select.POLLOUT) else 0

    def finish(self):
        self.connection.shutdown(socket.SHUT_WR)

    def await_sent(self):
        """Waits until the kernel has sent all that was written, or the connection has broken."""
        broken = select.poll()
        broken.register(self.connection, 0)
        while any(fcntl.ioctl(self.connection, SIOCOUTQNSD, bytes(4))) and not broken.poll(10):
            pass

    def reset(self):
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close()


class Stdio:
    """A command's own input and output."""

    close_is_finish = True

    def send(self, data):
        os.write(1, data)

    def receive(self, most):
        return os.read(0, most)

    def room(self):
        return PIECE if is_ready(1, select.POLLOUT) else 0

    def finish(self):
        os.close(1)

    def close(self):
        os._exit(0)

    def reset(self):
        os.kill(os.getpid(), signal.SIGKILL)


class Framed:
    """A protocol over a Socket that marks the end of its data. `frame` gives the next data, or nothing at that mark."""

    close_is_finish = False
    pending = b""

    def __init__(self, under):
        self.under, self.close, self.reset = under, under.close, under.reset

    def room(self):
        return self.under.room()

    def receive(self, most):
        pending = self.pending or self.frame()
        self.pending = pending[most:]
        return pending[:most]


class Http1(Framed):
    """A request and its answer, both in chunks. Only a client has `headers`."""

    METHOD, STATUS, HEADERS = "POST", "200 OK", {"transfer-encoding": "chunked"}

    def __init__(self, under, headers=None):
        super().__init__(under)
        first = f"{self.METHOD} /{type(self).__name__} HTTP/1.1" if headers else f"HTTP/1.1 {self.STATUS}"
        lines = [first, *map(": ".join, {**self.HEADERS, **(headers or {})}.items()), "", ""]
        if not headers:
            self.through(b"\r\n\r\n")
        under.send("\r\n".join(lines).encode())
        if headers:
            head = self.through(b"\r\n\r\n").decode()
            assert head[9:12] == self.STATUS[:3], head

    def through(self, ending):
        data = b""
        while not data.endswith(ending):
            data += exactly(self.under, 1)
        return data

    def send(self, data):
        self.under.send(b"%x\r\n%s\r\n" % (len(data), data))

    def finish(self):
        self.send(b"")

    def frame(self):
        return exactly(self.under, int(self.through(b"\r\n"), 16) + 2)[:-2]


class WebSocket(Http1):
    METHOD, STATUS = "GET", "101 Switching Protocols"
    HEADERS = {"connection": "upgrade", "upgrade": "websocket"}
    BINARY, CLOSE, MASKED, LONG = 0x82, 0x88, 0x80, 126

    def __init__(self, under, headers=None):
        own = {"sec-websocket-version": "13", "sec-websocket-key": "A" * 22 + "=="}
        super().__init__(under, headers and headers | own)
        self.mask = bytes(4 if headers else 0)

    def send(self, data):
        length = min(len(data), self.LONG)
        head = bytes([self.BINARY if data else self.CLOSE, length | (self.MASKED if self.mask else 0)])
        self.under.send(head + (len(data).to_bytes(2) if length == self.LONG else b"") + self.mask + data)

    def frame(self):
        _, second = exactly(self.under, 2)
        length = second & ~self.MASKED
        length = int.from_bytes(exactly(self.under, 2)) if length == self.LONG else length
        exactly(self.under, 4 if second & self.MASKED else 0)
        return exactly(self.under, length)


class Http2(Framed):
    """A request and its answer, on a connection of their own. Only a client has `headers`."""

    HEADERS, TRAILERS = [], []

    def __init__(self, under, headers=None):
        # A command needs none of this, and an emulated guest is slow to load it.
        from h2.config import H2Configuration
        from h2.connection import H2Connection

        super().__init__(under)
        self.is_client, self.is_reset, self.events = bool(headers), False, []
        self.h2 = H2Connection(H2Configuration(client_side=self.is_client, header_encoding="ascii"))
        self.h2.initiate_connection()
        if headers:
            host, rest = headers["host"], [it for it in headers.items() if it[0] != "host"]
            scheme = "http" if host.endswith("localhost") else "https"
            first = [(":method", "POST"), (":scheme", scheme), (":authority", host), (":path", "/")]
            self.h2.send_headers(1, first + rest + self.HEADERS)
            self.flush()
        head = self.event().headers
        assert "grpc-status" not in dict(head) and dict(head).get(":status", "200") == "200", head
        if not headers:
            self.h2.send_headers(1, [(":status", "200"), *self.HEADERS])
            self.flush()

    def flush(self):
        if data := self.h2.data_to_send():
            self.under.send(data)

    def acknowledge(self):
        """The other side may have gone once it had sent everything, so only a read tells of a break."""
        try:
            self.flush()
        except OSError:
            pass

    def check_open(self):
        if self.is_reset:
            raise OSError("it was reset")

    def pump(self):
        self.check_open()
        if not (data := self.under.receive(1 << 16)):
            raise OSError("it broke off")
        for event in self.h2.receive_data(data):
            kind = type(event).__name__
            self.is_reset |= kind in ("StreamReset", "ConnectionTerminated")
            if kind in ("RequestReceived", "ResponseReceived", "DataReceived", "TrailersReceived", "StreamEnded"):
                self.events.append(event)
        self.acknowledge()

    def event(self):
        while not self.events:
            self.pump()
        return self.events.pop(0)

    def room(self):
        while not self.is_reset and self.h2.local_flow_control_window(1) < PIECE:
            if self.is_client and self.events:
                raise OSError("it was answered before its end")
            if not is_ready(self.under.connection, select.POLLIN):
                return 0
            self.pump()
        return PIECE

    def send(self, data):
        while not self.room():
            pass
        self.check_open()
        self.h2.send_data(1, data)
        self.flush()

    def finish(self):
        self.check_open()
        if self.TRAILERS and not self.is_client:
            self.h2.send_headers(1, self.TRAILERS, end_stream=True)
        else:
            self.h2.end_stream(1)
        self.flush()
        # A server closes next, with window updates unread. Its kernel then drops whatever it has not sent.
        if not self.is_client:
            self.under.await_sent()

    def frame(self):
        while hasattr(event := self.event(), "data"):
            if event.data:
                self.h2.acknowledge_received_data(event.flow_controlled_length, 1)
                self.acknowledge()
                return event.data
        if self.is_client and getattr(event, "headers", []) != self.TRAILERS:
            raise OSError(str(event))
        return b""


class Grpc(Http2):
    HEADERS, TRAILERS = [("content-type", "application/grpc")], [("grpc-status", "0")]
