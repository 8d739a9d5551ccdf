#!/usr/bin/env python3
"""Deleting many small documents from among a few large ones starts a merge that fills the disk and takes the node down.

An index has some files of 250 kB and many tiny notes. The disk comes down to its reserve, and the notes are deleted, which
the manual advises. The merge that follows is taken to write 4% of the index, and writes nearly all of it. The node fails,
reopens, and tries the same merge again.

Promised (132 and 77, docs/troubleshooting.md, "When disks fill"): the reserve covers what merges write, merges wait for
room, searches go on while a disk is short, and there is always room to delete an index.

Cause: `Candidate::of` and `live_bytes` (crates/store/src/maintain/policy.rs) take the share of dead rows for the share of
dead bytes. So `Policy::choose` joins far more than its limit, and `Claim::room` (merge.rs) claims far too little of the
disk. Nothing stops a merge that passes its claim.

The control keeps the notes in an index of their own, and deletes them there.
"""
from small_disk import *

BULKS, BULKS_WITH_NOTES, NOTES = 247, 235, 200


def trial(is_mixed):
    name, notes = ("one index", "files") if is_mixed else ("control", "notes")
    with server(41400 + 10 * is_mixed) as c:
        for index in {"files", notes}:
            c.must("PUT", f"/{index}", {"mappings": {"dynamic": False}})

        def bulk(n):
            files = "".join('{"index":{"_index":"files","_id":"f%d-%d"}}\n' % (n, at) + attachment(250) for at in range(8))
            # The newest files have no notes yet.
            if n >= BULKS_WITH_NOTES:
                return files
            return files + "".join('{"index":{"_index":"%s","_id":"%d-%d"}}\n{"n":1}\n' % (notes, n, at) for at in range(NOTES))

        load(c, map(bulk, range(BULKS_WITH_NOTES)))
        stored = load(c, map(bulk, range(BULKS_WITH_NOTES, BULKS)))
        leave_free(c, 0.91 * stored)
        say(f"{name}: {stored} MB of segments; MB used and free: {c.space()}")
        assert c.takes_writes() and not c.logged("short of space"), c.logged("short of space")
        deletes = [{"delete": {"_id": f"{n}-{at}"}} for n in range(BULKS_WITH_NOTES) for at in range(NOTES)]
        for first in range(0, len(deletes), 10000):
            assert until(lambda: c.ask("POST", f"/{notes}/_bulk?timeout=30s", deletes[first:first + 10000])[0] == 200, 30)
        least, statuses, end = c.space()[1], [], time.time() + 50
        while time.time() < end:
            statuses.append(c.ask("GET", "/files/_search?timeout=2s&_source=false")[0])
            least = min(least, c.space()[1])
            time.sleep(0.1)
        failed, full = [it for it in statuses if it != 200], c.logged("No space left")
        say(f"{name}: at least {least} MB stayed free, {len(failed)} of {len(statuses)} searches failed {set(failed) or ''}", *full[:4])
        if full or failed:
            return f"after the deletes the disk was full {len(full)} times, and {len(failed)} searches failed"


judge(trial)
