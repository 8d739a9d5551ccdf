#!/usr/bin/env python3
"""A document with a new field is refused for too many nested objects, with an `_epoch` after that limit was raised.

Promised: API.md: `_epoch` is "the epoch in which the write was decided"; journal/bugs/t-a-refusal-was-older-than-its-epoch.md.
Cause: `Discovery::can_never_fit` takes this fault for one that nothing can lift, so the batch has no grounds (crates/gateway/src/write/targets.rs).
But `index.mapping.nested_objects.limit` can be raised. Control: the same document without a new field, which its partition judges.
"""
import threading
from rig import *

PADDING = [line for n in range(30000) for line in ({"index": {"_id": f"p{n}"}}, {"n": n})]
DOCUMENT = {"variants": [{}, {}]}


def body(cluster):
    def limit(number):
        cluster.must("PUT", "/shop/_settings?timeout=60s", {"mapping.nested_objects.limit": number}, via="b1")

    def late_refusals(has_new_field):
        late = []
        for round in range(12):
            limit(1)
            answers = []
            document = {**DOCUMENT, f"new{round}": 1} if has_new_field else DOCUMENT
            lines = "".join(json.dumps(line) + "\n" for line in [{"index": {"_id": "1"}}, document, *PADDING])
            writer = threading.Thread(target=lambda: answers.append(cluster.ask("POST", "/shop/_bulk?timeout=60s", lines)))
            writer.start()
            time.sleep(0.005 * (1 + round))
            limit(9)
            taken = cluster.must("PUT", "/shop/_doc/2?timeout=60s", DOCUMENT, via="b1")["_epoch"]
            writer.join()
            status, answer = answers[0]
            item = answer["items"][0]["index"] if status == 200 else {"status": status}
            if item["status"] == 400 and item.get("_epoch", 0) > taken:
                late.append((taken, item["_epoch"]))
        return late

    cluster.must("PUT", "/shop", {"mappings": {"properties": {"n": {"type": "long"}, "variants": {"type": "nested"}}}})
    assert not late_refusals(False), "the control failed"
    if late := late_refusals(True):
        return f"two objects were taken in one epoch and refused in a later one, though the limit was not lowered: {late}"


Cluster(23100, "--memory", "1G").attack(body)
