#!/usr/bin/env python3
"""A keyed `_reindex` of `logs-*` into a new `logs-all`, with a `nested` or a geo query, makes that index and times out. Its retry gets a 400, for good.

Promised: a keyed request can be sent again; docs/api.md: "A keyed retry passes over the empty one that an earlier attempt has made."
Cause: `begin` (crates/api/src/write/by_query/run.rs) runs the query on all of the pattern before `find` passes over the destination,
which has no mapping yet. Control: the destination's name does not fit the pattern.
"""
from rig import *

QUERY = {"nested": {"path": "variants", "query": {"term": {"variants.n": 1}}}}


def body(c):
    def spoilt_retries(fits):
        interrupted = spoilt = 0
        for turn, millis in enumerate(range(4, 124, 3)):
            name = f"logs{turn}{'ab'[fits]}"
            c.must("PUT", f"/{name}-1", {"mappings": {"properties": {"variants": {"type": "nested"}}}})
            c.must("PUT", f"/{name}-1/_doc/1", {"variants": [{"n": 1}]})
            request = {"source": {"index": f"{name}-*", "query": QUERY}, "dest": {"index": f"{name}-all" if fits else f"all-{name}"}}
            first, _ = c.ask("POST", f"/_reindex?timeout={millis}ms", request, headers={"Idempotency-Key": name})
            if first in (429, 503, 504):
                time.sleep(0.1)
                interrupted += 1
                status, answer = c.ask("POST", "/_reindex?timeout=20s", request, via="b1", headers={"Idempotency-Key": name})
                if status != 200 and (spoilt := spoilt + 1) == 1:
                    say(f"first {first}, then {status}: {answer['error']['reason']}")
        say(f"a destination that {'fits' if fits else 'does not fit'} the pattern: {spoilt} of {interrupted} retries failed")
        assert interrupted, "no attempt timed out"
        return spoilt

    assert not spoilt_retries(False), "the control failed"
    return spoilt_retries(True) and "the retry of a keyed _reindex was refused for the mapping of the empty index that it had made"


Cluster(24890, "--memory", "1G").attack(body)
