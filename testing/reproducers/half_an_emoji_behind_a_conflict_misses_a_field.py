#!/usr/bin/env python3
"""A patch with half an emoji that follows a failed write of its document, and is on its way as the upgrade is finished, is taken without mapping that document's fields.

Promised: once an index maps unknown fields again, a patch maps those of its whole document; journal/bugs/t-half-an-emoji-is-refused.md: "and likewise a patch".
Cause: `survey_patched` (crates/gateway/src/write/patched.rs) drops the refusal of version 6 if `may_meet_another`, and the partition goes by version 7.
Control, in the same run: the same patches without the failed write.
"""
import threading
from rig import *

WRITERS = range(24)


def body(c):
    del os.environ["EPOCHAL_MAX_VERSION"]
    assert c.command("restart").returncode == 0
    c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"title": {"type": "text"}}}})
    for id in WRITERS:
        c.must("PUT", f"/shop/_doc/{id}", {"title": "a", f"brand{id}": "acme"})
    c.must("PUT", "/shop/_mapping", {"dynamic": True})
    taken, end = [], time.time() + 30

    def write(id):
        conflict = [{"index": {"_id": str(id), "if_seq_no": 10**9, "if_primary_term": 1}}, {}] * (id % 2)
        lines = conflict + [{"update": {"_id": str(id)}}, {"doc": {"title": "nice \ud83d"}}]
        while time.time() < end:
            status, answer = c.ask("POST", "/shop/_bulk", lines, via=("a1", "b1", "c1")[id % 3])
            if status == 200 and answer["items"][-1]["update"]["status"] == 200:
                return taken.append(id)

    writers = [threading.Thread(target=write, args=(id,)) for id in WRITERS]
    [writer.start() for writer in writers]
    time.sleep(0.3)
    is_finished = until(lambda: c.ask("POST", "/_epochal/upgrade/finish")[0] == 200, 20)
    [writer.join() for writer in writers]
    assert is_finished and taken
    missed = [id for id in taken if c.must("GET", f"/shop/_count?q=brand{id}:acme")["count"] != 1]
    assert all(id % 2 for id in missed), "the control failed"
    return missed and f"{len(missed)} documents that were patched behind a conflict are not found by their field"


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(26200, "--memory", "1G").attack(body)
