"""POST /N commits row N to SQLite on the volume, and only then answers."""

import http.server
import os
import sqlite3

database = sqlite3.connect("/volume/ledger.db", isolation_level=None)
database.execute("pragma journal_mode = wal")
database.execute("pragma synchronous = full")
database.execute("pragma wal_autocheckpoint = 16")
database.execute("create table if not exists rows (number integer primary key, filler blob)")


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        database.execute("insert into rows values (?, ?)", (self.path[1:], os.urandom(3000)))
        self.do_GET()

    def do_GET(self):
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


http.server.HTTPServer(("", 8080), Handler).serve_forever()
