#!/usr/bin/env python3
"""A keyed `_reindex` of `logs-*` into a new `logs-all` makes that index and then times out. Its retry gets a 400, for good.

Promised: a request with an `Idempotency-Key` "can be sent again"; "a 429 or a 503 speaks only of the attempt that gets it, so
keep the key for the next"; faults may cost time, but never a right answer.
Cause: `begin` in `http/write/by_query/run.rs` creates the destination before the bookmark names it. The retry starts over at
a new pin, where the pattern takes in the empty destination, and that refusal is then kept under the key.
Control: the destination's name does not fit the pattern.
"""
from rig import *


def body(c):
    def spoilt_retries(fits):
        interrupted = spoilt = 0
        for turn, millis in enumerate([*range(4, 124, 3)]):
            name = f"logs{turn}{'ab'[fits]}"
            dest = f"{name}-all" if fits else f"all-{name}"
            c.must("PUT", f"/{name}-1/_doc/1", {"n": 1})
            request = {"source": {"index": f"{name}-*"}, "dest": {"index": dest}}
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
    if spoilt_retries(True):
        return "the retry of a keyed _reindex was refused for the empty index that its own first attempt had made"


Cluster(24890, "--memory", "1G").attack(body)
