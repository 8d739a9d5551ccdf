#!/usr/bin/env python3
"""A restore that takes seconds goes on for many minutes if a client rewrites its documents meanwhile, since it sends each conflict again, alone and one at a time.

Promised: docs/operations.md: "Clients may write meanwhile". Until it ends, the index lacks documents and aliases, and refuses new fields.
Cause: crates/epochal/src/import/loader.rs, `deliver`: `cause.may_be_of_bulk() || self.is_of_backup` takes a version conflict too for a reason to `try_alone`, under one lock.
Control: the same load on other ids.
"""
import random, threading
from rig import *

DOCUMENTS = 200_000


def body(c):
    assert until(c.takes_writes, 30)
    c.must("DELETE", "/canary")
    bulk = lambda ids: [line for id in ids for line in ({"index": {"_id": id}}, {"title": "oak table", "price": 1})]
    for first in range(0, DOCUMENTS, 5000):
        c.must("POST", "/shop/_bulk?timeout=60s", bulk(map(str, range(first, first + 5000))))
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0

    def restore(prefix, patience):
        c.must("DELETE", "/shop")
        began = time.time()
        command = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir], stderr=open(f"{c.dir}/said", "w"))
        assert until(lambda: "price" in str(c.ask("GET", "/shop/_mapping")[1]), 60, 0.01)
        edits = 0
        while command.poll() is None and time.time() < began + patience:
            status, _ = c.ask("POST", "/shop/_bulk", bulk(f"{prefix}{id}" for id in random.sample(range(DOCUMENTS), 200)))
            edits += 200 * (status == 200)
            time.sleep(0.1)
        code = command.poll()
        command.kill()
        count = c.must("GET", "/shop/_count")["count"]
        say(f"ids '{prefix}N': exit {code} after {time.time() - began:.0f} s and {edits} edits, with {count} documents and {len(open(c.dir + '/said').readlines())} conflicts")
        return code, time.time() - began

    code, took = restore("new-", 120)
    assert code == 0, "the control failed"
    patience = max(30, 5 * took)
    return restore("", patience)[0] is None and f"the restore took {took:.0f} s beside new documents, and has not ended after {patience:.0f} s beside as many edits"


Cluster(24000, "--memory", "1G").attack(body)
