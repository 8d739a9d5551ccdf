#!/usr/bin/env python3
"""If the gateway of a restore from the continuous backup is killed during the replay, the one that takes over writes old
changes under a later mapping. The restore then fails and deletes everything, or it succeeds and answers otherwise than the original.

An index with `"dynamic": false` takes documents with a `size`, and `size` is mapped afterwards. The original finds none of those by it.
Promised (138, 189, 191; docs/snapshots.md, docs/operations.md): a restore goes on if its gateway goes, gives the index as it was at the
epoch, and leaves a field that was mapped after a document was written unsearchable in it.
Cause: one step of `replay::log` in crates/snapshots/src/restore/replay.rs gives the index several mappings, one after another, but
its cursor is kept only at its end. A mapping cannot be taken back, so a step that is taken again begins under its last one.
Control: the same restore, held up in the same way, with no gateway killed.
"""
from backed_cluster import *


def trial(c, name, size):
    c.must("PUT", f"/{name}", {"mappings": {"dynamic": False}})
    c.repository(name, "s3", continuous=True)
    assert c.covers(name)
    assert c.covers(name, c.load(name, {f"old{n}": {"size": size} for n in range(20)}))
    c.must("PUT", f"/{name}/_mapping", {"properties": {"size": {"type": "integer"}}})
    for n in range(3):
        assert c.covers(name, c.load(name, {f"new{n}": {"size": 7}}))
    c.repository(name, "s3", readonly=True)
    last = max(key for key in list(c.store.files) if re.match(f"{name}/changes/[^/]+/[0-9]+/", key))
    answers = lambda index: (c.count(index, via="b1"), c.count(index, {"term": {"size": 7}}, via="b1"))

    def restore(copy, kills):
        # The store is slow to give the last page of changes, so that the kill falls into the replay.
        is_reached, may_go_on = threading.Event(), threading.Event()
        c.store.hook = lambda _, key: key == last and (is_reached.set(), may_go_on.wait(20)) and None
        request = {"indices": name, "rename_pattern": ".+", "rename_replacement": copy}
        task = c.must("POST", f"/_snapshot/{name}/_restore", request)["task"]
        assert is_reached.wait(20)
        time.sleep(1.5)
        kills and c.kill("a1")
        may_go_on.set()
        end = c.must("GET", f"/_tasks/{task}?wait_for_completion=true&timeout=60s", via="b1")
        kills and c.start("a1")
        assert until(c.is_green, 30)
        if "error" in end:
            return f"the restore failed: {reason(end)}"
        if answers(copy) != answers(name):
            return f"the restore succeeded, and (documents, hits of size:7) is {answers(copy)} where the original has {answers(name)}"

    control = restore(f"{name}-control", False)
    assert not control, f"the control failed: {control}"
    return restore(f"{name}-copy", True)


Backed(13000).attack(lambda c: "; AND ".join(filter(None, [trial(c, "numbers", 7), trial(c, "words", "XL")])))
