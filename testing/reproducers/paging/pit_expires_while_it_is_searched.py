#!/usr/bin/env python3
"""A point in time expires while a search is using it, so a client that never pauses gets a 404.

Promise (contract, Reads): `keep_alive` is "renewed by use", and where the contract is silent a request means what it does in
OpenSearch, which expires no context that is in use and counts the keep-alive from the end of the last use.
Cause: gateway/src/read/mod.rs, `read_pinned`, renews the pin once, as the search begins.
Control: the same searches under the same keep-alive, for as long, but sent in small requests.
"""
import random
from rig import *

KEEP_ALIVE = 3
SEARCH = {"size": 0, "track_total_hits": True, "query": {"match_phrase": {"t": "w1 w2"}}}


def body(c):
    r = random.Random(1)
    for _ in range(100):
        pairs = (({"index": {}}, {"t": " ".join(f"w{r.randrange(8)}" for _ in range(40))}) for _ in range(1000))
        c.must("POST", "/shop/_bulk?timeout=60s", [line for pair in pairs for line in pair])
    open_pit = lambda: c.must("POST", f"/shop/_search/point_in_time?keep_alive={KEEP_ALIVE}s")["pit_id"]

    def search(pit, count):
        began = time.time()
        lines = [{}, {**SEARCH, "pit": {"id": pit, "keep_alive": f"{KEEP_ALIVE}s"}}] * count
        return c.ask("POST", "/_msearch?timeout=120s", lines, timeout=130)[0], time.time() - began

    pit, done, end = open_pit(), 0, time.time() + 5 * KEEP_ALIVE
    while time.time() < end:
        assert search(pit, 8)[0] == 200
        done += 8
    say(f"control: {done} searches in {5 * KEEP_ALIVE} s, 8 to a request")
    pit = open_pit()
    status, took = search(pit, min(done, 1024))
    following = search(pit, 1)[0]
    say(f"in one request: {status} after {took:.1f} s, and the next, sent at once: {following}")
    if 404 in (status, following):
        return f"the point in time expired though it was in use all the time ({status}, then {following})"
    assert (status, following) == (200, 200) and took > 2.5 * KEEP_ALIVE, "the search was too quick to tell"


Cluster(21600, "--memory", "2G").attack(body)
