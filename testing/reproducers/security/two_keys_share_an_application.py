#!/usr/bin/env python3
"""The API keys `vendor-13134` and `vendor-13797` share their idempotency keys, so one's write is refused or silently dropped.

Each key should be an application of its own. If the second uses an `Idempotency-Key` that the first has used, a different write gets a 422,
though the keys cover different indexes. An equal write, such as a sale of one item, is answered with the first's result and is not applied.
These two names were found by counting upwards from `vendor-1`. Among the 20,000 keys that a cluster takes, the chance of such a pair is 4.5%.

Promise 148 (docs/security.md: "Each key is an application of its own", and "No other application can take one, learn its result").

Cause: `Application::named` in crates/model/src/write.rs keeps 32 bits of a hash of the name. `Keys::parse` in crates/http/src/access.rs refuses
two names with one hash in a host's file, but nothing checks that for the keys of crates/http/src/keys.rs, among themselves or against the file's.

The control uses `vendor-13133` and `vendor-13796`. It would also be right to refuse to add the second key.
"""
from bystanders import *


def faults(cluster, first, second):
    for name in (first, second):
        status, answer = cluster.ask("PUT", f"/_epochal/keys/{name}", {"right": "write", "indexes": [name, "stock"]})
        if status in (400, 409):
            return []
        cluster.keys[name] = answer["key"]
    own = lambda name: cluster.ask("PUT", f"/{name}/_doc/1", {"n": 1}, key=name, headers={"Idempotency-Key": "upload-1"})[0]
    statuses = [own(first), own(second)]
    cluster.must("PUT", "/stock/_doc/1", {"left": 10})
    for name in (first, second):
        cluster.must("POST", "/stock/_update/1", {"script": "ctx._source.left--"}, key=name, headers={"Idempotency-Key": "order-1"})
    left = cluster.must("GET", "/stock/_source/1")["left"]
    say(f"{first} and {second}: their own writes got {statuses}; after two acknowledged sales, {left} of 10 are left")
    return [f"its write got a {statuses[1]}"] * (statuses != [201, 201]) + ["its acknowledged sale was not applied"] * (left != 8)


def attack(cluster):
    assert not faults(cluster, "vendor-13133", "vendor-13796") and "vendor-13796" in cluster.keys
    if found := faults(cluster, "vendor-13134", "vendor-13797"):
        return "one application took another's idempotency keys: " + ", and ".join(found)


Guarded(17110, keys=True).attack(attack)
