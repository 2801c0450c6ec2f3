"""The part of projects.py that follows each project's events, in a stream and by a webhook, and judges them."""

import base64
import contextlib
import hmac
import http.client
import itertools
import json
import time
from collections.abc import Iterator

from judge import Line, group
from outside import ADDRESS, serve_outside
from rig import PORT, given, now
from trial import Trial, Verdict

RECEIVER = """
import http.server, json, os, random
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None
    def do_POST(self):
        body, taken = self.rfile.read(int(self.headers["Content-Length"])).decode(), random.random() > 0.03
        signed = {name: self.headers["webhook-" + name] for name in ("id", "timestamp", "signature")}
        line = dict(note="posted", to=self.path[1:], taken=taken, event=json.loads(body), body=body, **signed)
        os.write(1, json.dumps(line).encode() + b"\\n")
        self.send_response(200 if taken else 500), self.send_header("Content-Length", 0), self.end_headers()
class Server(http.server.ThreadingHTTPServer):
    request_queue_size, handle_error = 1024, lambda *_: None
server = Server(("", 9000), Handler)
os.write(2, b"\\n")
server.serve_forever()
"""
HANDING_ON_S = (
    30  # A host that crashes may lose the events of so long before. A stream or a post may have been waiting that long.
)


def add_webhooks(trial: Trial, tokens: dict[str, str]) -> None:
    serve_outside(RECEIVER, trial.history)
    for project, token in tokens.items():
        body = {"name": "all", "url": f"http://{ADDRESS}:9000/{project}"}
        made = trial.call("webhook", project, "POST", "/v1/webhooks", body, token=token, project=project)
        given(made.status == 201, f"no webhook: {made}")


def follow(trial: Trial, project: str, token: str) -> None:
    """Follows the stream for ever, and goes on at any host when it ends."""
    headers = {"Authorization": f"Bearer {token}", "Accept": "text/event-stream"}
    while True:
        connection = http.client.HTTPConnection(trial.fleet.ip(via := trial.via()), PORT)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/v1/events", headers=headers)
            for line in connection.getresponse():
                if line.startswith(b"id:") and line.endswith(b"\n"):
                    headers["Last-Event-ID"] = line[3:].strip().decode()
                elif line.startswith(b"data:") and line.endswith(b"\n"):
                    trial.write_down(note="streamed", to=project, via=via, at=now(), event=json.loads(line[5:]))
        time.sleep(0.1)


class EventsVerdict(Verdict):
    """It needs `made`, the acknowledged call that made each machine, and `deletes`, all the tries to delete each."""

    def told(self, way: str) -> list[Line]:
        return [note for note in self.notes[way] if note.event["type"] != "gap" and note.taken is not False]

    def judge_events(self) -> None:
        secrets = {
            op.name: base64.b64decode(op.json["secret"].removeprefix("whsec_")) for op in self.of(None, "webhook")
        }
        for post in self.notes["posted"]:
            digest = hmac.digest(secrets[post.to], f"{post.id}.{post.timestamp}.{post.body}".encode(), "sha256")
            self.expect("N8", "v1," + base64.b64encode(digest).decode() in post.signature.split(), post)
        for way in "streamed", "posted":
            self.true(self.told(way))
            self.whole(way)

    def true(self, notes: list[Line]) -> None:
        refused = {op.name for op in self.of(None, "create") if not op.ok and not op.unknown}
        for note in notes:
            name = note.event["machine"]
            self.expect("events", note.event["project"] == note.to, "it is another project's", note)
            self.expect("events", name not in refused, "its create was refused", note)
            if name in self.made and note.event["type"] == "machine.deleted":
                self.expect("events", any(op.ok or op.unknown for op in self.deletes[name]), "nobody deleted it", note)
        firsts = [same[0].event for same in group(notes, lambda note: note.event["id"]).values()]
        for events in group(firsts, lambda event: (event["machine"], event["epoch"])).values():
            for a, b in itertools.pairwise(events):
                held = a["type"] != "machine.deleted" and b["type"] != "machine.created"
                self.expect("N7", held, "out of order", a, b, notes[0].note)

    def whole(self, way: str) -> None:
        """A crash excuses a loss. A stream may also miss what a host records as it exits."""
        told = {(note.event["machine"], note.event["type"]) for note in self.told(way)}
        calls = [(name, "machine.created", op) for name, op in self.made.items()]
        calls += [(name, "machine.deleted", op) for name in self.made for op in self.deletes[name] if op.ok]
        for name, kind, op in calls:
            exits = way == "streamed" and self.during(op.began or op.sent, op.done + 1, {"term"})
            if not exits and not self.crashes(op.began or op.sent, op.done + HANDING_ON_S):
                self.expect("events", (name, kind) in told, f"{kind} of {name} was never {way}", op)

    def spoil_events(self) -> Iterator[tuple]:
        def changed(note: Line, **fields: object) -> tuple:
            return note, {"event": {**note.event, **fields}}

        yield "a post has a wrong signature", "N8", [(self.notes["posted"][0], {"timestamp": "1"})]
        last = max(self.made, key=lambda name: self.made[name].sent)
        for way in "streamed", "posted":
            notes = self.told(way)
            its_own = [note for note in notes if note.event["machine"] == last]
            yield f"another project's event is {way}", "events", [changed(notes[0], project="other")]
            yield f"an event is never {way}", "events", [(note, {"note": "dropped"}) for note in its_own]
            yield f"a false event is {way}", "events", [changed(its_own[0], type="machine.deleted")]
            deleted = [note for note in notes if note.event["type"] == "machine.deleted"]
            yield f"creates are {way} last", "N7", [changed(note, type="machine.created") for note in deleted]
