"""The server of `roost-test bench --sqlite`. sqlite.rs describes its requests."""

import hashlib
import http.server
import itertools
import json
import os
import sqlite3
import subprocess
import threading
import time

FILES = "/volume/files"


def connect():
    database = sqlite3.connect("/volume/rows.db", isolation_level=None, check_same_thread=False)
    database.execute("pragma journal_mode = wal")
    database.execute("pragma synchronous = full")
    database.execute("create table if not exists rows (number integer primary key, data blob)")
    return database


def data_of(row):
    return hashlib.shake_128(str(row).encode()).digest(200)


def churn():
    """Makes, renames and deletes files, so that a crash meets large and unfinished transactions."""
    for turn in itertools.count():
        with open(f"{FILES}/new", "wb", buffering=0) as file:
            file.write(bytes([1 + turn % 200]) * (turn * 7919 % 200_000))
            if turn % 5 == 0:
                os.fsync(file.fileno())
        os.rename(f"{FILES}/new", f"{FILES}/{1 + turn % 200}")
        time.sleep(0.005)


def check():
    global database
    problems = [line for line, in database.execute("pragma integrity_check") if line != "ok"]
    rows = [row for row, data in database.execute("select * from rows") if data == data_of(row)]
    for name in filter(str.isdigit, os.listdir(FILES)):
        with open(f"{FILES}/{name}", "rb") as file:
            if file.read().translate(None, bytes([0, int(name)])):
                problems.append(f"file {name} has another's bytes")
    database.close()
    with open("/proc/mounts") as mounts:
        options = [line.split()[3] for line in mounts if line.startswith("/dev/vdb")][0]
    fsck = f"umount /volume && /sbin/e2fsck -fn /dev/vdb && mount -o {options} /dev/vdb /volume"
    status, output = subprocess.getstatusoutput(fsck)
    database = connect()
    return {"rows": rows, "problems": problems + [output] * (status != 0)}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1

    def do_GET(self):
        self.answer(check() if self.path == "/check" else None)

    def do_POST(self):
        began = time.monotonic()
        if self.path == "/churn":
            threading.Thread(target=churn).start()
        else:
            row = int(self.path[1:])
            database.execute("insert into rows values (?, ?)", (row, data_of(row)))
        self.answer(round((time.monotonic() - began) * 1e6))

    def answer(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


os.makedirs(FILES, exist_ok=True)
database = connect()
http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
