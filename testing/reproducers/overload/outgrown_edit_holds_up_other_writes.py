#!/usr/bin/env python3
"""While one patch of a document with ten million postings is applied, another client's small write with a `timeout` of 2 s times out.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
Cause: all postings of a version are made in one epoch, and a write that is sealed after it waits for the whole of that.
Refusing the patch would be the defect of multi_fields_make_a_document_unpatchable.py.
Control: the same writes before the patch.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *


def body(c):
    text = {"type": "text"}
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"text": text, "stock": {"type": "long"}}}})
    c.must("PUT", "/shop/_doc/1?timeout=60s", {"text": " ".join(f"w{n}" for n in range(50_000))})
    c.must("PUT", "/shop/_mapping?timeout=30s", {"properties": {"text": {**text, "fields": {f"f{n}": text for n in range(200)}}}})
    assert until(lambda: c.takes_writes("c1"), 30), "the control failed"
    with ThreadPoolExecutor(64) as pool:
        theirs = pool.submit(c.ask, "POST", "/shop/_update/1?timeout=60s", {"doc": {"stock": 1}})
        writes = []
        while not theirs.done():
            writes.append(pool.submit(c.takes_writes, "c1"))
            time.sleep(0.25)
    say(f"the patch got {theirs.result()[0]}")
    if failed := sum(not it.result() for it in writes):
        return f"{failed} of a bystander's {len(writes)} writes timed out"


Cluster(14580, "--nodes", "3").attack(body)
