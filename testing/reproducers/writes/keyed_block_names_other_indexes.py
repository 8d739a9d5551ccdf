#!/usr/bin/env python3
"""A keyed retry of `_block/write` or `_close` says that it has blocked or closed other indexes than the first copy has.

Promised (contract, Writes): a request with an `Idempotency-Key` is applied once, and each retry gets that result.
Cause: every copy looked its names up anew, and the coordinator keeps only that the change was made (crates/api/src/manage).
Control: the retry that comes before anything has changed.
"""
from rig import *


def wrong_retries(c, long_names=0):
    """Each request is for one index, and for `long_names` more with names of over 200 bytes."""
    assert until(c.takes_writes, 30)
    wrong = []
    for kind, method, action in (("block", "PUT", "_block/write"), ("close", "POST", "_close")):
        for change in ("none", "switch", "delete", "create"):
            name = f"{kind}-{change}"
            old, new = f"{name}-1", f"{name}-2"
            for index in [old] + [f"{name}-{'x' * 200}{n}" for n in range(long_names)]:
                c.must("PUT", f"/{index}", {"aliases": {name: {}}})
            path = f"/{name}-*/{action}" if change == "create" else f"/{name}/{action}"
            send = lambda via: c.ask(method, path, via=via, headers={"Idempotency-Key": name})
            first = send("a1")
            assert first[0] == 200 and old in str(first), first
            c.must("PUT", f"/{new}")
            if change == "switch":
                c.must("POST", "/_aliases", {"actions": [{"remove": {"index": old, "alias": name}}, {"add": {"index": new, "alias": name}}]})
            elif change == "delete":
                c.must("DELETE", f"/{old}")
            if (status := c.ask(method, f"/{new}/{action}", headers={"Idempotency-Key": name})[0]) != 422:
                wrong.append(f"{name}: another request with its key got a {status}")
            wrong += [f"{name}: {first}, and then {again}" for again in map(send, ("b1", "c1")) if again != first]
            if c.ask("PUT", f"/{new}/_doc/1", {})[0] != 201:
                wrong.append(f"{name}: the retry has acted on {new}")
    return "\n".join(wrong)


if __name__ == "__main__":
    Cluster(16010).attack(wrong_retries)
