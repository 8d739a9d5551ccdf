#!/usr/bin/env python3
"""A patch of a document that has already been indexed with 40 million values makes other writes miss the default `timeout`.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
So does its deletion, which must succeed however busy the cluster is.
Cause: only the first such edit waited for a lull. After that a partition took the document at that size under any grant
(`outgrow` in replica/src/partition/edit.rs). A deletion read all of its numbers again.
Control: the same writes before the second patch.
"""
from bystanders import *


def attack(c):
    number = {"type": "long"}
    c.must("PUT", "/shop", {"mappings": {"properties": {"serials": number, "stock": number}}})
    c.must("PUT", "/shop/_doc/1?timeout=60s", {"serials": list(range(200_000))})
    c.must("PUT", "/shop/_mapping", {"properties": {"serials": {**number, "fields": {f"f{n}": number for n in range(200)}}}})
    c.must("POST", "/shop/_update/1?timeout=60s", {"doc": {"stock": 1}})
    assert until(c.takes_writes, 60), "the control failed"
    with writer(c) as writes:
        status, _ = c.ask("POST", "/shop/_update/1?timeout=60s", {"doc": {"stock": 2}})
        c.must("DELETE", "/shop/_doc/1?timeout=60s")
    say(f"the patch got {status}, and another client had {writes}")
    return writes.failures and f"beside a deletion and a patch that got {status}, another client had {writes}"


use_few_cores(6)
Guarded(19380, memory="8G", kill_mb=8192).attack(attack)
