#!/usr/bin/env python3
"""Deleting the documents that hold nearly all of an index's bytes frees nothing, and writes stay refused for good.

An index has some files of 250 kB and many tiny notes. The disk is short of space, and all files are deleted, as the manual
advises. They were over 99% of the index's size, but 4% of its documents. No merge follows, and since writes are refused,
nothing will ever bring one about.

Promised (77 and 132, docs/troubleshooting.md, "When disks fill"): after deletes, space comes back within about a minute,
deleted documents keep theirs only until they are about a quarter of an index, and writes then resume by themselves.

Cause: `Candidate::of` and `dead_bytes` (crates/store/src/maintain/policy.rs) take the share of dead rows for the share of
dead bytes, so `Policy::choose` never finds the table littered.

The control keeps the notes in an index of their own, and deletes the same files.
"""
from small_disk import *

BULKS, PATIENCE = 100, 90


def trial(is_mixed):
    name, notes = ("one index", "files") if is_mixed else ("control", "notes")
    with server(41400 + 10 * is_mixed) as c:
        for index in {"files", notes}:
            c.must("PUT", f"/{index}", {"mappings": {"dynamic": False}})

        def bulk(n):
            files = "".join('{"index":{"_index":"files","_id":"f%d-%d"}}\n' % (n, at) + attachment(250) for at in range(8))
            return files + "".join('{"index":{"_index":"%s"}}\n{"n":1}\n' % notes for _ in range(200))

        stored = load(c, map(bulk, range(BULKS)))
        leave_free(c, 0.7 * stored)
        assert until(lambda: c.status()["write_block"], 10), "writes are not blocked"
        say(f"{name}: writes are blocked; MB used and free: {c.space()}")
        for n in range(BULKS):
            c.must("POST", "/files/_bulk?timeout=30s", [{"delete": {"_id": f"f{n}-{at}"}} for at in range(8)])
        began = time.time()
        if until(c.takes_writes, PATIENCE, 1):
            return say(f"{name}: writes are taken {time.time() - began:.0f} s after the deletes; MB used and free: {c.space()}")
        left = c.must("GET", "/files/_count")["count"]
        return f"{PATIENCE} s after the deletes, {left} documents of 7 bytes take {c.space()[0]} MB, and writes are still refused"


judge(trial)
