#!/usr/bin/env python3
"""A client that begins to write while a patch gives a document 40 million values misses the default `timeout`.

Promised (contract, Failures): no request, however costly, stops other clients' writes.
Cause: such an edit is let in once nobody has written for 5 s. Its epoch then takes many seconds, and later ones wait for it.
Control: the same writes before the patch.
"""
from concurrent.futures import ThreadPoolExecutor, wait
from bystanders import *

PAUSE = 7


def attack(c):
    number = {"type": "long"}
    c.must("PUT", "/shop", {"mappings": {"properties": {"serials": number, "stock": number}}})
    c.must("PUT", "/shop/_doc/1?timeout=60s", {"serials": list(range(200_000))})
    c.must("PUT", "/shop/_mapping", {"properties": {"serials": {**number, "fields": {f"f{n}": number for n in range(200)}}}})
    statuses = [c.ask("PUT", "/canary/_doc/1", {"n": 1}, via="b1")[0]]
    assert statuses[0] in (200, 201), "the control failed"
    with ThreadPoolExecutor() as pool:
        patch = pool.submit(c.ask, "POST", "/shop/_update/1?timeout=60s", {"doc": {"stock": 1}})
        while wait([patch], PAUSE).not_done:
            statuses.append(c.ask("PUT", "/canary/_doc/1", {"n": 1}, via="b1")[0])
    return set(statuses) - {200, 201} and f"beside a patch that got {patch.result()[0]}, a write every {PAUSE} s got {statuses}"


use_few_cores(6)
Guarded(19480, memory="8G", kill_mb=8192).attack(attack)
