#!/usr/bin/env python3
"""One load at the source stops a follower whose link from S3 is slow. The store is never silent, and the link is busy all the time with the same pages.

Promised (docs/snapshots.md, When a store fails): a call is given up after "30 seconds of silence". docs/disaster-recovery.md has the bucket in another region.
Trigger: the follower's link carries 1 Mbit/s, and one segment has 36 MB that hardly compress, which would take it 220 s. It is B7 in the other direction. By the code,
eight pages of 8 MB travel side by side, so after a load any link below about 4 Mbit/s will do, or less as the data compresses.
Cause: a download has two minutes in all (`CALL_TIMEOUT` in snapshots/src/store.rs), and follow/replay.rs fetches eight pages at once. They share the link, so none ends in time, and all begin anew.
Control: 10 MB over a link as slow. It runs beside the other, and all takes seven minutes.
"""
from review_common import *

BYTES_A_SECOND = 125_000


class Link:
    """All connections share its rate from the store."""

    def __init__(self, port, to):
        self.listener, self.to, self.turn, self.free, self.carried = socket.create_server(("127.0.0.1", port)), to, threading.Lock(), 0, 0
        threading.Thread(target=self.accept, daemon=True).start()

    def carry(self, origin, end, is_narrow):
        with contextlib.suppress(OSError), origin, end:
            while data := origin.recv(4096):
                if is_narrow:
                    with self.turn:
                        self.free, self.carried = max(self.free, time.time() - 0.2) + len(data) / BYTES_A_SECOND, self.carried + len(data)
                        wait = self.free - time.time()
                    time.sleep(max(0, wait))
                end.sendall(data)
            end.shutdown(socket.SHUT_RDWR)

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.to))
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()


def prepare(bucket, name, port, megabytes):
    source, link = Site(store=PORT + 91), Link(port, PORT + 91)
    source.must("PUT", "/shop", {"mappings": {"dynamic": False}})
    source.register(name, "s3", continuous=True)
    assert source.has_saved(name=name)
    follower = Site(store=port).follow(name, "s3")
    assert follower.reaches(source.write("shop", "first", {}))
    # The store is slow for some seconds, so that the load has one segment.
    is_loaded = threading.Event()

    def hold_up(method, key):
        if method == "PUT" and key.startswith(name):
            is_loaded.wait(20)

    bucket.hook = hold_up
    for _ in range(megabytes // 2):
        source.must("POST", "/shop/_bulk?timeout=60s", [line for _ in range(20) for line in ({"index": {}}, {"thumbnail": noise(100_000)})])
    is_loaded.set()
    epoch = source.write("shop", "later", {})
    assert source.has_saved(epoch, name)
    return follower, epoch, link


def body():
    bucket = Bucket(PORT + 91)
    follower, epoch, link = prepare(bucket, "large", PORT + 92, 36)
    began = time.time()
    control, its_epoch, _ = prepare(bucket, "small", PORT + 93, 10)
    assert control.reaches(its_epoch, 150), "the control failed"
    say("the control has caught up")
    if not follower.reaches(epoch, began + 400 - time.time()):
        return f"after 400 s, the link has carried {link.carried / 1e6:.0f} MB for a segment of 27 MB, and the follower is at {follower.replication()}"


judge(body)
