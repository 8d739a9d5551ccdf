#!/usr/bin/env python3
"""The keyed retry of a limited key's applied write gets a 403, if its alias has moved and the coordinator does not answer within its `timeout`.

Promised (16, 20): after a 403 the write was not applied, and each retry gets the first result. A 503 or a 504 would do, since clients retry those.

Cause: `refuse_unless_applied` (crates/gateway/src/write/space.rs) kept the refusal's status when it could not look the key up in time, and only
added to the reason that an earlier attempt may have been applied. Short timeouts stand in for a slow coordinator here.

Control: with time enough, the same retry gets the first result.
"""
from flags_and_keys import Keyed


def body(c):
    c.must("PUT", "/own", {"aliases": {"moving": {}}})
    c.must("PUT", "/foreign")
    key = c.add_key("seller", right="write", indexes=["own"])

    def write(timeout):
        return c.ask("PUT", f"/moving/_doc/1?timeout={timeout}", {"title": "oak"}, key=key, headers={"Idempotency-Key": "order-1"})

    assert (first := write("30s"))[0] == 201, first
    c.must("POST", "/_aliases", {"actions": [{"remove": {"index": "own", "alias": "moving"}}, {"add": {"index": "foreign", "alias": "moving"}}]})
    assert write("30s") == first, "the control failed"
    for attempt in range(600):
        status, answer = write(f"{1 + attempt % 12}ms")
        if status not in (201, 429, 503, 504):
            return f"the retry of an applied write got {status}: {answer['error']['reason']}"


Keyed(13000, "--memory", "1G").attack(body)
