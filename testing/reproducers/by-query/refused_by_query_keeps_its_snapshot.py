#!/usr/bin/env python3
"""A keyed request by a query is refused, "not applied, and never will be". Its retry then works on that attempt's snapshot.

So a `_reindex` that is sent after an edit was acknowledged says 200 and has copied the value from before, and a
`_delete_by_query` says 200 and leaves matches.
Promised: a query that starts after an acknowledgement sees it (promise 3), and "a 429 or a 503 speaks only of the attempt
that gets it, so keep the key for the next".
Cause: `all_steps` in `http/write/by_query/run.rs` keeps the bookmark of step 1, with its pin, though it answers with a refusal.
Control: the retry has a new key.
"""
from rig import *

DOCUMENTS = 9000
REQUESTS = {"_reindex": ("/_reindex", {"source": {"index": "shop", "size": 10_000}, "dest": {"index": "copy"}}),
            "_delete_by_query": ("/shop/_delete_by_query?scroll_size=10000", {"query": {"match_all": {}}})}


def body(c):
    def send(name, key, timeout):
        path, request = REQUESTS[name]
        return c.ask("POST", f"{path}{'&' if '?' in path else '?'}timeout={timeout}", request, headers={"Idempotency-Key": key})

    def fill():
        c.must("POST", "/shop/_bulk?timeout=30s", [line for n in range(DOCUMENTS) for line in ({"index": {"_id": n}}, {"n": n})])

    def ever_misses(name, keeps_key):
        """Lets the timeout grow, so that some attempts are refused between their pin and their first batch."""
        refused = missed = 0
        for millis in [*range(6, 60, 2)] * 3:
            fill()
            c.must("DELETE", "/_search/point_in_time/_all")
            if send(name, key := str(time.time()), f"{millis}ms")[0] not in (429, 503):
                continue
            c.must("PUT", f"/shop/_doc/{key}", {"n": -1})
            if send(name, key if keeps_key else key + "-new", "30s")[0] == 200:
                refused += 1
                missed += c.ask("GET", f"/{'copy' if name == '_reindex' else 'shop'}/_doc/{key}")[0] == (404 if name == "_reindex" else 200)
        say(f"{name}, retried with {'the same' if keeps_key else 'a new'} key: of {refused} that were refused and then got a 200, {missed} missed a write in between")
        assert refused, "no attempt was refused"
        return missed

    c.must("PUT", "/copy?timeout=30s", {"mappings": {"properties": {"n": {"type": "long"}}}})
    assert not any(ever_misses(name, False) for name in REQUESTS), "the control failed"
    if wrong := [name for name in REQUESTS if ever_misses(name, True)]:
        return f"after a refusal, the retry of {' and '.join(wrong)} said 200 and missed a write that was acknowledged before it was sent"


Cluster(24490, "--memory", "2G").attack(body)
