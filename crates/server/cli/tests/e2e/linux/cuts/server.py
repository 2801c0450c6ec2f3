"""The guest's ends of all streams that are sockets. It opens those that its arguments name, and keeps the gates."""

import os
import socket
import ssl
import sys
from threading import Thread

import h2.connection  # noqa: F401 (a host would not wait while it loads)
from ends import Grpc, Http1, Http2, Socket, WebSocket
from play import greet, introduce, note, play, shut_gate


def answer(connection, protocol, role):
    end = protocol(Socket(connection))
    play(end, greet(end), "inside", role)


def accept(listener, protocol, role):
    while True:
        Thread(target=answer, args=(listener.accept()[0], protocol, role)).start()


def call(name):
    kind = name.split()[0]
    if kind == "ssh-remote-forward":
        end, role = Socket(socket.create_connection(("127.0.0.1", 7003))), None
    else:
        protocol, label = (Http2, "h2") if kind == "intercepted-http2" else (Http1, "http/1.1")
        # Only a host that intercepts has a certificate from this authority.
        tls = ssl.create_default_context(cafile=os.environ["NODE_EXTRA_CA_CERTS"])
        tls.set_alpn_protocols([label])
        connection = tls.wrap_socket(socket.create_connection(("api.test", 443)), server_hostname="api.test")
        end, role = protocol(Socket(connection), {"host": "api.test"}), "caller"
    introduce(end, name)
    Thread(target=play, args=(end, name, "inside", role)).start()


with shut_gate("cut"), shut_gate("begin") as begin:
    for port, protocol, role in (7000, lambda it: it, None), (7001, WebSocket, None), (7002, Grpc, "answerer"):
        Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)), protocol, role)).start()
    for name in sys.argv[1:]:
        call(name)
    note("server", "ready", True)
    open("go-begin").close()
    begin.close()
    open("go-cut").close()
