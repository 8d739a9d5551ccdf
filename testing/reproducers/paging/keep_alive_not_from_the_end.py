#!/usr/bin/env python3
"""A point in time ends sooner than its `keep_alive` after a use, if that use timed out, or was an `_msearch` whose longest keep-alive is the one it was opened with.

Promised: docs/api.md: a `keep_alive` "counts from the end of the use"; of `_msearch`, "The longest `keep_alive` holds".
Cause: gateway/src/read/mod.rs: `renew_after_use` follows an await, which a timeout drops. http/src/search/mod.rs, `multi_search`, renews for the opening's keep-alive only before it searches.
Control: a quick search, followed by the same pause.

A use that is too quick is repeated with twice the phrases, under a new point in time.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from rig import *

PHRASES = [{"match_phrase": {"t": f"w{n % 8} w{n // 8 % 8} w{n // 64}"}} for n in range(512)]
# A pin outlives its keep-alive by some 3 s, and the pause is 1.5 s short of it. So a quick use would pass with the defect too.
SLOW = 7


def body(c):
    assert until(c.takes_writes, 30)
    r = random.Random(1)
    for _ in range(30):
        pairs = (({"index": {}}, {"t": " ".join(f"w{r.randrange(8)}" for _ in range(80))}) for _ in range(1000))
        c.must("POST", "/shop/_bulk?timeout=60s", [line for pair in pairs for line in pair])

    def trial(name, keep_alive, count, timeout, own, expected, phrases=1):
        pit = c.must("POST", f"/shop/_search/point_in_time?keep_alive={keep_alive}s")["pit_id"]
        search = {"size": 0, "aggs": {str(n): {"filter": phrase} for n, phrase in enumerate(PHRASES[:phrases])}}
        lines = [{}, {**search, "pit": {"id": pit}}] + [{}, {**search, "pit": {"id": pit, **own}}] * count
        began = time.time()
        status = c.ask("POST", f"/_msearch?timeout={timeout}", lines, timeout=200)[0]
        took = time.time() - began
        if count and status == 200 and (expected != 200 or took < SLOW) and phrases < len(PHRASES):
            return trial(name, keep_alive, count, timeout, own, expected, 2 * phrases)
        assert status == expected and (took >= SLOW or not count), (name, phrases, status, took)
        time.sleep(keep_alive - 1.5)
        following = c.ask("POST", "/_search", {"size": 0, "pit": {"id": pit}})[0]
        say(f"{name}: {status} after {took:.1f} s; {keep_alive - 1.5} s later, with a keep-alive of {keep_alive} s: {following}")
        return following == 404 and name

    trials = [("control", 20, 0, "60s", {}, 200), ("a use that timed out", 20, 300, "8s", {}, 429),
              ("an msearch with a shorter keep-alive among its searches", 20, 30, "40s", {"keep_alive": "1s"}, 200)]
    with ThreadPoolExecutor() as pool:
        control, *others = pool.map(lambda it: trial(*it), trials)
    assert not control, "the control failed"
    return [f"it expired early after {name}" for name in others if name]


Cluster(25300, "--memory", "2G").attack(body)
