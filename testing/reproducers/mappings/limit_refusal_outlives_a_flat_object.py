#!/usr/bin/env python3
"""A document is refused for too many fields, with an `_epoch` after its object was mapped as a `flat_object` and the same document was taken.

Promised: API.md: `_epoch` is "the epoch in which the write was decided"; journal/bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md.
Cause: `may_have_made_room_since` (crates/coordinator/src/catalog/rules.rs) looks for disabled objects, but not for flat ones.
Control: the object is mapped as disabled.
"""
import threading
from rig import *

DOCUMENT = {"specs": {f"k{n}": n for n in range(1100)}}
PADDING = [line for n in range(30000) for line in ({"index": {"_id": f"p{n}"}}, {"n": n})]
LINES = "".join(json.dumps(line) + "\n" for line in [{"index": {"_id": "1"}}, DOCUMENT, *PADDING])


def body(cluster):
    def late_refusals(definition):
        late = []
        for round in range(24):
            cluster.must("PUT", "/shop", {"mappings": {"properties": {"n": {"type": "long"}}}})
            answers = []
            writer = threading.Thread(target=lambda: answers.append(cluster.ask("POST", "/shop/_bulk?timeout=60s", LINES)))
            writer.start()
            time.sleep(0.003 * (1 + round))
            cluster.must("PUT", "/shop/_mapping?timeout=60s", {"properties": {"specs": definition}}, via="b1")
            taken = cluster.must("PUT", "/shop/_doc/2?timeout=60s", DOCUMENT, via="b1")["_epoch"]
            writer.join()
            status, answer = answers[0]
            item = answer["items"][0]["index"] if status == 200 else {"status": status}
            if item["status"] == 400 and item.get("_epoch", 0) > taken:
                late.append((taken, item["_epoch"]))
            cluster.must("DELETE", "/shop")
        return late

    assert not late_refusals({"type": "object", "enabled": False}), "the control failed"
    if late := late_refusals({"type": "flat_object"}):
        return f"one document was taken in one epoch, and refused for too many fields in a later one: {late}"


Cluster(23100, "--memory", "1G").attack(body)
