"""One host's way to the bucket, which can be made slow or narrow, and can spoil listings.

It drops no call, so it never keeps a host from the bucket. Its settings are shared memory, because the proxy that obeys
them is a process of its own.
"""
import contextlib, multiprocessing, random, re, threading, time
from rig import PORT, Proxy, now

NOT_LISTINGS = (b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>InternalError</Code><Message>Try again.</Message></Error>',
                b"<html><head><title>Please wait</title></head><body>The gateway is busy.</body></html>", b"")
TURN_BYTES = 32 << 10


class Link:
    USUAL = {
        "outward_s": 0, "homeward_s": 0,  # The delay of each call, and of each answer.
        "mib_s": 0,                       # The bandwidth towards the bucket, or 0 for no limit.
        "in_order": 0,                    # If 1, a small call waits for all of a large one. Otherwise calls take turns.
        "listing_s": 0,                   # The most that a listing may take.
        "listing_errors": 0,              # The share of listings that are answered with a 200 and something else.
    }

    def __init__(self, host):
        self.host, self.endpoint = host, f"http://127.9.254.{host + 1}:{PORT}"
        self.settings = {name: multiprocessing.Value("d", value, lock=False) for name, value in self.USUAL.items()}
        self.wire, self.free_at = threading.Lock(), 0

    def __getitem__(self, name):
        return self.settings[name].value

    def set(self, **settings):
        for name, value in settings.items():
            self.settings[name].value = value

    @contextlib.contextmanager
    def changed(self, **settings):
        before = {name: self[name] for name in settings}
        self.set(**settings)
        try:
            yield
        finally:
            self.set(**before)

    def serve(self):
        """Starts the proxy. Call it before any thread is started."""
        def forever():
            Proxy(self.host).rule = self.carry
            threading.Event().wait()
        multiprocessing.Process(target=forever, daemon=True).start()

    def carry(self, method, path, body, send):
        """A rule for the rig's Proxy."""
        time.sleep(self["outward_s"])
        self.transmit(len(body))
        answer = self.listing(send) if "list-type" in path else send()
        time.sleep(self["homeward_s"])
        return answer

    def transmit(self, size):
        while size and (mib_s := self["mib_s"]):
            part = size if self["in_order"] else min(size, TURN_BYTES * max(1, int(mib_s / 4)))
            with self.wire:
                self.free_at = through_at = max(self.free_at, now()) + part / (mib_s * 2**20)
            time.sleep(max(0, through_at - now()))
            size -= part

    def listing(self, send):
        """A slow listing has only what existed from its beginning to its end, which is all that a store must show."""
        status, headers, first = send()
        if status != 200:
            return status, headers, first
        if random.random() < self["listing_errors"]:
            cut_short = first[:random.randrange(len(first))]
            return 200, headers, random.choice([*NOT_LISTINGS, cut_short])
        if self["listing_s"]:
            time.sleep(random.uniform(0, self["listing_s"]))
            status_now, _, last = send()
            if status_now == 200 and b"<IsTruncated>true" not in last:
                first = without_deleted(first, last)
        return status, headers, first


def without_deleted(first, last):
    """The first listing, less the objects that the last one lacks."""
    kept = set(re.findall(rb"<Key>.*?</Key>", last))
    entries = re.findall(rb"<Contents>.*?</Contents>", first, re.S)
    gone = [entry for entry in entries if re.search(rb"<Key>.*?</Key>", entry)[0] not in kept]
    for entry in gone:
        first = first.replace(entry, b"")
    return re.sub(rb"(?<=<KeyCount>)\d+", lambda count: b"%d" % (int(count[0]) - len(gone)), first)
