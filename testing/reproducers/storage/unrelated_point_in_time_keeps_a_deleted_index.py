#!/usr/bin/env python3
"""A point in time on one small index keeps all the files of another index that has been deleted, which nobody can read.

A disk fills, writes are refused, and the operator deletes the large index, as the manual advises. While any client has a
point in time or a scroll on any other index, that frees nothing. Writes stay refused for as long as it is open.

Promised (132 and 77, docs/troubleshooting.md, "When disks fill"): deleting an index frees its space within about a minute,
unless a point in time still holds it. By docs/api.md a point in time is of one index, and deleting an index closes its
own. So none can read the deleted index here.

Cause: `drop_unreadable_indexes` (crates/coordinator/src/state/indexes.rs) asks only whether some pinned epoch lies in
the index's life, and not which index the pin is of. `commit_flush` (crates/store/src/maintain/flush.rs) also gives a
pinned snapshot every table, and nothing takes a dropped one out of it later.

The control does the same on a second disk without the point in time, and takes writes again.
"""
from small_disk import *

PATIENCE = 90


def trial(has_pin):
    name = "with a point in time" if has_pin else "control"
    with server(41400 + 10 * has_pin) as c:
        c.must("PUT", "/files", {"mappings": {"dynamic": False}})
        stored = load(c, ("".join('{"index":{"_index":"files"}}\n' + attachment(20) for _ in range(100)) for _ in range(100)))
        if has_pin:
            c.must("POST", "/canary/_search/point_in_time?keep_alive=1h")
        leave_free(c, 0.7 * stored)
        assert until(lambda: c.status()["write_block"], 10), "writes are not blocked"
        say(f"{name}: writes are blocked; MB used and free: {c.space()}")
        c.must("DELETE", "/files")
        began = time.time()
        if until(lambda: c.space()[0] < stored / 2 and c.takes_writes(), PATIENCE, 1):
            return say(f"{name}: writes are taken {time.time() - began:.0f} s after the deletion; MB used and free: {c.space()}")
        write, scroll = c.ask("PUT", "/canary/_doc/1", {"n": 1})[0], c.ask("GET", "/canary/_search?scroll=1m&size=1")[0]
        return f"{PATIENCE} s after the deletion, one document takes {c.space()[0]} MB; a write gets {write}, and a scroll {scroll}"


judge(trial)
